package winnow.replica.pacing;

import winnow.replica.Replica;
import winnow.runtime.Disk;

/**
 * How many bytes of rows a copy's background work may write now. Removing a row takes space until
 * the table is compacted, and a write that finds none stops the node.
 */
public final class RowRoom {
  /** With this much free, a table of any size compacts itself in steps. */
  private static final long ENOUGH_TO_COMPACT_BYTES = 2L << 30;

  private static final long ENOUGH_TO_GO_ON_BYTES = 8 << 20;

  private RowRoom() {}

  /**
   * For work that frees nothing before the next compaction. It leaves room for that compaction, or
   * else stays clear of the reserve, so that it never causes commits to be refused for good.
   */
  public static long forRewriting(Replica replica) {
    Disk disk = replica.disk();
    long kept = Math.min(disk.reserveBytes() * 5 / 4, ENOUGH_TO_COMPACT_BYTES);
    long room = replica.roomForRows(kept);
    return room > 0
        ? room
        : replica.roomForRows(Math.min(kept, 3 * disk.allocatedBytes(replica.rowsFolder())));
  }

  /** For work that frees bodies. */
  public static long forFreeing(Replica replica) {
    return replica.roomForRows(lastBytes(replica.disk()));
  }

  /**
   * For the whole node, so that {@code keptBytes} stay free. A row is on the disk twice while the
   * table moves it from its log to its files.
   */
  public static long onDisk(Disk disk, long keptBytes) {
    return (disk.freeBytes() - disk.unflushedBytes() - keptBytes) / 2;
  }

  /** What a node needs to start, and the half of the reserve that is for detaches and rescues. */
  public static long ampleBytes(Disk disk) {
    return Math.max(disk.startBytes(), disk.reserveBytes() / 2);
  }

  /** For the whole node: for commits that must be applied before anything can be read. */
  public static long forNeededReplay(Disk disk) {
    return disk.freeBytes() - lastBytes(disk) / 2;
  }

  /** What neither background work nor an index takes, so that the node can go on and can start. */
  static long lastBytes(Disk disk) {
    return Math.min(disk.reserveBytes() / 16, ENOUGH_TO_GO_ON_BYTES);
  }
}
