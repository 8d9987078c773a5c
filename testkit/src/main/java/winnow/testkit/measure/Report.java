package winnow.testkit.measure;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.HdrHistogram.Histogram;
import winnow.testkit.Time;

/**
 * A run's figures, one a line, kept for the end, with a last line of {@code name=value} pairs for
 * programs. Progress is printed as it happens.
 */
public final class Report {
  private static final String NONE = "none";

  private final PrintWriter out;
  private final long start = System.nanoTime();
  private final List<String> lines = new ArrayList<>();
  private final Map<String, String> summary = new LinkedHashMap<>();

  public Report(PrintWriter out) {
    this.out = out;
  }

  public void progress(String message) {
    out.printf(Locale.ROOT, "[%6.1f s] %s%n", Time.since(start).toMillis() / 1e3, message);
    out.flush();
  }

  /** Keeps a figure, and shows it at once. */
  @FormatMethod
  public synchronized void add(String name, @FormatString String format, Object... values) {
    lines.add(name + ": " + String.format(Locale.ROOT, format, values));
    progress(lines.getLast());
  }

  public void add(String name, Duration duration) {
    add(name, "%.2f s", duration.toMillis() / 1e3);
  }

  /** Adds times that were recorded in microseconds. */
  public void add(String name, Histogram times) {
    if (times.getTotalCount() == 0) {
      add(name, "none in this phase");
    } else {
      add(
          name,
          "p50 %.1f p99 %.1f max %.0f ms (n=%d)",
          times.getValueAtPercentile(50) / 1e3,
          p99(times),
          times.getMaxValue() / 1e3,
          times.getTotalCount());
    }
  }

  /** Keeps a value for the summary line. Its name ends in its unit. */
  public synchronized void figure(String name, String value) {
    summary.put(name, value);
  }

  public void figure(String name, long value) {
    figure(name, Long.toString(value));
  }

  public void figure(String name, double value) {
    String format = Math.abs(value) < 10 ? "%.3f" : "%.1f";
    figure(name, Double.isFinite(value) ? String.format(Locale.ROOT, format, value) : NONE);
  }

  /** In seconds. */
  public void figure(String name, Duration duration) {
    figure(name, duration.toMillis() / 1e3);
  }

  /** The time until something that may not have happened. */
  public void figure(String name, Optional<Duration> duration) {
    duration.ifPresentOrElse(known -> figure(name, known), () -> figure(name, NONE));
  }

  public synchronized Map<String, String> summary() {
    return new LinkedHashMap<>(summary);
  }

  /** In milliseconds. */
  public static double p99(Histogram times) {
    return times.getValueAtPercentile(99) / 1e3;
  }

  public synchronized List<String> lines() {
    return List.copyOf(lines);
  }

  public void print() {
    out.println();
    lines().forEach(out::println);
    out.print("summary:");
    summary().forEach((name, value) -> out.print(" " + name + "=" + value));
    out.println();
    out.flush();
  }
}
