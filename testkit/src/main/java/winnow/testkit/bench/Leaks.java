package winnow.testkit.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.testkit.Violation;
import winnow.testkit.editorial.Editors;
import winnow.testkit.editorial.Library;
import winnow.testkit.editorial.Pace;
import winnow.testkit.measure.Resources;
import winnow.testkit.measure.Trend;

/**
 * Checks that no node's live heap, threads or descriptors grow, first idle and then under load.
 * Each phase is measured after its own warm-up, in which caches and the ledger's memory of request
 * ids fill.
 */
final class Leaks {
  private static final int SAMPLES = 15;

  /** How much a phase lets each resource grow: so much, plus a percentage of where it began. */
  private record Tolerance(long heapBytes, long threads, long descriptors, int percent) {}

  private static final Tolerance IDLE = new Tolerance(128 << 10, 2, 4, 0);
  private static final Tolerance LOADED = new Tolerance(1 << 20, 2, 8, 5);

  private final Bench bench;
  private final List<String> growing = new ArrayList<>();

  private Leaks(Bench bench) {
    this.bench = bench;
  }

  static void run(Bench bench) {
    if (!bench.cluster().isLocal()) {
      throw new IllegalArgumentException(
          "this scenario measures the nodes' processes, so it needs --dir or a cluster of its own");
    }
    new Leaks(bench).idleThenLoaded();
  }

  private void idleThenLoaded() {
    Library library = bench.loadLibrary();
    bench.report().progress("warming up, idle");
    Time.sleep(bench.settings().warmUp());
    measure("idle", IDLE, Time::sleep);
    try (Editors editors = bench.startEditors(library, Pace.everyday(bench.settings().rate()))) {
      bench
          .measure(editors, () -> measure("loaded", LOADED, editors::runFor))
          .reportBriefly(bench.report(), "loaded");
    }
    if (!growing.isEmpty()) {
      throw new Violation("these grew: " + String.join("; ", growing));
    }
  }

  private void measure(String phase, Tolerance tolerance, Consumer<Duration> wait) {
    Map<TestCluster.Node, List<Resources>> samples = new LinkedHashMap<>();
    bench.cluster().nodes().forEach(node -> samples.put(node, new ArrayList<>()));
    long start = System.nanoTime();
    for (int i = 1; i <= SAMPLES; i++) {
      Duration due = bench.settings().duration().multipliedBy(i).dividedBy(SAMPLES);
      wait.accept(due.minus(Time.since(start)));
      samples.forEach((node, series) -> series.add(Resources.of(node)));
    }
    samples.forEach((node, series) -> judge(phase + " " + node.name(), series, tolerance));
  }

  private void judge(String name, List<Resources> series, Tolerance tolerance) {
    int percent = tolerance.percent();
    judge(name + " live heap bytes", series, Resources::heapBytes, tolerance.heapBytes(), percent);
    judge(name + " threads", series, Resources::threads, tolerance.threads(), percent);
    judge(name + " descriptors", series, Resources::descriptors, tolerance.descriptors(), percent);
  }

  private void judge(
      String name,
      List<Resources> series,
      ToLongFunction<Resources> resource,
      long slack,
      int percent) {
    Trend trend = Trend.of(series.stream().mapToLong(resource).toArray());
    boolean flat = trend.isFlat(slack, percent);
    bench.report().add(name, "%d to %d, %s", trend.first(), trend.last(), flat ? "flat" : "GROWS");
    if (!flat) {
      growing.add(name + " " + series.stream().map(resource::applyAsLong).toList());
    }
  }
}
