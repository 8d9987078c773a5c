package winnow.testkit.bench;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import winnow.client.Subscription;
import winnow.client.WinnowClient;
import winnow.testkit.Parallel;
import winnow.testkit.Violation;
import winnow.testkit.editorial.Editors;
import winnow.testkit.editorial.Pace;
import winnow.testkit.measure.Report;
import winnow.v1.ChangesReply;
import winnow.v1.StatusReply;

/** The editorial load, by turns without and with {@code --size} subscribers to the change feed. */
final class Subscribers {
  private static final int ROUNDS = 3;

  private Subscribers() {}

  static void run(Bench bench) {
    Report report = bench.report();
    var alone = new Histogram(3);
    var followed = new Histogram(3);
    try (Editors editors =
            bench.startEditors(bench.loadLibrary(), Pace.everyday(bench.settings().rate()));
        WinnowClient client = bench.cluster().connect((int) bench.settings().size())) {
      // The first turn opens the connections, and lets the gateways compile the feed's code.
      measureFollowed(bench, editors, client);
      for (int round = 0; round < ROUNDS; round++) {
        alone.add(report(bench.measure(editors), "alone", report));
        followed.add(report(measureFollowed(bench, editors, client), "followed", report));
      }
    }
    report.figure("p99_ms", Report.p99(alone));
    report.figure("p99_followed_x", Report.p99(followed) / Report.p99(alone));
  }

  private static Histogram report(Load load, String name, Report report) {
    load.reportBriefly(report, name);
    load.reportCpu(report, name);
    double pages = load.phase().total("change_pages") / load.phase().seconds();
    report.add(name + " requests to the ledger for the feed", "%.0f a second", pages);
    return load.reading().latency();
  }

  private static Load measureFollowed(Bench bench, Editors editors, WinnowClient client) {
    StatusReply start = client.status();
    var ending = new CompletableFuture<Boolean>();
    CompletableFuture<StatusReply> end = ending.thenApply(_ -> client.status());
    List<CompletableFuture<Void>> subscribers =
        Stream.generate(() -> Parallel.start(() -> follow(client, start, ending, end)))
            .limit(bench.settings().size())
            .toList();
    Load load = bench.measure(editors);
    ending.complete(true);
    subscribers.forEach(Parallel::join);
    return load;
  }

  /** Counts the commits between two statuses, which must be as many as the ledger counted. */
  private static void follow(
      WinnowClient client,
      StatusReply start,
      CompletableFuture<?> ending,
      CompletableFuture<StatusReply> end) {
    long commits = 0;
    long last = start.getTid();
    try (Subscription subscription = client.subscribe(last)) {
      while (!end.isDone() || last < end.join().getTid()) {
        ChangesReply reply = subscription.next();
        long through = ending.isDone() ? end.join().getTid() : Long.MAX_VALUE;
        for (ChangesReply.Commit commit : reply.getCommitsList()) {
          if (commit.getTid() <= last) {
            throw new Violation("the feed went back to " + commit.getTid());
          }
          last = commit.getTid();
          commits += last <= through ? 1 : 0;
        }
      }
    }
    long expected = end.join().getCommits() - start.getCommits();
    if (commits != expected) {
      throw new Violation("a subscriber saw " + commits + " of " + expected + " commits");
    }
  }
}
