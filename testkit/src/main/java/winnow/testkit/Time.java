package winnow.testkit;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waiting, on the monotonic clock. Instants are {@link System#nanoTime} readings. */
public final class Time {
  /** Orphans go within this long of their window's end. No wait for the collector is longer. */
  public static final Duration PROMISE = Duration.ofMinutes(10);

  private static final Duration POLL = Duration.ofMillis(50);

  private Time() {}

  public static Duration since(long instant) {
    return Duration.ofNanos(System.nanoTime() - instant);
  }

  public static void sleep(Duration duration) {
    sleepUntil(System.nanoTime() + duration.toNanos());
  }

  public static void sleepUntil(long instant) {
    for (long left; (left = instant - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(left);
    }
  }

  /**
   * Polls until the condition holds. If time runs out, the failure says {@code what} did not
   * happen, and how the open clusters stand.
   */
  public static void await(Duration limit, Supplier<String> what, BooleanSupplier condition) {
    long start = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (since(start).compareTo(limit) > 0) {
        throw new Violation(
            "after %d s, %s%s".formatted(limit.toSeconds(), what.get(), TestCluster.standings()));
      }
      sleep(POLL);
    }
  }
}
