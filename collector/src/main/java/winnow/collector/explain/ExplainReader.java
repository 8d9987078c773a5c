package winnow.collector.explain;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import winnow.collector.explain.Questions.Facts;
import winnow.collector.index.CollectorTuning;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.message.Request;
import winnow.replica.Replica;
import winnow.runtime.Promise;

/**
 * One question's view of all index partitions, and the reading that it has left. In a fiber.
 *
 * <p>That is counted in round trips and not in time, so that a busy cluster gives the same answer
 * as an idle one.
 */
final class ExplainReader {
  /** So many rows count as one more round trip. */
  static final int ROWS_A_TRIP = 64;

  /** A walk that has read so few rows at a time, so many times, is following a chain. */
  private static final int CHAIN_WIDTH = 4;

  private static final int CHAIN_LOADS = 128;
  private static final int ROWS_AHEAD = 256;

  private final Map<Long, Facts> readAhead = new HashMap<>();
  private final Replica replica;
  private final CollectorTuning.Paging paging;
  private final long need;
  private long tripsLeft;
  private int narrowLoads;

  ExplainReader(Replica replica, CollectorTuning.Paging paging, long need, long trips) {
    this.paging = paging;
    this.replica = replica;
    this.need = need;
    tripsLeft = trips;
  }

  long tripsLeft() {
    return tripsLeft;
  }

  List<Facts> load(IdSet ids) {
    return read(ids, 0);
  }

  /** For a walk that goes on to the rows' leads. A partition follows a chain of those by itself. */
  List<Facts> loadUpward(IdSet ids) {
    IdSet unread =
        IdSet.of(Arrays.stream(ids.toArray()).filter(id -> !readAhead.containsKey(id)).toArray());
    if (!unread.isEmpty() || ids.isEmpty()) {
      boolean isChain = unread.size() <= CHAIN_WIDTH && ++narrowLoads > CHAIN_LOADS;
      read(unread, isChain ? ROWS_AHEAD : 0).forEach(row -> readAhead.put(row.id(), row));
    }
    return Arrays.stream(ids.toArray()).mapToObj(readAhead::remove).toList();
  }

  private List<Facts> read(IdSet ids, int ahead) {
    List<Promise<Questions.Described>> replies = new ArrayList<>();
    ids.byPartition(replica.partitions())
        .forEach(
            (partition, share) ->
                replies.add(ask(new Questions.Describe(partition, need, share, ahead))));
    List<Facts> rows =
        Promise.awaitAll(replies).stream().flatMap(reply -> reply.rows().stream()).toList();
    tripsLeft -= 1 + rows.size() / ROWS_A_TRIP;
    return rows;
  }

  Map<Long, Facts> byId(IdSet ids) {
    return load(ids).stream().collect(Collectors.toMap(Facts::id, row -> row));
  }

  /** Those that the root reaches, as of the last judged commit. */
  IdSet unmarkedAmong(IdSet ids) {
    return IdSet.of(
        load(ids).stream()
            .filter(row -> row.isPresent() && row.mark().isNone())
            .mapToLong(Facts::id)
            .toArray());
  }

  /** The page that follows {@code page} of the object's referrers; empty at the end. */
  long[] pageAfter(long id, long[] page) {
    if (!mayGoOn(page)) {
      return new long[0];
    }
    tripsLeft--;
    int partition = Ids.partition(id, replica.partitions());
    return ask(new Questions.More(partition, need, id, page[page.length - 1] + 1)).await().ids();
  }

  /** Whether this page of references is full, so that more may follow. */
  boolean mayGoOn(long[] page) {
    return page.length == paging.firstExplainIds() || page.length == paging.laterExplainIds();
  }

  private <R> Promise<R> ask(Request<R> question) {
    return replica.loop().fork(() -> replica.cluster().askCopy(Role.COLLECTOR, question));
  }
}
