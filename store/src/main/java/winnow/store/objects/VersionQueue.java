package winnow.store.objects;

import java.util.ArrayList;
import java.util.List;
import winnow.model.codec.Codec;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;
import winnow.store.objects.OldVersions.Replaced;

/**
 * Old versions that may be added in any order. Their keys sort them by the TID that replaced them.
 */
final class VersionQueue {
  static final long NONE = Long.MAX_VALUE;
  private static final Codec<Replaced> CODEC = Codec.of(Replaced.class);

  private final Rows rows;
  private final char kind;
  private long oldest;

  /** With {@link #oldest}, the first key. A scan from before it would wade through deleted rows. */
  private long oldestId;

  VersionQueue(Rows rows, char kind) {
    this.rows = rows;
    this.kind = kind;
    findOldest();
  }

  /** The lowest TID at which one of them was replaced, or {@link #NONE}. */
  long oldest() {
    return oldest;
  }

  void add(Replaced version) {
    rows.put(key(version.tid(), version.id()), CODEC.encode(version));
    if (version.tid() < oldest || (version.tid() == oldest && version.id() < oldestId)) {
      oldest = version.tid();
      oldestId = version.id();
    }
  }

  /** Removes and returns the oldest of those that were replaced by this TID. */
  List<Replaced> take(long throughTid, int limit) {
    List<Replaced> taken = list(throughTid, limit);
    taken.forEach(version -> rows.delete(key(version.tid(), version.id())));
    findOldest();
    return taken;
  }

  private List<Replaced> list(long throughTid, int limit) {
    List<Replaced> found = new ArrayList<>();
    try (KeyValueReader.Scan scan = rows.scan(key(oldest, oldestId), key(throughTid + 1, 0))) {
      while (found.size() < limit && scan.next()) {
        found.add(CODEC.decode(scan.value()));
      }
    }
    return found;
  }

  private void findOldest() {
    List<Replaced> first = list(NONE - 1, 1);
    oldest = first.isEmpty() ? NONE : first.getFirst().tid();
    oldestId = first.isEmpty() ? 0 : first.getFirst().id();
  }

  private byte[] key(long replacedAt, long id) {
    return Keys.of(kind, replacedAt, id);
  }
}
