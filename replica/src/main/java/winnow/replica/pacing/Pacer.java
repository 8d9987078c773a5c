package winnow.replica.pacing;

import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import winnow.model.log.Notice;
import winnow.runtime.Counters;
import winnow.runtime.Disk;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/**
 * Gives a lane's background work its share of time. Work comes in slices, and says how far it is
 * from its deadline. Its share is the lesser of two things.
 *
 * <ul>
 *   <li>What the deadline needs. That is little while it is far off, and everything once it is
 *       near.
 *   <li>What can be spared. That rises by steps, and falls by a fifth at each tick that shows harm:
 *       commits are slower than usual by {@link CommitHarm}, the lane is behind the log, or the
 *       machine has no idle time.
 * </ul>
 *
 * <p>The slowest machine decides when a sweep ends. So whatever can be spared, work gets half of
 * what its deadline needs, and more once it is minutes late, but neither while the lane is behind
 * the log. A disk that is filling lifts every limit, and so does a second without commits or reads,
 * since there is then nobody to harm.
 *
 * <p>Slices that wait for the disk have shares of their own, by their class of {@link DiskWork}.
 */
public final class Pacer {
  /** A slice is charged at least this, because its work may be on another thread. */
  private static final long SLICE_NANOS = 1_500_000;

  /** A brief slice is charged at least this, for the saves and the switching that it causes. */
  private static final long BRIEF_SLICE_NANOS = 250_000;

  private static final int IDLE_AFTER_TICKS = 10;
  private static final double LEAST_SHARE = 0.1;
  private static final double STEP = 0.02;

  /** On a busier machine, requests spend most of their time waiting for a core. */
  private static final double MOST_MACHINE_LOAD = 0.85;

  /** Work needs all the time from so long before its deadline, and half from twice as long. */
  private static final double NEEDS_ALL_AHEAD_MS = 90_000;

  private static final double ASSURED_PART = 0.5;
  private static final double FLAT_OUT_AT_MS = 480_000;

  /** The status calls a lag a risk from the first of these, and an alert fires at the second. */
  private static final double DISK_HURRIES_AT_MS = 60_000;

  private static final double DISK_FLAT_OUT_AT_MS = 120_000;

  /** How many calls at once the disk gets for due work. Four would quadruple others' fsyncs. */
  private static final double MOST_DISK_QUEUES = 2;

  /** The same for routine work that is not yet due. */
  private static final double MOST_EARLY_DISK_QUEUES = 0.6;

  private static final double BRIEF_DISK_QUEUES = 1;

  /**
   * Awaited work goes close to what commits can bear, and learns of its effect a second later. So
   * its share moves half as fast as the others, or it would overshoot.
   */
  private static final double AWAITED_STEP_QUEUES = 0.02;

  private static final double AWAITED_FALL = 0.9;

  private final int lanes;
  private final DoubleSupplier machineLoad;
  private final Queues loopQueues;
  private final Queues diskQueues;
  private final Turns idleTurns;

  /** Apart, so that the rests of work that yields do not delay it. */
  private final Turns briefDiskTurns;

  private final CommitHarm harm = new CommitHarm();
  private double spareLoop = 1;
  private double spareDiskQueues = MOST_DISK_QUEUES;
  private double bearableDiskQueues = MOST_DISK_QUEUES;
  private long workedNanos;
  private long clockMs;
  private long quietTicks;
  private boolean behind;
  private boolean diskFilling;

  /** Work that is due waits apart, so that the long rests of the other work do not delay it. */
  private record Queues(Turns due, Turns early) {
    long workedNanos() {
      return due.workedNanos() + early.workedNanos();
    }

    Turns of(long overdueMs) {
      return overdueMs < 0 ? early : due;
    }
  }

  public Pacer(Loop loop, int lanes, DoubleSupplier machineLoad, Counters counters) {
    this.lanes = lanes;
    this.machineLoad = machineLoad;
    // Work that has waited for a core has rested already, so it pays only for its CPU time.
    Supplier<Turns> onLoop = () -> new Turns(loop, loop::cpuNanos, counters, "background");
    Supplier<Turns> onDisk = () -> new Turns(loop, loop::nanos, counters, "background_disk");
    loopQueues = new Queues(onLoop.get(), onLoop.get());
    idleTurns = onLoop.get();
    briefDiskTurns = onDisk.get();
    diskQueues = new Queues(onDisk.get(), onDisk.get());
  }

