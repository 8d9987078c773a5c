package winnow.testkit.bench;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;
import winnow.testkit.Parallel;
import winnow.testkit.Time;
import winnow.testkit.editorial.Editors;
import winnow.testkit.graph.Archive;
import winnow.testkit.measure.Phase;
import winnow.testkit.measure.Report;

/** Detaches an archive's subject, and measures all that follows until its space is back. */
final class BurstRun {

  private final Bench bench;
  private final Report report;
  private final Archive archive;
  private final Optional<Editors> editors;

  /**
   * The editors' commit latency in each stage. Only the thread that follows the burst writes it.
   */
  private final Map<String, Histogram> latencies = new LinkedHashMap<>();

  BurstRun(Bench bench, Archive archive, Optional<Editors> editors) {
    this.bench = bench;
    this.report = bench.report();
    this.archive = archive;
    this.editors = editors;
  }

  void run() {
    long bytes = archive.subjectBytes();
    Optional<Load> pausedBefore = editors.map(load -> paused(load, "paused, before"));
    levelOff();
    Phase before = calm("before the detach");
    try (var space = new SpaceWatch(bench, bytes)) {
      editors.ifPresent(load -> load.meter().read());
      Burst burst = Burst.detach(bench, archive, bench.session().edit());
      try (var _ = new Timeline(report, space, editors.map(Editors::meter), burst.windowEnd());
          var _ = new Milestones(bench, burst)) {
        CompletableFuture<Void> reclaimed = Parallel.start(() -> awaitReclaimed(burst));
        CompletableFuture<Void> freed =
            reclaimed.thenRunAsync(() -> awaitFreed(burst, space), Thread::startVirtualThread);
        CompletableFuture<Void> allBack =
            new Kills(bench, archive.subject().top())
                .during(freed, burst.windowEnd() + bench.settings().patience().toNanos());
        Phase window = Phase.of(bench.cluster(), () -> Time.sleepUntil(burst.windowEnd()));
        Phase reclaiming = Phase.of(bench.cluster(), () -> Parallel.join(reclaimed));
        Phase freeing = Phase.of(bench.cluster(), () -> Parallel.join(freed));
        Parallel.join(allBack);
        bench.reportMemory("memory");
        new BurstCosts(
                new Baseline(List.of(before, calm("afterwards"))), window, reclaiming, freeing)
            .report(report, archive.subject().size(), space.deadBytes());
        if (editors.isPresent()) {
          reportOrdinaryOrphans(editors.get(), reclaiming, freeing);
          Load pausedAfter = paused(editors.get(), "paused, afterwards");
          reportLatency(Math.min(pausedBefore.orElseThrow().p99(), pausedAfter.p99()));
        }
      }
    }
    editors.ifPresent(load -> new Outages(bench, load).follow());
  }

  private Load paused(Editors load, String name) {
    Load paused = bench.whilePaused(() -> bench.measure(load));
    paused.reportBriefly(report, name);
    return paused;
  }

  /** Disk use rises until the editors' first garbage has left the window and been freed. */
  private void levelOff() {
    Settings settings = bench.settings();
    bench.awaitCaughtUp();
    report.progress("waiting for disk use to level off");
    Duration level = bench.session().window().plus(settings.warmUp()).minus(settings.duration());
    editors.ifPresent(load -> load.runFor(level.minus(load.age())));
  }

  /** Measures what the nodes do without a burst. */
  private Phase calm(String name) {
    if (editors.isEmpty()) {
      return Phase.of(bench.cluster(), () -> Time.sleep(bench.settings().duration()));
    }
    Load load = bench.measure(editors.get());
    load.reportBriefly(report, name);
    load.reportCpu(report, name);
    return load.phase();
  }

  private void awaitReclaimed(Burst detached) {
    Burst burst = detached.awaitWindowEnd();
    endStage("window");
    burst.awaitReclaimed();
    endStage("reclaiming");
  }

  private void awaitFreed(Burst burst, SpaceWatch space) {
    burst.awaitPurged();
    endStage("purging");
    bench.awaitCaughtUp();
    report.figure("settled_s", Time.since(burst.windowEnd()));
    space.awaitAndReport(burst.windowEnd());
    endStage("later");
  }

  private void endStage(String name) {
    editors.ifPresent(load -> latencies.put(name, load.meter().read().latency()));
  }

  private void reportOrdinaryOrphans(Editors load, Phase reclaiming, Phase freeing) {
    Histogram delays = load.reclaimDelays(reclaiming);
    delays.add(load.reclaimDelays(freeing));
    report.add("other orphans meanwhile, reclaimed after the window", delays);
    report.figure("others_p99_s", Report.p99(delays) / 1e3);
  }

  private void reportLatency(double pausedP99) {
    latencies.forEach((stage, latency) -> report.add("commits, " + stage, latency));
    report.figure("p99_paused_ms", pausedP99);
    report.figure("p99_window_x", Report.p99(latency("window")) / pausedP99);
    report.figure("p99_after_x", Report.p99(latency("reclaiming", "purging")) / pausedP99);
    report.figure("p99_later_x", Report.p99(latency("later")) / pausedP99);
    Histogram whole = latency("window", "reclaiming", "purging");
    report.figure("p99_whole_x", Report.p99(whole) / pausedP99);
    report.figure("commit_max_ms", whole.getMaxValue() / 1e3);
  }

  private Histogram latency(String... stages) {
    var sum = new Histogram(3);
    for (String stage : stages) {
      sum.add(latencies.get(stage));
    }
    return sum;
  }
}
