package winnow.collector.explain;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import winnow.collector.explain.Questions.Facts;
import winnow.collector.index.CollectorTuning;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.message.Request;
import winnow.replica.Replica;
import winnow.runtime.Promise;

/** One question's view of all index partitions, and the time that it has left. In a fiber. */
final class ExplainReader {
  private static final int MOST_PREFETCHED = 50_000;
  private static final int PREFETCH_LEVELS = 12;

  private final Replica replica;
  private final CollectorTuning.Paging paging;
  private final long deadlineMs;
  private final Long2ObjectOpenHashMap<Facts> prefetched = new Long2ObjectOpenHashMap<>();
  private long need;
  private long newestRead;

  ExplainReader(Replica replica, CollectorTuning.Paging paging, long need, long deadlineMs) {
    this.paging = paging;
    this.replica = replica;
    this.need = need;
    this.deadlineMs = deadlineMs;
  }

  /** The same view, with no more time than one explanation has. */
  ExplainReader briefly() {
    long soonMs = replica.loop().millis() + Explainer.PATIENCE_MS;
    return new ExplainReader(replica, paging, need, Math.min(deadlineMs, soonMs));
  }

  /** No row that it gives is older. */
  long position() {
    return need;
  }

  void advanceTo(long position) {
    if (position > need) {
      need = position;
      forgetPrefetched();
    }
  }

  long floor() {
    return replica.time().floor();
  }

  boolean isOutOfTime() {
    return replica.loop().millis() >= deadlineMs;
  }

  List<Facts> load(IdSet ids) {
    List<Facts> rows = new ArrayList<>();
    IdSet missing = new IdSet();
    ids.forEach(
        id -> {
          Facts known = prefetched.get(id);
          if (known == null) {
            missing.add(id);
          } else {
            rows.add(known);
          }
        });
    askEach(missing, (partition, share) -> new Questions.Describe(partition, need, share))
        .forEach(
            reply -> {
              rows.addAll(reply.rows());
              newestRead = Math.max(newestRead, reply.position());
            });
    return rows;
  }

  /** No row that was read is newer than this. Another copy of its partition may be behind it. */
  long newestRead() {
    return Math.max(need, newestRead);
  }

  /** Reads outward from many objects at once, so that walks from each need no round trips. */
  void prefetch(IdSet from, Function<Facts, long[]> onward) {
    IdSet seen = from.copy();
    IdSet level = from.copy();
    for (int depth = 0; depth < PREFETCH_LEVELS && prefetched.size() < MOST_PREFETCHED; depth++) {
      IdSet next = new IdSet();
      for (Facts row : load(level.take(MOST_PREFETCHED - prefetched.size()))) {
        prefetched.put(row.id(), row);
        Arrays.stream(onward.apply(row)).filter(id -> id > 0 && seen.add(id)).forEach(next::add);
      }
      level = next;
    }
  }

  void forgetPrefetched() {
    prefetched.clear();
  }

  /**
   * The page that follows {@code page} of the object's referrers or referents; empty at the end.
   */
  long[] pageAfter(long id, boolean up, long[] page) {
    if (!mayGoOn(page)) {
      return new long[0];
    }
    int partition = Ids.partition(id, replica.partitions());
    return ask(new Questions.More(partition, need, id, up, page[page.length - 1] + 1))
        .await()
        .ids();
  }

  /** Whether this page of references is full, so that more may follow. */
  boolean mayGoOn(long[] page) {
    return page.length == paging.firstExplainIds() || page.length == paging.laterExplainIds();
  }

  List<Questions.Link> recall(IdSet ids) {
    return askEach(ids, (partition, share) -> new Questions.Recall(partition, need, share)).stream()
        .flatMap(reply -> reply.links().stream())
        .toList();
  }

  <R> List<R> askAll(IntFunction<Request<R>> question) {
    return Promise.awaitAll(
        IntStream.range(0, replica.partitions())
            .mapToObj(partition -> ask(question.apply(partition)))
            .toList());
  }

  private <R> List<R> askEach(IdSet ids, BiFunction<Integer, IdSet, Request<R>> question) {
    List<Promise<R>> replies = new ArrayList<>();
    ids.byPartition(replica.partitions())
        .forEach((partition, share) -> replies.add(ask(question.apply(partition, share))));
    return Promise.awaitAll(replies);
  }

  private <R> Promise<R> ask(Request<R> question) {
    return replica.loop().fork(() -> replica.cluster().askCopy(Role.COLLECTOR, question));
  }
}
