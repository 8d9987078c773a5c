package winnow.ledger.placement;

import winnow.model.Role;
import winnow.model.message.Heartbeat;

/**
 * What is left of a node's disk, in levels: the whole reserves that are free, up to three.
 *
 * @param full whether it can take no copy, because it is full or hangs
 * @param reserveBytes 0 if it is not known what would fit, which counts as plenty
 * @param slackBytes what must stay free for commits, however much there is to repair
 * @param doubts each doubles the size that a copy is feared to have
 */
record Room(boolean full, long freeBytes, long reserveBytes, long slackBytes, int doubts) {
  /** Of a store's own space, which is its copies and what is free. Others may share its disk. */
  static final int MOST_FILL_PERCENT = 85;

  static final int PLENTY = 3;
  static final int NOT_LOW = 2;
  static final Room UNKNOWN = new Room(false, 0, 0, 0, 0);

  /** From here on, no copy is trusted to fit. */
  private static final int MOST_DOUBTS = 16;

  static final Room UNHEARD_STORE = new Room(false, 0, 0, 0, MOST_DOUBTS);

  /** Nothing says how large an index's partition is. */
  static Room of(Heartbeat node, int movesCalledOff) {
    // A store that holds back a copy for lack of room would be full if it had begun.
    boolean holdsBack = node.counter(Heartbeat.COPIES_WITHOUT_ROOM) > 0;
    boolean takesNothing = node.full() || hangs(node);
    return node.member().role() == Role.STORE
        ? new Room(
            takesNothing || holdsBack,
            holdsBack ? 0 : node.freeBytes(),
            node.counter(Heartbeat.DISK_RESERVE_BYTES),
            ownBytes(node) * (100 - MOST_FILL_PERCENT) / 100,
            movesCalledOff)
        : new Room(takesNothing, 0, 0, 0, 0);
  }

  private static long ownBytes(Heartbeat store) {
    return store.freeBytes()
        + store.replicas().stream().mapToLong(copy -> copy.upkeep().bytes()).sum();
  }

  /** Whether so many more bytes would leave the slack, and not make the disk low. */
  boolean welcomes(long bytes) {
    return !full
        && (reserveBytes == 0 || (freeBytes - bytes >= slackBytes && levelWith(bytes) >= NOT_LOW));
  }

  /** No copy on such a disk could ever count as caught up. */
  static boolean hangs(Heartbeat node) {
    return node.counter(Heartbeat.DISK_SYNC_MS) > Heartbeat.Progress.MOST_UNSAVED_MS;
  }

  boolean isHeard() {
    return !equals(UNHEARD_STORE);
  }

  /** Like {@link #levelWith}, if the copies are as large as feared. */
  int fearedLevelWith(long bytes) {
    return doubts >= MOST_DOUBTS ? 0 : levelWith(bytes << doubts);
  }

  /** The level once so many more bytes have arrived. At 0 the disk is full. */
  int levelWith(long bytes) {
    return reserveBytes == 0 ? PLENTY : Math.clamp((freeBytes - bytes) / reserveBytes, 0, PLENTY);
  }
}
