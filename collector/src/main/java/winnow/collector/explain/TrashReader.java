package winnow.collector.explain;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import winnow.collector.explain.Questions.Share;
import winnow.collector.judge.Judge;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.Viewpoint;
import winnow.model.log.JudgeRecord.Size;
import winnow.model.message.ExplainCalls.Cursor;
import winnow.model.message.Request;
import winnow.replica.Replica;
import winnow.runtime.Promise;

/**
 * Puts the partitions' shares of the marks together, in a fiber. Each has applied the verdicts that
 * this copy had when the reader was made.
 */
final class TrashReader {
  private final IndexClient copies;
  private final int partitions;
  private final Viewpoint view;
  private final Questions.AsOf asOf;

  TrashReader(Replica replica, IndexClient copies, long judged, Optional<Judge.Progress> walk) {
    asOf =
        new Questions.AsOf(replica.position(), judged, walk.map(Judge.Progress::commit).orElse(0L));
    this.copies = copies.forOneSweep();
    partitions = replica.partitions();
    view = new Viewpoint(replica.position(), 0, false, 0);
  }

  /** The first commits of all the partitions' lists. */
  static <R> List<Size> largest(List<R> replies, Function<R, List<Size>> sizes, int most) {
    return replies.stream()
        .flatMap(reply -> sizes.apply(reply).stream())
        .distinct()
        .sorted(Comparator.comparing(Cursor::at))
        .limit(most)
        .toList();
  }

  int partitions() {
    return partitions;
  }

  Optional<Judge.Progress> progress() {
    var question = new Questions.GetProgress(Judge.partition(partitions));
    return copies.ask(question, view).await().commits().stream().findAny();
  }

  /** What is left of each of the commits' groups, in all partitions together. */
  List<Share> shares(LongStream commits, boolean weigh) {
    long[] asked = commits.distinct().toArray();
    if (asked.length == 0) {
      return List.of();
    }
    Map<Share, Share> sums =
        new TreeMap<>(Comparator.comparingLong(Share::commit).thenComparingLong(Share::top));
    askAll((to, then) -> new Questions.GetShares(to, then, asked, weigh))
        .forEach(reply -> reply.shares().forEach(share -> sums.merge(share, share, Share::plus)));
    return List.copyOf(sums.values());
  }

  /** {@code question} is given the partition. */
  <R> List<R> askAll(BiFunction<Integer, Questions.AsOf, Request<R>> question) {
    return Promise.awaitAll(
        IntStream.range(0, partitions)
            .mapToObj(to -> copies.ask(question.apply(to, asOf), view))
            .toList());
  }
}
