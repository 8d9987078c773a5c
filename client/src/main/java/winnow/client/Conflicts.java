package winnow.client;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import winnow.v1.Failure;

/** Repeats work that failed only because what it had read went out of date. */
final class Conflicts {
  private static final long MAX_PAUSE_MS = 200;

  private Conflicts() {}

  static <T> T retry(Duration timeout, Supplier<T> work) {
    return retry(
        timeout,
        work,
        e -> e.error() == Failure.Error.CONFLICT || e.error() == Failure.Error.SNAPSHOT_TOO_OLD);
  }

  static <T> T retry(Duration timeout, Supplier<T> work, Predicate<WinnowException> mayPass) {
    long start = System.nanoTime();
    for (long ceilingMs = 2; ; ceilingMs = Math.min(2 * ceilingMs, MAX_PAUSE_MS)) {
      try {
        return work.get();
      } catch (WinnowException e) {
        if (!mayPass.test(e) || System.nanoTime() - start > timeout.toNanos()) {
          throw e;
        }
      }
      Gateways.pause(ThreadLocalRandom.current().nextLong(ceilingMs));
    }
  }
}
