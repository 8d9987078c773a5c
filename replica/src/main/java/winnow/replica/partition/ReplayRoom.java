package winnow.replica.partition;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.message.Heartbeat;
import winnow.replica.pacing.RowRoom;
import winnow.replica.partition.Siblings.Sibling;
import winnow.runtime.Counters;
import winnow.runtime.Disk;
import winnow.runtime.Gauge;

/**
 * How much of its disk a store's copy may give to the log. The ledger keeps room only on the stores
 * that it hears from, so what a store has missed may not fit.
 *
 * <p>The less a copy is needed, the more it leaves free. One that is behind a serving sibling
 * leaves what the node needs to start, so a replay never spends the ballast. If enough siblings are
 * ahead, it also leaves the half of the reserve that is for detaches and rescues, and gives up the
 * replay. Any other copy is needed for reads, and may use all but the last bytes.
 */
final class ReplayRoom {
  private static final Logger LOG = LoggerFactory.getLogger(ReplayRoom.class);
  private static final String CLAIMED_BYTES = "replay_bytes_claimed";

  /** A sibling is ahead if its clock is so much further. */
  private static final long AHEAD_MS = 1_000;

  /** So little of the log is worth applying on any disk, if the copy is current afterwards. */
  private static final long SMALL_REST_BYTES = 64 << 10;

  private final Lane<?> lane;
  private final LocalReplica<?> copy;
  private final Siblings siblings;
  private final Disk disk;
  private final LongAdder unsavedByAll;
  private final LongAdder claimedByAll;
  private final Gauge claimed;
  private final Gauge waiting;
  private long granted;
  private boolean lacking;

  ReplayRoom(Lane<?> lane, LocalReplica<?> copy, Siblings siblings) {
    this.lane = lane;
    this.copy = copy;
    this.siblings = siblings;
    disk = lane.host().disk();
    Counters counters = lane.host().counters();
    unsavedByAll = counters.get(Heartbeat.UNSAVED_BYTES);
    claimedByAll = counters.get(CLAIMED_BYTES);
    claimed = new Gauge(counters, CLAIMED_BYTES);
    waiting = new Gauge(counters, Heartbeat.COPIES_WITHOUT_ROOM);
  }

  /**
   * In a fiber of the lane: waits until the disk has room for so many bytes, or the copy is
   * stopped. Returns how many the next step may take. {@link #release} must follow that step.
   */
  long await(long bytes, long pulledBytes, boolean morePulls) {
    long ample = RowRoom.ampleBytes(disk);
    if (tryClaim(bytes, RowRoom.onDisk(disk, ample))) {
      return granted;
    }
    boolean smallRest = !morePulls && pulledBytes <= SMALL_REST_BYTES;
    if (smallRest && tryClaim(bytes, RowRoom.forNeededReplay(disk))) {
      return granted;
    }
    while (!copy.isStopped()) {
      List<Sibling> ahead = siblingsAhead();
      boolean isSpare = siblings.areEnough(ahead, copy.position());
      long room =
          ahead.isEmpty()
              ? RowRoom.forNeededReplay(disk)
              : RowRoom.onDisk(disk, isSpare ? ample : disk.startBytes());
      if (tryClaim(bytes, room)) {
        break;
      }
      if (bytes > room) {
        noteLack(bytes);
        if (isSpare) {
          copy.stop(LocalReplica.Stop.BEHIND_THE_LOG);
        }
      }
      lane.loop().sleep(Chores.BEAT_MS);
    }
    waiting.show(0);
    lacking = false;
    return granted;
  }

  void release() {
    claimed.show(0);
  }

  private List<Sibling> siblingsAhead() {
    return siblings.serving().stream()
        .filter(it -> it.standing().clockMs() > copy.time().clockMs() + AHEAD_MS)
        .toList();
  }

  /** Unsaved changes and other lanes' steps have yet to reach the disk. */
  private boolean tryClaim(long bytes, long room) {
    granted = Math.max(bytes, (room - unsavedByAll.sum()) / (2L * lane.host().lanes()));
    claimed.show(granted);
    if (granted == 0 || claimedByAll.sum() + unsavedByAll.sum() <= room) {
      return true;
    }
    release();
    return false;
  }

  private void noteLack(long bytes) {
    if (!lacking) {
      LOG.warn(
          "Partition {} cannot apply the log: the next commit may take {} bytes, and the disk has"
              + " no room for them. Free some space, or add a store",
          copy.partition(),
          bytes);
    }
    lacking = true;
    waiting.show(1);
  }
}
