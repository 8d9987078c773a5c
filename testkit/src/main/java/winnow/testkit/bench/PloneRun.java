package winnow.testkit.bench;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import winnow.testkit.Time;
import winnow.testkit.graph.Edit;
import winnow.testkit.measure.DiskWatch;
import winnow.testkit.measure.DiskWatch.Sample;
import winnow.testkit.measure.Meter;
import winnow.testkit.measure.Phase;
import winnow.testkit.measure.Report;
import winnow.testkit.plone.Portal;

/** One writer commits a {@link Portal}'s transactions back to back, and then deletes a section. */
final class PloneRun {
  private final Bench bench;
  private final Report report;
  private final Portal portal;
  private final Meter meter = new Meter();

  private PloneRun(Bench bench) {
    this.bench = bench;
    report = bench.report();
    portal = Portal.create(bench.session(), bench.site(), bench.settings().size(), bench.random());
  }

  static void run(Bench bench) {
    new PloneRun(bench).run();
  }

  private void run() {
    report.figure("size", bench.settings().size());
    try (var disk = new DiskWatch(bench.cluster())) {
      var windowEnd = new AtomicLong();
      Phase phase =
          Phase.of(
              bench.cluster(),
              () -> {
                windowEnd.set(bench.session().windowEnd(commitAll()));
                awaitFreed(windowEnd.get());
              });
      reportSpace(disk, windowEnd.get());
      report.figure(
          "moved_per_freed",
          (double) phase.total("store_rewritten_bytes") / phase.total("store_returned_bytes"));
      report.figure("cpu_s", phase.total(Phase.CPU_MS) / 1e3);
    }
  }

  /** Gives the last commit. */
  private Edit.Receipt commitAll() {
    long start = System.nanoTime();
    for (long i = 0; i < bench.settings().size(); i++) {
      Edit.Receipt receipt = portal.work();
      meter.committed(receipt.sent(), receipt);
    }
    Meter.Reading everyday = meter.read();
    long commits = everyday.call().getTotalCount();
    report.add("commits", everyday.call());
    report.add(
        "a commit",
        "%.0f writes, %.0f KB",
        (double) everyday.writes() / commits,
        everyday.bytes() / 1e3 / commits);
    report.figure("commits_per_s", commits * 1e9 / Time.since(start).toNanos());
    report.figure("p99_ms", Report.p99(everyday.call()));
    bench.mayOrphan(portal.census().live() / 4);
    long deadBefore = portal.census().dead();
    Edit.Receipt last = portal.deleteSection();
    report.add(
        "section deleted",
        "%d writes, %.1f MB, %d objects die",
        last.writes(),
        last.bytes() / 1e6,
        portal.census().dead() - deadBefore);
    return last;
  }

  /** Returns once nothing is left to purge, and disk use has had the run's duration to settle. */
  private void awaitFreed(long windowEnd) {
    long dead = portal.census().dead();
    Time.sleepUntil(windowEnd);
    Time.await(
        Time.PROMISE,
        () -> "the orphans are not all reclaimed",
        () -> bench.site().reclaimed() >= dead);
    report.figure("reclaimed_s", Time.since(windowEnd));
    bench.awaitPurged(windowEnd);
    Time.sleep(bench.settings().duration());
  }

  /**
   * Most garbage is freed while the writer is still at work, so the time is of what comes back
   * after the last commit. What never comes back shows in {@code kept_x}.
   */
  private void reportSpace(DiskWatch disk, long windowEnd) {
    long lastCommit = windowEnd - bench.session().window().toNanos();
    List<Sample> since =
        disk.samples().stream().filter(sample -> sample.instant() - lastCommit >= 0).toList();
    long settled = since.stream().mapToLong(Sample::stores).min().orElseThrow();
    long goal = settled + (since.getFirst().stores() - settled) / 10;
    report.figure(
        "space_s",
        disk.first(windowEnd, sample -> sample.stores() <= goal)
            .map(sample -> Duration.ofNanos(sample.instant() - windowEnd)));
    report.figure("kept_x", (double) settled / (portal.census().liveBytes() * bench.copies()));
    report.figure("peak_mb", disk.peak() / 1e6);
  }
}
