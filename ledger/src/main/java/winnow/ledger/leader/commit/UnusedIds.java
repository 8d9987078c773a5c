package winnow.ledger.leader.commit;

import java.util.BitSet;
import winnow.model.log.Commit;
import winnow.model.log.Write;

/**
 * The ids that this leader gave out and that no commit has written. They can be created without
 * asking a store. It knows the newest 8 million, as a ring of bits.
 */
final class UnusedIds {
  static final int SPAN = 1 << 23;

  private final BitSet unused = new BitSet();
  private long start;
  private long end;

  void given(long first, long count) {
    if (first != end) {
      start = first;
    }
    end = first + count;
    long id = Math.max(first, oldest());
    while (id < end) {
      int run = (int) Math.min(end - id, SPAN - slot(id));
      unused.set(slot(id), slot(id) + run);
      id += run;
    }
  }

  void admitted(Commit commit) {
    for (Write write : commit.writes()) {
      written(write.id());
    }
  }

  void written(long id) {
    if (knows(id)) {
      unused.clear(slot(id));
    }
  }

  boolean hasAllCreatedBy(Commit commit) {
    for (Write write : commit.writes()) {
      if (write.creates() && !(knows(write.id()) && unused.get(slot(write.id())))) {
        return false;
      }
    }
    return true;
  }

  /** It will never know a lower id than this. */
  long knownFrom(long nextId) {
    return end == 0 ? nextId : oldest();
  }

  private long oldest() {
    return Math.max(start, end - SPAN);
  }

  private boolean knows(long id) {
    return id >= oldest() && id < end;
  }

  private int slot(long id) {
    return (int) ((id - start) % SPAN);
  }
}
