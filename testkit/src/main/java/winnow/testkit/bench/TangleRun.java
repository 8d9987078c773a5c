package winnow.testkit.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;
import winnow.testkit.Parallel;
import winnow.testkit.Time;
import winnow.testkit.graph.Archive;
import winnow.testkit.graph.Tangle;
import winnow.testkit.measure.Meter;
import winnow.testkit.measure.OrphanWatch;
import winnow.testkit.measure.Phase;
import winnow.testkit.measure.Report;
import winnow.v1.StatusReply;

/** Whether the collector's work for each commit stays level while a {@link Tangle} ages. */
final class TangleRun {
  static final int USUAL_SIZE = 20_000;

  private static final int QUARTERS = 4;
  private static final Duration SURVEY_EVERY = Duration.ofMillis(250);

  private final Bench bench;
  private final Settings settings;
  private final Tangle tangle;
  private final OrphanWatch watch;
  private final Meter meter = new Meter();

  private TangleRun(Bench bench, OrphanWatch watch, long size) {
    this.bench = bench;
    this.watch = watch;
    settings = bench.settings();
    tangle = bench.site().add(new Tangle(bench.session(), bench.site(), size, bench.random()));
  }

  static void run(Bench bench) {
    bench.describe(bench.settings().size());
    run(bench, bench.settings().size(), () -> {});
  }

  /** A large subtree is detached half way, between the two quarters that are compared. */
  static void withBurst(Bench bench) {
    Archive archive = bench.loadSubtree();
    run(
        bench,
        Math.min(USUAL_SIZE, bench.settings().size()),
        () -> {
          Burst burst = Burst.detach(bench, archive, bench.session().edit()).awaitWindowEnd();
          burst.awaitReclaimed();
          burst.awaitPurged();
        });
  }

  private static void run(Bench bench, long size, Runnable halfWay) {
    // One drop can orphan most of a tangle, so the database needs other objects for a limit to
    // bind.
    bench.loadLibrary();
    bench.mayOrphan(2 * size + bench.settings().rate());
    var watch = new OrphanWatch(bench.session());
    var run = new TangleRun(bench, watch, size);
    watch.pollDuring(() -> run.changeFor(bench.settings().warmUp()));
    run.measure(halfWay);
  }

  private void measure(Runnable halfWay) {
    Report report = bench.report();
    List<Double> rows = new ArrayList<>();
    List<Phase> phases = new ArrayList<>();
    CompletableFuture<Void> beside = CompletableFuture.completedFuture(null);
    for (int quarter = 1; quarter <= QUARTERS; quarter++) {
      if (quarter == QUARTERS / 2 + 1) {
        beside = Parallel.start(halfWay);
      }
      meter.read();
      Duration length = settings.duration().dividedBy(QUARTERS);
      Phase phase = Phase.of(bench.cluster(), () -> watch.pollDuring(() -> changeFor(length)));
      double commits = meter.read().call().getTotalCount();
      phases.add(phase);
      rows.add(phase.rowsRead() / commits);
      report.add(
          "quarter " + quarter,
          "%.0f commits/s, %d live; a commit %.2f index rows, %.0f us of collectors' CPU; reclaim lag max %d ms",
          commits / phase.seconds(),
          tangle.liveObjects(),
          rows.getLast(),
          phase.counted(Phase.CPU_MS).getOrDefault("collector", 0L) * 1e3 / commits,
          phase.worst(StatusReply::getReclaimLagMs));
    }
    Parallel.join(beside);
    watch.awaitSettled(phases.getLast().end());
    Histogram delays = watch.delays(phases.getFirst().start(), phases.getLast().end());
    report.add("reclaimed after the window", delays);
    report.figure("rows_per_commit", rows.getLast());
    report.figure("rows_growth_x", rows.getLast() / rows.get(1));
    report.figure("reclaimed_p99_s", Report.p99(delays) / 1e3);
  }

  /** Each round makes the commits that have fallen due during the one before. */
  private void changeFor(Duration length) {
    long start = System.nanoTime();
    long nextSurvey = start + SURVEY_EVERY.toNanos();
    for (long made = 0; Time.since(start).compareTo(length) < 0; ) {
      long due = 1 + Time.since(start).toMillis() * settings.rate() / 1_000 - made;
      for (var receipt : tangle.change(Math.clamp(due, 0, settings.connections()))) {
        meter.committed(receipt.sent(), receipt);
        made++;
      }
      if (Time.since(nextSurvey).isPositive()) {
        nextSurvey = survey();
      }
      Time.sleep(Duration.ofMillis(1));
    }
  }

  /**
   * Gives the instant of the next one. The detached objects that stay in use keep growing in
   * number, and so does a survey's time. Commits get at least as long, or their rate would fall.
   */
  private long survey() {
    long start = System.nanoTime();
    tangle.survey().forEach(orphan -> watch.follow(orphan.id(), orphan.windowEnd()));
    long end = System.nanoTime();
    return end + Math.max(SURVEY_EVERY.toNanos(), end - start);
  }
}
