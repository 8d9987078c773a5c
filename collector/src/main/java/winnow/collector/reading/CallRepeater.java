package winnow.collector.reading;

import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import winnow.replica.Replica;
import winnow.runtime.Loop;
import winnow.runtime.Unavailable;

/**
 * Repeats the failed calls of one piece of work, each by itself, so that the rest is not lost.
 *
 * <p>A call may fail for a reason that only a fresh start cures. So it is given up at last, once it
 * has failed for several times as long as the work had taken before.
 */
public final class CallRepeater {
  private static final int TIMES_THE_WORK = 4;
  private static final long FIRST_PAUSE_MS = 50;
  private static final long LONGEST_PAUSE_MS = 1_000;

  private final Replica replica;
  private final Loop loop;
  private final FailureLog failures;
  private final BooleanSupplier wanted;
  private final long leastMs;
  private final long beganMs;

  /**
   * For work that begins now.
   *
   * @param wanted false once the work is of no use. It may not wait
   * @param leastMs for how long even the first call is repeated. Each is repeated at least once
   */
  public CallRepeater(Replica replica, FailureLog failures, BooleanSupplier wanted, long leastMs) {
    this.replica = replica;
    this.failures = failures;
    this.wanted = wanted;
    this.leastMs = leastMs;
    loop = replica.loop();
    beganMs = loop.millis();
  }

  /** In a fiber. The call must be harmless to repeat. */
  public <R> R call(Supplier<R> call) {
    long workedMs = loop.millis() - beganMs;
    try {
      return call.get();
    } catch (Unavailable e) {
      failures.add(e);
      return repeat(call, e, workedMs);
    }
  }

  /** For a failure that the caller gets round by itself. */
  void note(Unavailable failure) {
    failures.add(failure);
  }

  /** For a failure that the caller waits out by itself: whether the work is still of use. */
  boolean goesOnAfter(Unavailable failure) {
    failures.add(failure);
    return isWanted();
  }

  private boolean isWanted() {
    return replica.leads() && wanted.getAsBoolean();
  }

  private <R> R repeat(Supplier<R> call, Unavailable first, long workedMs) {
    long untilMs = loop.millis() + Math.max(leastMs, TIMES_THE_WORK * workedMs);
    Unavailable last = first;
    long pauseMs = FIRST_PAUSE_MS;
    do {
      loop.sleep(pauseMs);
      pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
      if (!isWanted()) {
        break;
      }
      replica.counters().get("calls_repeated").increment();
      try {
        return call.get();
      } catch (Unavailable e) {
        failures.add(e);
        last = e;
      }
    } while (loop.millis() < untilMs);
    throw last;
  }
}
