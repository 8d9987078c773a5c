package winnow.replica.partition;

import winnow.model.log.Notice;
import winnow.runtime.Disk;
import winnow.runtime.Loop;

/**
 * A lane's part of the node's budget for background work: the share of its time that slices of
 * purging, pruning, copying and auditing may take together.
 *
 * <p>The share falls by a fifth at each tick that finds commits slower than usual, or the lane
 * behind the log, and climbs back by steps. Work near the 10-minute promise, or on a disk that is
 * filling, gets a higher share whatever that costs.
 */
final class Pacer {
  private static final long SLICE_NANOS = 1_500_000;
  private static final long BURST_NANOS = 5_000_000;
  private static final double LEAST_SHARE = 0.1;
  private static final double USUAL_SHARE = 0.6;
  private static final double STEP = 0.02;
  private static final long ALWAYS_HEALTHY_MICROS = 10_000;
  private static final long HURRY_FROM_MS = 120_000;
  private static final long FLAT_OUT_AT_MS = 480_000;

  private final Loop loop;
  private double share = USUAL_SHARE;
  private double usualCommitMicros = ALWAYS_HEALTHY_MICROS;
  private long clockMs;
  private long nextTurnNanos;
  private boolean diskFilling;

  Pacer(Loop loop) {
    this.loop = loop;
    this.nextTurnNanos = loop.nanos();
  }

  void observe(Notice.Tick tick, boolean behind) {
    if (tick.clockMs() <= clockMs) {
      return;
    }
    clockMs = tick.clockMs();
    long micros = tick.commitMicros();
    boolean slow = micros > Math.max(ALWAYS_HEALTHY_MICROS, 2 * usualCommitMicros);
    share = Math.clamp(slow || behind ? share * 0.8 : share + STEP, LEAST_SHARE, USUAL_SHARE);
    // "Usual" rises over a minute, so that slow disks are not taken for a crisis for ever.
    usualCommitMicros += (micros - usualCommitMicros) / (micros < usualCommitMicros ? 50 : 600);
  }

  void observe(Disk disk) {
    diskFilling = disk.freeBytes() < Math.min(disk.totalBytes() / 10, 8L << 30);
  }

  /** In a fiber: waits for the caller's turn. */
  void pace(long overdueMs) {
    double urgency = (double) (overdueMs - HURRY_FROM_MS) / (FLAT_OUT_AT_MS - HURRY_FROM_MS);
    double granted = diskFilling ? 1 : Math.clamp(urgency, share, 1);
    long now = loop.nanos();
    long turn = Math.max(nextTurnNanos, now - BURST_NANOS);
    nextTurnNanos = turn + (long) (SLICE_NANOS / granted);
    if (turn > now) {
      loop.sleep(Math.ceilDiv(turn - now, 1_000_000));
    } else {
      loop.giveWay();
    }
  }
}
