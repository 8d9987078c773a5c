package winnow.testkit.bench;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import winnow.testkit.Time;
import winnow.testkit.graph.Album;
import winnow.testkit.graph.Known;
import winnow.testkit.graph.LinkedChain;
import winnow.testkit.graph.Session;

/** What it costs to keep a long chain alive while one writer changes its ends. */
final class LiveChains {
  private static final int COMMITS_A_SECOND = 20;
  private static final int UNRELATED_ORPHANS = 10;

  private LiveChains() {}

  static void run(Bench bench, LinkedChain.Kind kind) {
    Settings settings = bench.settings();
    Session session = bench.session();
    int commits = (int) Math.max(1, settings.duration().toMillis() * COMMITS_A_SECOND / 1_000);
    bench.describe(settings.size());
    LinkedChain chain =
        LinkedChain.load(
            session,
            bench.site(),
            kind,
            settings.graph().layout(),
            Math.max(2, settings.size()),
            commits);
    Known shelf = bench.site().holder();
    Album unrelated = Album.create(session, bench.site(), shelf, UNRELATED_ORPHANS);
    var delay = new AtomicReference<Duration>();
    double rows =
        Shapes.keep(
            bench,
            "changes of the chain",
            commits,
            () -> {
              long start = System.nanoTime();
              for (long i = 0; i < commits; i++) {
                Time.sleepUntil(start + i * 1_000_000_000 / COMMITS_A_SECOND);
                chain.change();
              }
              delay.set(reclaim(session, shelf, unrelated));
            });
    bench.report().figure("rows_per_commit", rows);
    bench.report().figure("unrelated_reclaimed_s", Objects.requireNonNull(delay.get()));
  }

  /** How long after its window's end the album goes. */
  private static Duration reclaim(Session session, Known shelf, Album album) {
    long windowEnd = session.windowEnd(session.edit().write(shelf).commit());
    album.abandon();
    album.check();
    Session.expectWindowOver(album.id(), windowEnd);
    return Time.since(windowEnd);
  }
}
