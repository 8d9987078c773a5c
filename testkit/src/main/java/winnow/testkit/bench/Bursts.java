package winnow.testkit.bench;

import java.time.Duration;
import java.util.Optional;
import winnow.client.Operator;
import winnow.testkit.Violation;
import winnow.testkit.editorial.Editors;
import winnow.testkit.editorial.Library;
import winnow.testkit.editorial.Pace;
import winnow.testkit.graph.Archive;
import winnow.testkit.graph.Session;
import winnow.testkit.graph.Shape;
import winnow.testkit.measure.Report;

/** Millions of orphans fall due at once. */
final class Bursts {
  private static final String HOLD = "a benchmark";

  private Bursts() {}

  static void burst(Bench bench) {
    Settings settings = bench.settings();
    Archive archive = bench.loadSubtree();
    if (settings.rate() == 0) {
      new BurstRun(bench, archive, Optional.empty()).run();
      return;
    }
    try (Editors editors =
        bench.startEditors(bench.loadLibrary(), Pace.everyday(settings.rate()))) {
      new BurstRun(bench, archive, Optional.of(editors)).run();
    }
  }

  /** Orphans pile up under a hold, a branch with each commit, and all fall due at its release. */
  static void hold(Bench bench) {
    Archive archive = bench.loadArchive(Shape.TREE, bench.settings().size());
    Library library = bench.loadLibrary();
    Operator operator = bench.cluster().client().operator();
    try (Editors editors = bench.startEditors(library, Pace.everyday(bench.settings().rate()))) {
      operator.addHold(HOLD, Duration.ofDays(1));
      archive.dropBranches();
      Burst burst = Burst.detach(bench, archive, bench.session().edit()).awaitWindowEnd();
      Load held = bench.measure(editors);
      held.reportBriefly(bench.report(), "held");
      if (Session.isReclaimed(bench.session().read(archive.subject().id(0)).getFirst())) {
        throw new Violation("an orphan was reclaimed under a hold");
      }
      operator.releaseHold(HOLD);
      compare(
          bench,
          editors,
          new Burst(bench, archive, burst.tid(), System.nanoTime(), burst.count()),
          held);
    }
  }

  /** Measures the load from now until the burst is purged. */
  private static void compare(Bench bench, Editors editors, Burst burst, Load calm) {
    Report report = bench.report();
    Load reclaiming = bench.measure(editors, burst::awaitReclaimed);
    Load purging = bench.measure(editors, burst::awaitPurged);
    reclaiming.report(report, "reclaiming");
    purging.report(report, "purging");
    report.add(
        "p99 against held",
        "reclaiming %.2fx, purging %.2fx",
        reclaiming.p99() / calm.p99(),
        purging.p99() / calm.p99());
    bench.reportMemory("memory");
  }
}
