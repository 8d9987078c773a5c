package winnow.testkit.bench;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import winnow.model.Ids;
import winnow.testkit.Time;
import winnow.testkit.graph.Album;
import winnow.testkit.graph.Archive;
import winnow.testkit.graph.Edit;
import winnow.testkit.graph.Forest;
import winnow.testkit.graph.Known;
import winnow.testkit.graph.Session;
import winnow.testkit.graph.Shape;
import winnow.testkit.measure.Meter;
import winnow.testkit.measure.Phase;
import winnow.v1.StatusReply;

/** Graphs that could make a sweep wander. They run without editors, so every row read is theirs. */
final class Shapes {
  private static final int PINS = 5_000;
  private static final int WIDE_EDITS = 20;

  /** Long enough for the nodes' counters to reach the status. */
  private static final Duration REPORTS = Duration.ofSeconds(2);

  private Shapes() {}

  static void btree(Bench bench) {
    keepThenReclaim(bench, load(bench, Shape.BTREE));
  }

  static void chain(Bench bench) {
    keepThenReclaim(bench, load(bench, Shape.CHAIN));
  }

  static void scatteredChain(Bench bench) {
    keepThenReclaim(bench, loadScatteredChain(bench));
  }

  /** The time counts from the detach, so that a sweep inside the window hides none of it. */
  static void deadChain(Bench bench) {
    Archive archive = loadScatteredChain(bench);
    Forest chain = archive.subject();
    int partitions = bench.cluster().client().status().getPartitions();
    long crossing =
        LongStream.range(0, chain.foliage() - 1)
            .filter(
                link ->
                    Ids.partition(chain.id(link), partitions)
                        != Ids.partition(chain.refs(link, 1)[0], partitions))
            .count();
    Duration afterWindow = Burst.detach(bench, archive, bench.session().edit()).follow();
    Duration taken = afterWindow.plus(bench.session().window());
    bench.report().figure("links_per_s", chain.foliage() * 1e9 / taken.toNanos());
    bench.report().figure("crossing_pct", 100.0 * crossing / (chain.foliage() - 1));
  }

  /** Thousands of candidates inside one component, first live and then dead. */
  static void candidates(Bench bench) {
    Archive archive = load(bench, Shape.PARENTS);
    Known pins = keepPinned(bench, archive);
    pin(bench, archive, pins);
    Burst.detach(bench, archive, bench.session().edit().write(pins)).follow();
  }

  /** A subtree is moved in one commit, and then cut and pasted in two. */
  static void moved(Bench bench) {
    Archive archive = bench.loadSubtree();
    Session session = bench.session();
    Known elsewhere = bench.site().holder();
    long top = archive.subject().top();
    keep(
        bench,
        "moved",
        1,
        () -> session.edit().write(archive.holder()).write(elsewhere, top).commit());
    keep(
        bench,
        "cut and pasted",
        1,
        () -> {
          session.edit().write(elsewhere).commit();
          session.edit().write(archive.holder(), top).commit();
        });
  }

  /** All of a hub's referrers die but the newest. */
  static void deadHub(Bench bench) {
    Known first = bench.site().holder();
    long hub = Album.create(bench.session(), bench.site(), first, 0).id();
    Archive archive =
        bench.loadArchive(Shape.HUB, bench.settings().size(), bench.settings().graph().live(), hub);
    Known newest = bench.site().holder();
    Burst.detach(bench, archive, bench.session().edit().write(first).write(newest, hub)).follow();
  }

  /** Subtrees that refer to each other are detached in turn, and must all outlive the last. */
  static void cycles(Bench bench) {
    Archive archive = load(bench, Shape.RING);
    Forest ring = archive.subject();
    Session session = bench.session();
    List<Known> holders = bench.site().holders(4);
    for (int i = 0; i < holders.size(); i++) {
      long[] share =
          IntStream.iterate(
                  i, branch -> branch < ring.branches(), branch -> branch + holders.size())
              .mapToLong(branch -> ring.id(ring.first(branch)))
              .toArray();
      session.edit().write(holders.get(i), share).commit();
    }
    long count = bench.reclaimed() + ring.size();
    Edit.Receipt last = archive.detach(session.edit());
    // The first holder goes last, since a small ring has no branch for the others.
    for (Known holder : holders.reversed()) {
      Time.sleep(session.window().dividedBy(2));
      last = session.edit().write(holder).commit();
    }
    new Burst(bench, archive, last.tid(), session.windowEnd(last), count).follow();
  }

  /** One object refers to a whole graph, and drops its references one commit at a time. */
  static void wide(Bench bench) {
    Forest members = load(bench, Shape.TREE).subject();
    Known wide = bench.site().holder();
    var refs = LongArrayList.toList(LongStream.range(0, bench.settings().size()).map(members::id));
    bench.session().edit().write(wide, refs.toLongArray()).commit();
    var meter = new Meter();
    keep(
        bench,
        "dropped from the wide object",
        WIDE_EDITS,
        () -> {
          for (int i = 0; i < WIDE_EDITS; i++) {
            refs.removeLong(bench.random().nextInt(refs.size()));
            meter.committed(
                System.nanoTime(), bench.session().edit().write(wide, refs.toLongArray()).commit());
          }
        });
    bench.report().add("edit of the wide object", meter.read().call());
  }

  private static Archive load(Bench bench, Shape shape) {
    return bench.loadArchive(shape, bench.settings().size());
  }

  /** When it is committed, the second pass leaves parts unreachable until the whole is done. */
  private static Archive loadScatteredChain(Bench bench) {
    return bench.settings().graph().imports()
        ? load(bench, Shape.SCATTERED_CHAIN)
        : bench.whilePaused(() -> load(bench, Shape.SCATTERED_CHAIN));
  }

  private static void keepThenReclaim(Bench bench, Archive archive) {
    keepPinned(bench, archive);
    Burst.detach(bench, archive, bench.session().edit()).follow();
  }

  /** Makes candidates of random live members, by linking and unlinking them. */
  private static Known keepPinned(Bench bench, Archive archive) {
    Known pins = bench.site().holder();
    pin(bench, archive, pins);
    double rows =
        keep(
            bench,
            "live candidates",
            pins.refs().length,
            () -> bench.session().edit().write(pins).commit());
    bench.report().figure("rows_per_kept", rows);
    return pins;
  }

  private static void pin(Bench bench, Archive archive, Known pins) {
    Forest subject = archive.subject();
    long[] ids =
        bench.random().longs(PINS, 0, subject.foliage()).distinct().map(subject::id).toArray();
    bench.session().edit().write(pins, ids).commit();
  }

  /**
   * Measures what it costs to keep the candidates that these commits queue, and no earlier ones.
   * Gives the index rows read for each.
   */
  static double keep(Bench bench, String name, int candidates, Runnable commits) {
    settle(bench);
    Phase phase =
        Phase.of(
            bench.cluster(),
            () -> {
              commits.run();
              settle(bench);
            });
    bench
        .report()
        .add(
            name,
            "%d kept, %.2f index rows read each, reclaim lag max %d ms",
            candidates,
            (double) phase.rowsRead() / candidates,
            phase.worst(StatusReply::getReclaimLagMs));
    return (double) phase.rowsRead() / candidates;
  }

  private static void settle(Bench bench) {
    Time.sleep(bench.session().window().plus(REPORTS));
    bench.awaitCaughtUp();
    Time.sleep(REPORTS);
  }
}
