package winnow.testkit.bench;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import winnow.testkit.Parallel;
import winnow.testkit.Time;
import winnow.testkit.editorial.Editors;
import winnow.testkit.editorial.Mix;
import winnow.testkit.editorial.Pace;
import winnow.testkit.graph.Archive;
import winnow.testkit.graph.Edit;
import winnow.testkit.graph.Known;
import winnow.testkit.graph.Session;
import winnow.testkit.graph.Shape;
import winnow.testkit.measure.Meter;
import winnow.testkit.measure.Phase;
import winnow.testkit.measure.Report;

/** Commits that meet on one object, or meet the collector. */
final class Contention {
  private static final int RESCUES_A_SECOND = 1_000;
  private static final int RESCUERS = 256;

  private Contention() {}

  /**
   * The load without a hub, with a shared one and with a huge folder; and without, as a control.
   */
  static void hub(Bench bench) {
    long hub = loadHub(bench, bench.settings().size());
    long folder = bench.loadArchive(Shape.FOLDER, bench.settings().size()).subject().top();
    Pace everyday = Pace.everyday(bench.settings().rate());
    try (Editors editors = bench.startEditors(bench.loadLibrary(), everyday)) {
      new Alternation(bench)
          .with("plain", everyday)
          .with("hub", everyday.toggling(hub))
          .with("folder", everyday.toggling(folder))
          .with("plain again", everyday)
          .run(editors);
    }
  }

  static long loadHub(Bench bench, long referrers) {
    long hub = bench.site().holder().id();
    bench.loadArchive(Shape.HUB, referrers, 0, hub);
    return hub;
  }

  static void race(Bench bench) {
    try (Editors editors =
        bench.startEditors(bench.loadLibrary(), Pace.everyday(bench.settings().rate()))) {
      race(bench, editors);
    }
  }

  /** A quarter of the commits re-link orphans at the end of their windows. */
  static void race(Bench bench, Editors editors) {
    editors.change(new Pace(bench.settings().rate(), Mix.RACING, OptionalLong.empty()));
    editors.runFor(bench.session().window());
    Load load = bench.measure(editors);
    load.report(bench.report(), "race");
    reportRelinks(bench, load.reading(), load.phase());
  }

  /**
   * Re-links random members of a detached tree, from inside its window until the rest of it is
   * gone.
   */
  static void rescue(Bench bench) {
    Archive archive = bench.loadArchive(Shape.TREE, bench.settings().size());
    if (bench.settings().rate() == 0) {
      rescue(bench, archive);
      return;
    }
    try (Editors editors =
        bench.startEditors(bench.loadLibrary(), Pace.everyday(bench.settings().rate()))) {
      bench
          .measure(editors, () -> rescue(bench, archive))
          .reportBriefly(bench.report(), "editors meanwhile");
    }
  }

  private static void rescue(Bench bench, Archive archive) {
    List<Known> holders = bench.site().holders(RESCUERS);
    long[] seeds = bench.random().longs(RESCUERS).toArray();
    Burst burst = Burst.detach(bench, archive, bench.session().edit());
    Duration window = bench.session().window();
    Duration after = bench.settings().trouble().relinkAfter().orElse(window.dividedBy(2));
    long start = burst.windowEnd() - window.minus(after).toNanos();
    var meter = new Meter();
    var turns = new AtomicLong();
    CompletableFuture<Void> rest =
        Parallel.start(() -> burst.awaitWindowEnd().awaitSampleGone("the rest reclaimed"));
    IntConsumer rescuer =
        i -> {
          var random = new SplittableRandom(seeds[i]);
          do {
            long due = start + turns.getAndIncrement() * 1_000_000_000 / RESCUES_A_SECOND;
            Time.sleepUntil(due);
            meter.raced(
                due, relink(burst, holders.get(i), random.nextLong(archive.subject().foliage())));
          } while (!rest.isDone());
        };
    Phase phase =
        Phase.of(
            bench.cluster(),
            () -> {
              Parallel.each(RESCUERS, RESCUERS, rescuer);
              // The count of the last seal's waits takes a heartbeat to arrive.
              Time.sleep(Duration.ofSeconds(1));
            });
    Parallel.join(rest);
    reportRelinks(bench, meter.read(), phase);
  }

  private static boolean relink(Burst burst, Known holder, long number) {
    long id = burst.archive().subject().id(number);
    Edit link = burst.bench().session().edit().link(holder, id);
    boolean won = Session.relink(link, id, burst.windowEnd()).isPresent();
    if (won) {
      burst.archive().rescue(number);
    }
    return won;
  }

  private static void reportRelinks(Bench bench, Meter.Reading reading, Phase phase) {
    bench
        .report()
        .add("re-links, %d of them in time".formatted(reading.racesWon()), reading.races());
    bench.report().figure("relinks_won", reading.racesWon());
    bench.report().figure("relink_p99_ms", Report.p99(reading.races()));
    ToLongFunction<String> counted = name -> phase.counted(name).getOrDefault("ledger", 0L);
    long waits = counted.applyAsLong("seal_waits");
    bench.report().figure("seal_waits_over_100_ms", counted.applyAsLong("seal_waits_over_100_ms"));
    bench
        .report()
        .add(
            "waits at a seal",
            "%d, mean %.1f ms; over 25, 50, 100, 250 ms: %s",
            waits,
            (double) counted.applyAsLong("seal_wait_ms") / Math.max(1, waits),
            Stream.of(25, 50, 100, 250)
                .map(bound -> counted.applyAsLong("seal_waits_over_" + bound + "_ms"))
                .toList());
  }
}
