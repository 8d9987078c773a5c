package winnow.client;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import winnow.v1.Failure;

/** Repeats work that failed only because what it had read went out of date. */
final class Conflicts {
  private static final long MAX_PAUSE_MS = 200;

  private Conflicts() {}

  static <T> T retry(Duration timeout, Supplier<T> work) {
    long start = System.nanoTime();
    for (long ceilingMs = 2; ; ceilingMs = Math.min(2 * ceilingMs, MAX_PAUSE_MS)) {
      try {
        return work.get();
      } catch (WinnowException e) {
        boolean stale =
            e.error() == Failure.Error.CONFLICT || e.error() == Failure.Error.SNAPSHOT_TOO_OLD;
        if (!stale || System.nanoTime() - start > timeout.toNanos()) {
          throw e;
        }
      }
      Gateways.pause(ThreadLocalRandom.current().nextLong(ceilingMs));
    }
  }
}
