package winnow.ledger.leader.commit;

import java.util.function.Predicate;
import winnow.ledger.CommitMemory;
import winnow.ledger.placement.NodeReports;
import winnow.model.Role;
import winnow.model.message.Heartbeat;

/** The node with the least heap among those of some roles. */
record SmallestHeap(String node, long bytes) {
  static final SmallestHeap UNKNOWN = new SmallestHeap("", Long.MAX_VALUE);
  private static final long FORGET_MS = 600_000;

  /** A node stays the smallest for a while after it falls silent: it will have to catch up. */
  SmallestHeap update(NodeReports roster, Predicate<Role> counts) {
    SmallestHeap smallest = roster.isUp(node) || roster.silentMs(node) > FORGET_MS ? UNKNOWN : this;
    for (Heartbeat beat : roster.up()) {
      long heap = counts.test(beat.member().role()) ? beat.counter(CommitMemory.HEAP_COUNTER) : 0;
      if (0 < heap && heap < smallest.bytes) {
        smallest = new SmallestHeap(beat.member().name(), heap);
      }
    }
    return smallest;
  }
}
