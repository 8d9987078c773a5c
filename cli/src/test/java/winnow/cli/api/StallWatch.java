package winnow.cli.api;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Measures the longest time for which this process did not run. */
final class StallWatch implements AutoCloseable {
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private long lastNanos = System.nanoTime();
  private long longestNanos;

  StallWatch() {
    var _ = timer.scheduleWithFixedDelay(this::longestMs, 0, 20, TimeUnit.MILLISECONDS);
  }

  synchronized long longestMs() {
    long now = System.nanoTime();
    longestNanos = Math.max(longestNanos, now - lastNanos);
    lastNanos = now;
    return TimeUnit.NANOSECONDS.toMillis(longestNanos);
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
