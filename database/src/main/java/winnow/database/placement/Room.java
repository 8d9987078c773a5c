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
 */
record Room(boolean full, long freeBytes, long reserveBytes, long copyBytes) {
  static final int PLENTY = 3;
  static final Room UNKNOWN = new Room(false, 0, 0, 0);

  /** Nothing says how large an index's partition is. */
  static Room of(Heartbeat node, long storeCopyBytes) {
    return node.member().role() == Role.STORE
        ? new Room(
            node.full(),
            node.freeBytes(),
            node.counter(Heartbeat.DISK_RESERVE_BYTES),
            storeCopyBytes)
        : new Room(node.full(), 0, 0, 0);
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

  /** The level once so many more copies have arrived. At 0 the disk is full. */
  int levelWith(int copies) {
    return reserveBytes == 0
        ? PLENTY
        : Math.clamp((freeBytes - copies * copyBytes) / reserveBytes, 0, PLENTY);
  }
}