  public void observe(Notice.Tick tick, boolean behind) {
    long micros = tick.commitMicros();
    if (behind || micros > 0) {
      quietTicks = 0;
    }
    if (tick.clockMs() <= clockMs) {
      return;
    }
    double worked = takeWorkedNanos() / 1e6 / (tick.clockMs() - clockMs);
    clockMs = tick.clockMs();
    this.behind = behind;
    quietTicks++;
    CommitHarm.Level level = harm.shownBy(micros, Math.min(1, worked));
    boolean harmed = level != CommitHarm.Level.NONE || behind;
    bearableDiskQueues =
        Math.clamp(
            level == CommitHarm.Level.GRAVE || behind
                ? bearableDiskQueues * AWAITED_FALL
                : bearableDiskQueues + AWAITED_STEP_QUEUES,
            LEAST_SHARE,
            MOST_DISK_QUEUES);
    spareDiskQueues = adjusted(spareDiskQueues, MOST_DISK_QUEUES, harmed);
    spareLoop = adjusted(spareLoop, 1, harmed || machineLoad.getAsDouble() > MOST_MACHINE_LOAD);
  }

  private long takeWorkedNanos() {
    long before = workedNanos;
    workedNanos =
        loopQueues.workedNanos()
            + diskQueues.workedNanos()
            + idleTurns.workedNanos()
            + briefDiskTurns.workedNanos();
    return workedNanos - before;
  }

  /** Someone reads from this lane, whom background work could delay. */
  public void noteRead() {
    quietTicks = 0;
  }

  public void observe(Disk disk) {
    diskFilling = disk.freeBytes() < Math.min(disk.totalBytes() / 10, 8L << 30);
  }

  /** In a fiber: waits for the caller's turn, which lasts until it next waits. */
  public void pace(long overdueMs) {
    loopQueues.of(overdueMs).await(() -> loopShare(overdueMs), sliceNanos(), Promise.of(true));
  }

  /** In a fiber: like {@link #pace}, for work with no deadline. It gets what can be spared. */
  public void paceIdly() {
    idleTurns.await(() -> share(spareLoop, 0), sliceNanos(), Promise.of(true));
  }

  /** In a fiber: like {@link #pace}, for a short slice that does all its work on the loop. */
  public void paceBriefly(long overdueMs) {
    loopQueues.of(overdueMs).await(() -> loopShare(overdueMs), BRIEF_SLICE_NANOS, Promise.of(true));
  }

  /**
   * In a fiber: runs a slice that waits for the disk. The lanes have one disk between them, so they
   * divide the share.
   */
  public <T> T paceDisk(long overdueMs, DiskWork work, Supplier<T> slice) {
    Promise<Boolean> ended = new Promise<>();
    Turns turns = work == DiskWork.BRIEF ? briefDiskTurns : diskQueues.of(overdueMs);
    turns.await(() -> diskShare(overdueMs, work), 0, ended);
    try {
      return slice.get();
    } finally {
      ended.complete(true);
    }
  }

  /** Whether work on the disk should go for speed, since it is late or nobody can be harmed. */
  public boolean shouldHurry(long overdueMs) {
    return diskFilling || isIdle() || overdueMs >= DISK_HURRIES_AT_MS;
  }

  /** Whether there have been no commits or reads lately, which background work could delay. */
  public boolean isIdle() {
    return quietTicks > IDLE_AFTER_TICKS;
  }

  private long sliceNanos() {
    return isIdle() ? BRIEF_SLICE_NANOS : SLICE_NANOS;
  }

  private static double adjusted(double spare, double most, boolean harmed) {
    return Math.clamp(harmed ? spare * 0.8 : spare + most * STEP, LEAST_SHARE, most);
  }

  private double loopShare(long overdueMs) {
    double needed = needed(overdueMs);
    double assured = behind ? 0 : Math.max(needed * ASSURED_PART, overdueMs / FLAT_OUT_AT_MS);
    return share(Math.min(needed, spareLoop), assured);
  }

  /** A slow disk's lag settles where lateness gives it the time that it needs. */
  private double diskShare(long overdueMs, DiskWork work) {
    double spare =
        overdueMs < 0 ? Math.min(MOST_EARLY_DISK_QUEUES, spareDiskQueues) : spareDiskQueues;
    double queues =
        switch (work) {
          case ROUTINE -> spare;
          case AWAITED -> Math.max(spare, bearableDiskQueues);
          case BRIEF -> Math.max(spare, BRIEF_DISK_QUEUES);
        };
    double hurry = (overdueMs - DISK_HURRIES_AT_MS) / (DISK_FLAT_OUT_AT_MS - DISK_HURRIES_AT_MS);
    return share(queues / lanes, Math.max(hurry, overdueMs / FLAT_OUT_AT_MS));
  }

  private static double needed(long overdueMs) {
    return NEEDS_ALL_AHEAD_MS / Math.max(NEEDS_ALL_AHEAD_MS, (double) -overdueMs);
  }

  private double share(double harmless, double assured) {
    return diskFilling || isIdle() ? 1 : Math.min(1, Math.max(harmless, assured));
  }
}
