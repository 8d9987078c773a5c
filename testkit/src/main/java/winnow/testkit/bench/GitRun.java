package winnow.testkit.bench;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import winnow.testkit.Time;
import winnow.testkit.graph.GitHistory;
import winnow.testkit.graph.GitObjects;
import winnow.testkit.measure.Phase;

/** Drops all but the older half of a real repository's history, and then that too. */
final class GitRun {
  private GitRun() {}

  static void run(Bench bench) {
    GitObjects objects = GitObjects.read(bench.settings().graph().repository());
    GitHistory history = bench.importHistory(objects);
    bench.report().figure("size", history.census().live());
    bench.mayOrphan(history.census().live());
    drop(bench, history, "newer", objects.middle());
    drop(bench, history, "older");
  }

  /** The time counts from the detach, so that a sweep inside the window hides none of it. */
  private static void drop(Bench bench, GitHistory history, String half, long... kept) {
    long before = history.census().dead();
    var taken = new AtomicLong();
    bench.report().progress("detaching the " + half + " half");
    Phase phase =
        Phase.of(
            bench.cluster(),
            () -> {
              long detached = history.keepOnly(kept).acknowledged();
              long dead = history.census().dead();
              Time.await(
                  bench.session().window().plus(bench.settings().patience()),
                  () -> "%d of %d orphans are reclaimed".formatted(bench.site().reclaimed(), dead),
                  () -> bench.site().reclaimed() >= dead);
              taken.set(Time.since(detached).toNanos());
              bench.awaitCaughtUp();
            });
    long objects = history.census().dead() - before;
    bench.report().add("the " + half + " half", "%s", phase.rowsReadFor(objects));
    bench.report().figure(half + "_objects", objects);
    bench.report().figure(half + "_s", Duration.ofNanos(taken.get()));
    bench.report().figure(half + "_rows_per_dead", (double) phase.rowsRead() / objects);
  }
}
