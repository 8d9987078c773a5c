package winnow.testkit.bench;

import java.time.Duration;
import java.util.Optional;
import winnow.testkit.editorial.Editors;
import winnow.testkit.editorial.Library;
import winnow.testkit.editorial.Pace;
import winnow.testkit.graph.Archive;

/** Every kind of traffic in turn, on one publishing graph. */
final class Fleet {
  /** The phases that wait for windows to end would take half an hour with the default one. */
  private static final Duration SHORT_WINDOW = Duration.ofSeconds(30);

  private Fleet() {}

  static void run(Bench bench) {
    Settings settings = bench.settings();
    Archive archive = bench.loadSubtree();
    long hub = Contention.loadHub(bench, Math.ceilDiv(settings.size() * 3, 50));
    Library library = bench.loadLibrary();
    bench.reportDisk("disk once loaded");
    bench.withWindowUpTo(SHORT_WINDOW, () -> contend(bench, library, archive, hub));
    try (Editors editors = bench.startEditors(library, Pace.everyday(settings.rate()))) {
      // Before the burst, which takes a quarter of the graph.
      WholeGraph.underLoad(bench, editors);
      bench.report().progress("phase burst");
      new BurstRun(bench, archive, Optional.of(editors)).run();
    }
  }

  private static void contend(Bench bench, Library library, Archive archive, long hub) {
    Pace everyday = Pace.everyday(bench.settings().rate());
    try (Editors editors = bench.startEditors(library, everyday)) {
      bench.report().progress("phase editorial");
      Load plain = bench.measure(editors);
      plain.report(bench.report(), "editorial");
      bench.report().progress("phase hub");
      editors.change(everyday.toggling(hub));
      Load onHub = bench.measure(editors);
      onHub.report(bench.report(), "hub");
      bench
          .report()
          .add(
              "hub against plain",
              "rate %.2fx, p99 %.2fx",
              onHub.rate() / plain.rate(),
              onHub.p99() / plain.p99());
      Questions.explain(bench, archive, hub);
      bench.report().progress("phase race");
      Contention.race(bench, editors);
    }
  }
}
