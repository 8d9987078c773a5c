package winnow.testkit.bench;

import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;
import winnow.testkit.Parallel;
import winnow.testkit.Time;
import winnow.testkit.measure.Meter;
import winnow.testkit.measure.Report;

/** Prints each second of a burst: how each role's disk use has changed, and commit latency. */
final class Timeline implements AutoCloseable {
  private static final long STEP_NANOS = Duration.ofSeconds(1).toNanos();

  private final Report report;
  private final SpaceWatch space;
  private final Optional<Meter> commits;
  private final CompletableFuture<Void> printing;
  private volatile boolean closed;

  Timeline(Report report, SpaceWatch space, Optional<Meter> commits, long windowEnd) {
    this.report = report;
    this.space = space;
    this.commits = commits;
    commits.ifPresent(Meter::recentLatency);
    printing = Parallel.start(() -> print(windowEnd));
  }

  @Override
  public void close() {
    closed = true;
    Parallel.join(printing);
  }

  private void print(long windowEnd) {
    while (!closed) {
      long second = Math.floorDiv(System.nanoTime() - windowEnd, STEP_NANOS) + 1;
      Time.sleepUntil(windowEnd + second * STEP_NANOS);
      String latency = commits.map(meter -> inWords(meter.recentLatency())).orElse("");
      report.progress("at %+d s: %s%s".formatted(second, space.changeByRole(), latency));
    }
  }

  private static String inWords(Histogram latency) {
    return String.format(
        Locale.ROOT,
        "; commit p50 %.1f p99 %.1f ms",
        latency.getValueAtPercentile(50) / 1e3,
        Report.p99(latency));
  }
}
