package winnow.testkit.bench;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import winnow.testkit.Parallel;
import winnow.testkit.editorial.Editors;
import winnow.testkit.editorial.Library;
import winnow.testkit.editorial.Pace;
import winnow.testkit.graph.Archive;
import winnow.testkit.graph.Shape;
import winnow.testkit.measure.Report;

/** One unlink orphans a large subtree. */
final class Bursts {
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
    Load paused = bench.whilePaused(() -> bench.measure(editors));
    paused.reportBriefly(report, "paused");
    bench.awaitCaughtUp();
    Burst burst = Burst.detach(bench, archive, bench.session().edit());
    CompletableFuture<Void> watch = space.start(burst.windowEnd());
    burst.awaitWindowEnd();
    Load reclaiming = bench.measure(editors, burst::awaitReclaimed);
    Load purging = bench.measure(editors, burst::awaitPurged);
    reclaiming.report(report, "reclaiming");
    purging.report(report, "purging");
    report.add(
        "p99 against paused",
        "reclaiming %.2fx, purging %.2fx",
        reclaiming.p99() / paused.p99(),
        purging.p99() / paused.p99());
    bench.reportMemory("memory");
    Parallel.join(watch);
  }

  private static void alone(Bench bench, Archive archive, SpaceWatch space) {
    Burst burst = Burst.detach(bench, archive, bench.session().edit());
    CompletableFuture<Void> watch = space.start(burst.windowEnd());
    burst.follow();
    bench.reportMemory("memory");
    Parallel.join(watch);
  }
}
