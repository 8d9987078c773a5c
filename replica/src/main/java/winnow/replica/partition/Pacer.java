package winnow.replica.partition;

import java.util.ArrayDeque;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import winnow.model.log.Notice;
import winnow.runtime.Counters;
import winnow.runtime.Disk;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/**
 * A lane's part of the node's budget for background work: the share of its time that slices of
 * purging, pruning, copying and auditing may take together. They run one at a time, in turn, and
 * each is followed by a rest in proportion to how long it really took.
 *
 * <p>The share falls by a fifth at each tick that finds commits slower than usual, the lane behind
 * the log, or its timers late, which is how it notices a crowded machine. It climbs back by steps.
 * Work that nears the 10-minute promise, or a disk that is filling, gets more whatever that costs.
 */
final class Pacer {
  /** A slice is charged at least this, because its work may be on another thread. */
  private static final long SLICE_NANOS = 1_500_000;

  /** Requests get through between slices, however short those are. */
  private static final long SHORTEST_REST_NANOS = 1_000_000;

  /** Rests are whole milliseconds, so one that ran over is made up for, within this. */
  private static final long SLACK_NANOS = 2_000_000;

  /** So that a pause of the whole process is not paid for ten times over. */
  private static final long LONGEST_REST_NANOS = 250_000_000;

  private static final long CROWDED_LATENESS_NANOS = 3_000_000;
  private static final double LEAST_SHARE = 0.1;
  private static final double USUAL_SHARE = 0.6;

  /** At the least share, one-core machines cannot prepare a large set inside its window. */
  private static final double EARLY_SHARE = 0.3;

  private static final double STEP = 0.02;
  private static final long ALWAYS_HEALTHY_MICROS = 10_000;
  private static final double FLAT_OUT_AT_MS = 480_000;

  /** The status calls a lag a risk from the first of these, and an alert fires at the second. */
  private static final double DISK_HURRIES_AT_MS = 60_000;

  private static final double DISK_FLAT_OUT_AT_MS = 120_000;

  /** How many calls at once the disk gets for due work. Four would quadruple others' fsyncs. */
  private static final double MOST_DISK_QUEUES = 2;

  /** A slice whose copy was closed meanwhile never ends. */
  private static final long LONGEST_DISK_SLICE_MS = 1_000;

  private record Turn(
      DoubleSupplier share, long leastNanos, Promise<Boolean> granted, Promise<Boolean> ended) {}

  private final Loop loop;
  private final int lanes;
  private final Turns loopTurns;
  private final Turns diskTurns;
  private double share = USUAL_SHARE;
  private double diskQueues = MOST_DISK_QUEUES;
  private double usualCommitMicros = ALWAYS_HEALTHY_MICROS;
  private long latenessNanos;
  private long clockMs;
  private boolean behind;
  private boolean diskFilling;

  Pacer(Loop loop, int lanes, Counters counters) {
    loopTurns = new Turns(counters, "background");
    diskTurns = new Turns(counters, "background_disk");
    this.loop = loop;
    this.lanes = lanes;
  }

  void observe(Notice.Tick tick, boolean behind) {
    if (tick.clockMs() <= clockMs) {
      return;
    }
    clockMs = tick.clockMs();
    this.behind = behind;
    long micros = tick.commitMicros();
    boolean harmed = behind || micros > Math.max(ALWAYS_HEALTHY_MICROS, 2 * usualCommitMicros);
    diskQueues =
        Math.clamp(
            harmed ? diskQueues * 0.8 : diskQueues + 2 * STEP, LEAST_SHARE, MOST_DISK_QUEUES);
    boolean strained = harmed || latenessNanos > CROWDED_LATENESS_NANOS;
    share = Math.clamp(strained ? share * 0.8 : share + STEP, LEAST_SHARE, USUAL_SHARE);
    // "Usual" rises over a minute, so that slow disks are not taken for a crisis for ever.
    usualCommitMicros += (micros - usualCommitMicros) / (micros < usualCommitMicros ? 50 : 600);
    if (loopTurns.waiting.isEmpty()) {
      latenessNanos /= 2;
    }
  }

