package winnow.testkit.bench;

import java.util.stream.LongStream;
import winnow.client.WinnowClient;
import winnow.testkit.Time;
import winnow.testkit.Violation;
import winnow.testkit.graph.Archive;
import winnow.testkit.graph.Forest;
import winnow.v1.ExplainReply.Fate;

/** Times what an operator asks of a large graph. */
final class Questions {
  private static final int MEMBERS = 20;

  private Questions() {}

  /** Explains random members of the archive's subject and the hub, which are all live. */
  static void explain(Bench bench, Archive archive, long hub) {
    Forest subject = archive.subject();
    long[] ids =
        LongStream.concat(
                bench.random().longs(MEMBERS, 0, subject.foliage()).map(subject::id),
                LongStream.of(hub))
            .toArray();
    WinnowClient client = bench.cluster().client();
    long slowest = 0;
    int undecided = 0;
    for (long id : ids) {
      long start = System.nanoTime();
      Fate fate = client.explain(id).getFate();
      slowest = Math.max(slowest, Time.since(start).toMillis());
      if (fate == Fate.UNDECIDED) {
        undecided++;
      } else if (fate != Fate.REACHABLE) {
        throw new Violation("live object %d is explained as %s".formatted(id, fate));
      }
    }
    long start = System.nanoTime();
    client.status();
    bench
        .report()
        .add(
            "explain",
            "slowest of %d %d ms, %d undecided; status %d ms",
            ids.length,
            slowest,
            undecided,
            Time.since(start).toMillis());
  }
}
