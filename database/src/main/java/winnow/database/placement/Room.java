package winnow.database.placement;

import java.util.List;
import winnow.database.store.Totals;
import winnow.model.Role;
import winnow.model.message.Heartbeat;

/**
 * What is left of a node's disk, in levels: the whole reserves that are free, up to three.
 *
 * @param reserveBytes 0 if it is not known what would fit, which counts as plenty
 * @param copyBytes about what one more copy would take
 * @param doubts each doubles the size that a copy is feared to have
 */
record Room(boolean full, long freeBytes, long reserveBytes, long copyBytes, int doubts) {
  static final int PLENTY = 3;
  static final Room UNKNOWN = new Room(false, 0, 0, 0, 0);

  /** From here on, no copy is trusted to fit. */
  private static final int MOST_DOUBTS = 16;

  static final Room UNHEARD_STORE = new Room(false, 0, 0, 0, MOST_DOUBTS);

  /** Nothing says how large an index's partition is. */
  static Room of(Heartbeat node, long storeCopyBytes, int movesCalledOff) {
    return node.member().role() == Role.STORE
        ? new Room(
            node.full(),
            node.freeBytes(),
            node.counter(Heartbeat.DISK_RESERVE_BYTES),
            storeCopyBytes,
            movesCalledOff)
        : new Room(node.full(), 0, 0, 0, 0);
  }

  /** Partitions share the ids evenly, so the average stands for each. */
  static long storeCopyBytes(List<Heartbeat> nodes) {
    long bytes = 0;
    long copies = 0;
    for (Heartbeat node : nodes) {
      if (node.member().role() == Role.STORE) {
        bytes +=
            node.counter(Heartbeat.STORE_LIVE_BYTES)
                + node.counter(Heartbeat.STORE_OBJECTS) * Totals.HEADER_BYTES;
        copies += node.replicas().stream().filter(Heartbeat.Progress::serving).count();
      }
    }
    return copies == 0 ? 0 : bytes / copies;
  }

  /** Like {@link #levelWith}, if the copies are as large as feared. */
  int fearedLevelWith(int copies) {
    return doubts >= MOST_DOUBTS ? 0 : levelWith(copies << doubts);
  }

  /** The level once so many more copies have arrived. At 0 the disk is full. */
  int levelWith(int copies) {
    return reserveBytes == 0
        ? PLENTY
        : Math.clamp((freeBytes - copies * copyBytes) / reserveBytes, 0, PLENTY);
  }
}
