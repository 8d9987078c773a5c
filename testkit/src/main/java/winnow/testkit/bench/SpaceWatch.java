package winnow.testkit.bench;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import winnow.testkit.Time;
import winnow.testkit.measure.DiskWatch;
import winnow.testkit.measure.DiskWatch.Sample;
import winnow.testkit.measure.Footprint;
import winnow.testkit.measure.Report;

/** Measures a burst's time to space, against the nodes' disk use when this watch was made. */
final class SpaceWatch implements AutoCloseable {
  private static final double SHARE = 0.9;

  /** These counters are above zero while a node has work that it put off. */
  private static final List<String> PUT_OFF =
      List.of("store_tables_to_shrink", "index_parked_releases");

  /** A store takes up to 10 s to decide on a compaction. */
  private static final Duration QUIET = Duration.ofSeconds(12);

  private static final Duration POLL = Duration.ofMillis(500);

  private final Bench bench;
  private final long deadBytes;
  private final DiskWatch disk;
  private final Sample before;

  /** The bodies that will die are {@code bytes} long, in one copy. */
  SpaceWatch(Bench bench, long bytes) {
    this.bench = bench;
    deadBytes = bytes * bench.copies();
    disk = new DiskWatch(bench.cluster());
    before = disk.samples().getFirst();
  }

  /** The dead bodies' bytes in all copies. */
  long deadBytes() {
    return deadBytes;
  }

  /** How each role's disk use has changed since this watch was made, in words. */
  String changeByRole() {
    Map<String, Long> changes = new TreeMap<>(disk.samples().getLast().byRole());
    changes.replaceAll((role, bytes) -> bytes - before.of(role));
    return Footprint.inMegabytes(changes);
  }

  /**
   * Waits until the space is back and no work is left, or the run's patience is over, and reports.
   * The stores must meet the goal by themselves too, so that a ledger's log that happens to be cut
   * does not count.
   */
  void awaitAndReport(long windowEnd) {
    Report report = bench.report();
    long goal = (long) (SHARE * deadBytes);
    Predicate<Sample> onStores = sample -> sample.stores() <= before.stores() - goal;
    Predicate<Sample> everywhere = onStores.and(sample -> sample.all() <= before.all() - goal);
    long deadline = windowEnd + bench.settings().patience().toNanos();
    Optional<Sample> back = disk.await(windowEnd, everywhere, deadline);
    report.figure("all_done_s", awaitNoWorkLeft(windowEnd));
    Optional<Sample> settled =
        disk.await(
            System.nanoTime(), everywhere, Math.max(deadline, System.nanoTime() + QUIET.toNanos()));

    List<Sample> samples = disk.samples();
    Sample atEnd =
        samples.reversed().stream()
            .filter(sample -> sample.instant() - windowEnd < 0)
            .findFirst()
            .orElse(before);
    Sample last = settled.orElse(samples.getLast());
    report.add(
        "disk, all nodes (stores)",
        "%s before the detach, %s at the window's end, %s now; the dead bodies took %.0f MB",
        inWords(before),
        inWords(atEnd),
        inWords(last),
        deadBytes / 1e6);
    report.figure("space_s", delay(back, windowEnd));
    report.figure(
        "space_stays_s",
        delay(
            settled.flatMap(
                end ->
                    samples.reversed().stream()
                        .dropWhile(sample -> sample.instant() - end.instant() > 0)
                        .takeWhile(everywhere)
                        .reduce((_, older) -> older)),
            windowEnd));
    report.figure("stores_space_s", delay(disk.first(windowEnd, onStores), windowEnd));
    report.figure(
        "stores_fall_s",
        delay(
            disk.first(windowEnd, sample -> sample.stores() <= atEnd.stores() - goal), windowEnd));
    report.figure("back_pct", 100.0 * (before.all() - last.all()) / deadBytes);
    report.figure("dead_mb", deadBytes / 1e6);
    report.figure("before_mb", before.all() / 1e6);
    report.figure("peak_mb", disk.peak() / 1e6);
    long fullest =
        samples.stream()
            .filter(sample -> sample.instant() - back.orElse(last).instant() >= 0)
            .mapToLong(Sample::all)
            .max()
            .orElseThrow();
    report.figure("least_back_pct", 100.0 * (before.all() - fullest) / deadBytes);
    for (String role : List.of("store", "collector", "ledger")) {
      report.figure(role + "_rise_mb", largestRise(samples, atEnd, role) / 1e6);
    }
    long waiting = bench.cluster().client().status().getBytesWaiting();
    report.figure("kept_mb", waiting / 1e6);
    report.figure("kept_pct", 100.0 * waiting / deadBytes);
  }

  /** The most that a role's disk use rose above an earlier low, from this sample on. */
  private static long largestRise(List<Sample> samples, Sample from, String role) {
    long least = from.of(role);
    long rise = 0;
    for (Sample sample : samples.subList(samples.indexOf(from), samples.size())) {
      least = Math.min(least, sample.of(role));
      rise = Math.max(rise, sample.of(role) - least);
    }
    return rise;
  }

  /** Returns when the last work was seen, or nothing if some outlasts the promised time. */
  private Optional<Duration> awaitNoWorkLeft(long windowEnd) {
    Duration quiet = Comparators.min(QUIET, bench.settings().duration().multipliedBy(3));
    long lastBusy = System.nanoTime();
    while (Time.since(lastBusy).compareTo(quiet) < 0) {
      Time.sleep(POLL);
      if (PUT_OFF.stream().anyMatch(counter -> bench.total(counter) > 0)) {
        if (Time.since(windowEnd).compareTo(Time.PROMISE) > 0) {
          return Optional.empty();
        }
        lastBusy = System.nanoTime();
      }
    }
    return Optional.of(Duration.ofNanos(lastBusy - windowEnd));
  }

  @Override
  public void close() {
    disk.close();
  }

  private static Optional<Duration> delay(Optional<Sample> sample, long windowEnd) {
    return sample.map(met -> Duration.ofNanos(met.instant() - windowEnd));
  }

  private static String inWords(Sample sample) {
    return "%d (%d) MB".formatted(sample.all() / 1_000_000, sample.stores() / 1_000_000);
  }
}