  void observe(Disk disk) {
    diskFilling = disk.freeBytes() < Math.min(disk.totalBytes() / 10, 8L << 30);
  }

  /** In a fiber: waits for the caller's turn, which lasts until it next waits. */
  void pace(long overdueMs) {
    loopTurns.await(() -> Math.max(share, urgency(overdueMs)), SLICE_NANOS, Promise.of(true));
  }

  /** In a fiber: like {@link #pace}, for a short slice that does all its work on the loop. */
  void paceBriefly(long overdueMs) {
    loopTurns.await(() -> Math.max(share, urgency(overdueMs)), 0, Promise.of(true));
  }

  /**
   * In a fiber: runs a slice that waits for the disk. The lanes have one disk between them, so they
   * divide the share. Work that is due takes the disk for as long as commits do not suffer.
   */
  <T> T paceDisk(long overdueMs, Supplier<T> slice) {
    Promise<Boolean> ended = new Promise<>();
    diskTurns.await(() -> Math.max(diskShare(overdueMs), diskUrgency(overdueMs)), 0, ended);
    try {
      return slice.get();
    } finally {
      ended.complete(true);
    }
  }

  private double urgency(long overdueMs) {
    double least = overdueMs < 0 && !behind ? EARLY_SHARE : 0;
    return diskFilling ? 1 : Math.clamp(overdueMs / FLAT_OUT_AT_MS, least, 1);
  }

  private double diskShare(long overdueMs) {
    return Math.min(1, (overdueMs < 0 ? Math.min(USUAL_SHARE, diskQueues) : diskQueues) / lanes);
  }

  /** A slow disk's lag settles where this gives it the time that it needs. */
  private double diskUrgency(long overdueMs) {
    double hurry = (overdueMs - DISK_HURRIES_AT_MS) / (DISK_FLAT_OUT_AT_MS - DISK_HURRIES_AT_MS);
    return Math.clamp(hurry, urgency(overdueMs), 1);
  }

  /** The slices that use one resource. A turn stays first in the queue until it has ended. */
  private final class Turns {
    final ArrayDeque<Turn> waiting = new ArrayDeque<>();
    private final LongAdder worked;
    private final LongAdder rested;
    private long nextTurnNanos = Long.MIN_VALUE / 2;

    Turns(Counters counters, String name) {
      worked = counters.get(name + "_work_us");
      rested = counters.get(name + "_rest_us");
    }

    void await(DoubleSupplier share, long leastNanos, Promise<Boolean> ended) {
      Turn turn = new Turn(share, leastNanos, new Promise<>(), ended);
      waiting.add(turn);
      if (waiting.size() == 1) {
        loop.spawn(this::grant);
      }
      turn.granted().await();
    }

    private void grant() {
      for (Turn turn = waiting.peek(); turn != null; turn = waiting.peek()) {
        rest();
        long start = loop.nanos();
        turn.granted().complete(true);
        loop.giveWay();
        turn.ended().doneWithin(LONGEST_DISK_SLICE_MS);
        worked.add((loop.nanos() - start) / 1_000);
        long took = Math.max(turn.leastNanos(), loop.nanos() - start);
        double part = turn.share().getAsDouble();
        long rest =
            part == 1
                ? 0
                : Math.clamp((long) (took / part) - took, SHORTEST_REST_NANOS, LONGEST_REST_NANOS);
        nextTurnNanos = Math.max(nextTurnNanos, start - SLACK_NANOS) + took + rest;
        waiting.remove();
      }
    }

    private void rest() {
      long start = loop.nanos();
      long millis = Math.ceilDiv(nextTurnNanos - start, 1_000_000);
      if (millis > 0) {
        loop.sleep(millis);
        rested.add((loop.nanos() - start) / 1_000);
        long late = Math.min(loop.nanos() - start - millis * 1_000_000, LONGEST_REST_NANOS);
        latenessNanos += (late - latenessNanos) / 8;
      }
    }
  }
}
