package winnow.testkit.bench;

import java.util.List;
import org.HdrHistogram.Histogram;
import winnow.testkit.Parallel;
import winnow.testkit.Time;
import winnow.testkit.graph.Album;
import winnow.testkit.graph.Archive;
import winnow.testkit.graph.Forest;
import winnow.testkit.graph.Known;
import winnow.testkit.graph.Session;
import winnow.testkit.measure.OrphanWatch;
import winnow.testkit.measure.Report;

/**
 * Documents that link into a large subtree are deleted for nearly a window, and then the subtree is
 * detached. So each of them falls due while the subtree is pending.
 */
final class LinkedBurst {
  private static final int DELETIONS_A_SECOND = 40;
  private static final int PERCENT_OF_WINDOW = 90;
  private static final int PARTS = 4;
  private static final int AT_ONCE = 16;

  private LinkedBurst() {}

  static void run(Bench bench) {
    Archive archive = bench.loadSubtree();
    Session session = bench.session();
    long deletingMs = session.window().toMillis() * PERCENT_OF_WINDOW / 100;
    List<Known> folders =
        bench.site().holders((int) Math.ceilDiv(deletingMs * DELETIONS_A_SECOND, 1_000));
    List<Album> documents =
        folders.stream().map(folder -> Album.create(session, bench.site(), folder, PARTS)).toList();
    Forest subtree = archive.subject();
    long[] targets =
        bench.random().longs(folders.size(), 0, subtree.foliage()).map(subtree::id).toArray();
    Parallel.each(
        targets.length,
        AT_ONCE,
        i -> session.edit().link(documents.get(i).items().getFirst(), targets[i]).commit());

    var watch = new OrphanWatch(session);
    long start = System.nanoTime();
    watch.pollDuring(
        () -> {
          for (int i = 0; i < folders.size(); i++) {
            Time.sleepUntil(start + i * 1_000_000_000L / DELETIONS_A_SECOND);
            long end = session.windowEnd(session.edit().write(folders.get(i)).commit());
            documents.get(i).abandon();
            watch.follow(documents.get(i).id(), end);
          }
        });
    Burst burst = Burst.detach(bench, archive, session.edit());
    watch.awaitSettled(burst.windowEnd());
    Histogram delays = watch.delays(start, burst.windowEnd());
    bench.report().add("documents reclaimed after the window", delays);
    bench.report().figure("others_p99_s", Report.p99(delays) / 1e3);
    burst.follow();
  }
}
