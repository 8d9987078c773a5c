package winnow.testkit.bench;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import winnow.client.Operator;
import winnow.testkit.Parallel;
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
    Archive archive =
        bench.loadArchive(settings.parents() ? Shape.PARENTS : Shape.TREE, settings.size());
    Optional<Library> library =
        settings.rate() > 0 ? Optional.of(bench.loadLibrary()) : Optional.empty();
    bench.reportDisk("disk once loaded");
    var space = new SpaceWatch(bench, archive);
    if (library.isEmpty()) {
      alone(bench, archive, space);
      return;
    }
    try (Editors editors = bench.startEditors(library.get(), Pace.everyday(settings.rate()))) {
      underLoad(bench, archive, editors, space);
    }
  }

  /** Compares the load during the burst with the same load while reclaiming is paused. */
  static void underLoad(Bench bench, Archive archive, Editors editors, SpaceWatch space) {
    Report report = bench.report();
    bench.measure(editors).reportBriefly(report, "before");
    Load paused = bench.whilePaused(() -> bench.measure(editors));
    paused.reportBriefly(report, "paused");
    bench.awaitCaughtUp();
    Burst burst = Burst.detach(bench, archive, bench.session().edit());
    CompletableFuture<Void> watch = space.start(burst.windowEnd());
    compare(bench, editors, burst.awaitWindowEnd(), paused, "paused");
    Parallel.join(watch);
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
          new Burst(bench, archive, System.nanoTime(), burst.count()),
          held,
          "held");
    }
  }

  /** Measures the load from now until the burst is purged. */
  private static void compare(Bench bench, Editors editors, Burst burst, Load calm, String name) {
    Report report = bench.report();
    Load reclaiming = bench.measure(editors, burst::awaitReclaimed);
    Load purging = bench.measure(editors, burst::awaitPurged);
    reclaiming.report(report, "reclaiming");
    purging.report(report, "purging");
    report.add(
        "p99 against " + name,
        "reclaiming %.2fx, purging %.2fx",
        reclaiming.p99() / calm.p99(),
        purging.p99() / calm.p99());
    bench.reportMemory("memory");
  }

  private static void alone(Bench bench, Archive archive, SpaceWatch space) {
    Burst burst = Burst.detach(bench, archive, bench.session().edit());
    CompletableFuture<Void> watch = space.start(burst.windowEnd());
    burst.follow();
    bench.reportMemory("memory");
    Parallel.join(watch);
  }
}
