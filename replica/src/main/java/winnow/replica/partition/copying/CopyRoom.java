package winnow.replica.partition.copying;

import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import winnow.model.message.Heartbeat;
import winnow.runtime.Counters;
import winnow.runtime.Disk;
import winnow.runtime.Gauge;
import winnow.runtime.Unavailable;

/**
 * One partition's claim on the disk for a new copy. A full store refuses commits, so a copy that
 * would fill it is not begun. The node's heartbeat says so, and the leader then moves copies away.
 */
public final class CopyRoom {
  private static final String CLAIMED_BYTES = "replica_bytes_claimed";

  private final Disk disk;
  private final LongAdder claimedByAll;
  private final Gauge claimed;
  private final Gauge withoutRoom;
  private boolean filledUp;

  /** The free space with which catching up filled the disk, measured once that was reverted. */
  private OptionalLong tooLittleBytes = OptionalLong.empty();

  public CopyRoom(Disk disk, Counters counters) {
    this.disk = disk;
    claimedByAll = counters.get(CLAIMED_BYTES);
    claimed = new Gauge(counters, CLAIMED_BYTES);
    withoutRoom = new Gauge(counters, Heartbeat.COPIES_WITHOUT_ROOM);
  }

  /**
   * Throws {@link Unavailable} unless so many more bytes fit, beside the copies that other lanes
   * are taking. Those count in full until they end, which can only make this one wait for them.
   *
   * @param bytes negative if the copy is smaller than the data that it replaces
   */
  void claim(long bytes) {
    long room = disk.freeBytes() - disk.reserveBytes();
    withoutRoom.show(bytes > room ? 1 : 0);
    claimed.show(Math.max(0, bytes));
    if (claimedByAll.sum() + Math.min(0, bytes) > room) {
      claimed.show(0);
      throw new Unavailable("it would fill this node's disk; free some space, or add a store");
    }
  }

  void noteFullWhileCatchingUp() {
    filledUp = true;
  }

  /**
   * False if what the partition missed did not fit beside its old data, and the disk has gained no
   * room since. A new copy can do without the old data.
   */
  boolean mayCatchUp() {
    if (filledUp) {
      filledUp = false;
      tooLittleBytes = OptionalLong.of(disk.freeBytes());
    }
    return tooLittleBytes.isEmpty()
        || disk.freeBytes() - disk.reserveBytes() > tooLittleBytes.getAsLong();
  }

  /** The copy has ended, one way or the other. */
  public void release() {
    claimed.show(0);
  }

  /** This partition no longer needs a new copy here. */
  public void end() {
    release();
    withoutRoom.show(0);
    tooLittleBytes = OptionalLong.empty();
  }
}
