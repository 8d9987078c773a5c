package winnow.testkit.graph;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.testkit.Violation;
import winnow.v1.StoredObject;
import winnow.v1.Write;

/** An object as it was last committed. One thread at a time owns it. */
public final class Known {
  private final long id;
  private long version;
  private int revision = -1;
  private long[] refs = {};
  private long mark;
  private @Nullable Bodies bodies;

  /** An object that is yet to be created. */
  public Known(long id) {
    this.id = id;
  }

  public static long[] ids(List<Known> objects) {
    var ids = new long[objects.size()];
    Arrays.setAll(ids, i -> objects.get(i).id);
    return ids;
  }

  public long id() {
    return id;
  }

  public long[] refs() {
    return refs;
  }

  public int length() {
    return Objects.requireNonNull(bodies).length(id, revision);
  }

  Write next(long[] newRefs, long newMark, Bodies newBodies) {
    return new Draft(id, newRefs, newBodies.of(id, revision + 1, newMark)).over(version);
  }

  void committed(long[] newRefs, long newMark, Bodies newBodies, long tid) {
    if (tid <= version) {
      throw new Violation("object %d went from TID %d to TID %d".formatted(id, version, tid));
    }
    refs = newRefs;
    mark = newMark;
    bodies = newBodies;
    version = tid;
    revision++;
  }

  void expect(StoredObject read) {
    new Draft(id, refs, Objects.requireNonNull(bodies).of(id, revision, mark)).expect(read);
    if (read.getVersion() != version) {
      throw new Violation(
          "object %d has version %d, but its last acknowledged write is %d"
              .formatted(id, read.getVersion(), version));
    }
  }
}
