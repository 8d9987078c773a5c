package winnow.testkit.bench;

import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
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

/** Commits that meet on one object, or meet the collector. */
final class Contention {
  private static final int RESCUES_A_SECOND = 1_000;
  private static final int RESCUERS = 256;

  private Contention() {}

  /** The same load without a hub, with a shared one, with a huge folder, and without again. */
  static void hub(Bench bench) {
    long hub = loadHub(bench, bench.settings().size());
    long folder = bench.loadArchive(Shape.FOLDER, bench.settings().size()).subject().top();
    Pace everyday = Pace.everyday(bench.settings().rate());
    try (Editors editors = bench.startEditors(bench.loadLibrary(), everyday)) {
      Load plain = bench.measure(editors);
      plain.report(bench.report(), "plain");
      onHub(bench, editors, "hub", hub, plain);
      onHub(bench, editors, "folder", folder, plain);
      editors.change(everyday);
      bench.measure(editors).report(bench.report(), "plain again");
    }
  }

  static long loadHub(Bench bench, long referrers) {
    long hub = bench.site().holder().id();
    bench.loadArchive(Shape.HUB, referrers, 1, hub);
    return hub;
  }

  static void onHub(Bench bench, Editors editors, String name, long hub, Load plain) {
    editors.change(new Pace(bench.settings().rate(), Mix.EVERYDAY, OptionalLong.of(hub)));
    Load load = bench.measure(editors);
    load.report(bench.report(), name);
    bench
        .report()
        .add(
            name + " against plain",
            "rate %.2fx, p99 %.2fx",
            load.rate() / plain.rate(),
            load.p99() / plain.p99());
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
    reportRelinks(bench, load.reading());
  }

  /** Re-links random members of a detached tree, until the rest of it is gone. */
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
    Burst burst = Burst.detach(bench, archive, bench.session().edit()).awaitWindowEnd();
    var meter = new Meter();
    var turns = new AtomicLong();
    CompletableFuture<Void> rest =
        Parallel.start(() -> burst.awaitSampleGone("the rest reclaimed"));
    Parallel.each(
        RESCUERS,
        RESCUERS,
        i -> {
          var random = new SplittableRandom(seeds[i]);
          do {
            long due =
                burst.windowEnd() + turns.getAndIncrement() * 1_000_000_000 / RESCUES_A_SECOND;
            Time.sleepUntil(due);
            meter.raced(
                due, relink(burst, holders.get(i), random.nextLong(archive.subject().foliage())));
          } while (!rest.isDone());
        });
    Parallel.join(rest);
    reportRelinks(bench, meter.read());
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

  private static void reportRelinks(Bench bench, Meter.Reading reading) {
    bench
        .report()
        .add("re-links, %d of them in time".formatted(reading.racesWon()), reading.races());
  }
}
