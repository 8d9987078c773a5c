package winnow.replica.pacing;

import java.util.ArrayDeque;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import winnow.runtime.Counters;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/**
 * A queue of slices that run one at a time. Each is followed by a rest in proportion to how long it
 * took, by the clock that the queue charges.
 */
final class Turns {
  /** Rests are whole milliseconds, so one that ran over is made up for, within this. */
  private static final long SLACK_NANOS = 2_000_000;

  /** So that a pause of the whole process is not paid for ten times over. */
  private static final long LONGEST_REST_NANOS = 250_000_000;

  /** A slice whose copy was closed meanwhile never ends. */
  private static final long LONGEST_SLICE_MS = 1_000;

  private record Turn(
      DoubleSupplier share, long leastNanos, Promise<Boolean> granted, Promise<Boolean> ended) {}

  private final Loop loop;
  private final LongSupplier chargedNanos;
  private final LongAdder worked;
  private final LongAdder rested;

  /** A turn stays first until it has ended. */
  private final ArrayDeque<Turn> waiting = new ArrayDeque<>();

  private long workedNanos;
  private long nextTurnNanos = Long.MIN_VALUE / 2;

  Turns(Loop loop, LongSupplier chargedNanos, Counters counters, String name) {
    this.loop = loop;
    this.chargedNanos = chargedNanos;
    worked = counters.get(name + "_work_us");
    rested = counters.get(name + "_rest_us");
  }

  /**
   * In a fiber: waits for a turn, which lasts until the fiber next waits and {@code ended} is done.
   *
   * @param share the part of the time that such slices may take
   * @param leastNanos what the slice is charged if it takes less
   */
  void await(DoubleSupplier share, long leastNanos, Promise<Boolean> ended) {
    Turn turn = new Turn(share, leastNanos, new Promise<>(), ended);
    waiting.add(turn);
    if (waiting.size() == 1) {
      loop.spawn(this::grant);
    }
    turn.granted().await();
    loop.sendWhatWaits();
  }

  /** The time that all its turns have taken. */
  long workedNanos() {
    return workedNanos;
  }

  private void grant() {
    for (Turn turn = waiting.peek(); turn != null; turn = waiting.peek()) {
      rest();
      long start = loop.nanos();
      long chargedBefore = chargedNanos.getAsLong();
      turn.granted().complete(true);
      // The slice runs now, and after it the requests that arrived meanwhile.
      loop.giveWay();
      turn.ended().doneWithin(LONGEST_SLICE_MS);
      workedNanos += loop.nanos() - start;
      worked.add((loop.nanos() - start) / 1_000);
      long took = Math.max(turn.leastNanos(), chargedNanos.getAsLong() - chargedBefore);
      long rest = Math.min((long) (took / turn.share().getAsDouble()) - took, LONGEST_REST_NANOS);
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
    }
  }
}
