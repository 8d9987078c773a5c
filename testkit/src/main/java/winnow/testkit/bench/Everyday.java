package winnow.testkit.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import winnow.testkit.Parallel;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.testkit.editorial.Editors;
import winnow.testkit.editorial.Library;
import winnow.testkit.editorial.Pace;
import winnow.testkit.graph.Shape;
import winnow.testkit.measure.Cohort;
import winnow.testkit.measure.Footprint;
import winnow.v1.StatusReply;

/** The editorial load by itself. */
final class Everyday {
  private static final int DISK_SAMPLES = 8;
  private static final int RATE_STEP = 10_000;

  private Everyday() {}

  /** Holds one rate, and follows ordinary orphans until their space is back. */
  static void editorial(Bench bench) {
    Library library = bench.loadLibrary();
    bench.reportDisk("disk once loaded");
    // The proofs are too few to show in the disk use of a cluster elsewhere.
    Optional<Cohort> proofs =
        Optional.of(bench.cluster())
            .filter(TestCluster::isLocal)
            .map(here -> Cohort.on(here, library.mark()));
    try (Editors editors = bench.startEditors(library, Pace.everyday(bench.settings().rate()))) {
      long windowEnd = bench.session().windowEnd(library.detachProofs());
      Optional<CompletableFuture<Void>> watch =
          proofs.map(cohort -> Parallel.start(() -> awaitSpace(bench, cohort, windowEnd)));
      var disk = new ArrayList<Long>();
      Load load = bench.measure(editors, () -> sampleDisk(bench, editors, disk));
      load.report(bench.report(), "editorial");
      load.reportMix(bench.report());
      load.summarise(bench.report());
      bench.report().add("disk over the run", "%s MB", disk);
      bench.reportMemory("memory");
      watch.ifPresent(Parallel::join);
    }
  }

  /** Raises the rate, from the given one, until the cluster no longer holds it. */
  static void throughput(Bench bench) {
    int rate = bench.settings().rate();
    try (Editors editors = bench.startEditors(bench.loadLibrary(), Pace.everyday(rate))) {
      while (true) {
        Load load = bench.measure(editors);
        load.report(bench.report(), "at " + rate);
        if (load.rate() < 0.98 * rate) {
          return;
        }
        load.summarise(bench.report());
        rate = (rate / RATE_STEP + 1) * RATE_STEP;
        editors.change(Pace.everyday(rate));
        bench.warmUp(editors);
      }
    }
  }

  /** The same load before and after the graph grows to the given size. */
  static void growth(Bench bench) {
    Library library = bench.loadLibrary();
    long objects = library.census().live();
    Load small = atSize(bench, library, "small", objects);
    objects +=
        bench
            .loadArchive(Shape.PARENTS, (bench.settings().size() - objects) / 2, 1, 0)
            .region()
            .size();
    Load large = atSize(bench, library, "large", objects);
    bench
        .report()
        .add(
            "large against small",
            "analysis lag %.2fx, index rows read a commit %.2fx",
            large.phase().mean(StatusReply::getAnalysisLagMs)
                / small.phase().mean(StatusReply::getAnalysisLagMs),
            large.rowsReadACommit() / small.rowsReadACommit());
  }

  private static Load atSize(Bench bench, Library library, String name, long objects) {
    try (Editors editors = bench.startEditors(library, Pace.everyday(bench.settings().rate()))) {
      Load load = bench.measure(editors);
      load.report(bench.report(), name);
      bench.reportMemory(name + " memory");
      Long index = Footprint.disk(bench.cluster()).get("collector");
      if (index != null) {
        bench
            .report()
            .add(name + " index", "%.1f bytes a live object a copy", index / 3.0 / objects);
      }
      return load;
    }
  }

  private static void awaitSpace(Bench bench, Cohort cohort, long windowEnd) {
    Time.sleepUntil(windowEnd);
    Optional<Duration> back =
        cohort.awaitReturn(windowEnd + bench.settings().patience().toNanos()).stream()
            .mapToObj(instant -> Duration.ofNanos(instant - windowEnd))
            .findFirst();
    bench.report().figure("space_s", back);
    if (back.isEmpty()) {
      bench.report().figure("back_pct", 100 * cohort.searchAndCount());
    }
  }

  private static void sampleDisk(Bench bench, Editors editors, List<Long> megabytes) {
    for (int i = 0; i < DISK_SAMPLES; i++) {
      editors.runFor(bench.settings().duration().dividedBy(DISK_SAMPLES));
      megabytes.add(
          Footprint.disk(bench.cluster()).values().stream().reduce(0L, Long::sum) / 1_000_000);
    }
  }
}
