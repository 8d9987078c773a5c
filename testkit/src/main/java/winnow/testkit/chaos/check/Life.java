package winnow.testkit.chaos.check;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One object, as the committed requests made it, and what clients saw of its end. */
final class Life {
  static final long NEVER = Long.MAX_VALUE;

  record Version(long tid, long[] refs, long digest) {
    boolean refersTo(long id) {
      return LongStream.of(refs).anyMatch(ref -> ref == id);
    }
  }

  final long id;
  private final List<Version> versions = new ArrayList<>(1);

  /** The TID of its last use. */
  long used;

  /** The TID at which its last window began, or NEVER if it is reachable in the end. */
  long protectedAt;

  long firstSeenReclaimed = NEVER;
  boolean lookedAtLast;

  Life(long id) {
    this.id = id;
  }

  void add(Version version) {
    versions.add(version);
  }

  long created() {
    return versions.getFirst().tid;
  }

  Version last() {
    return versions.getLast();
  }

  /** Null before it was created. */
  @Nullable Version at(long tid) {
    int low = 0;
    for (int high = versions.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (versions.get(middle).tid <= tid) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == 0 ? null : versions.get(low - 1);
  }
}
