package winnow.collector.limit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import winnow.collector.index.Hints;
import winnow.collector.index.Index;
import winnow.collector.index.LastDrop;
import winnow.collector.index.Row;
import winnow.collector.reading.Reading;
import winnow.collector.reading.Viewpoint;
import winnow.collector.search.Scout;
import winnow.model.IdSet;
import winnow.model.message.Request;
import winnow.replica.Replica;

/**
 * Reads the references of rows for a count, whatever their ranks, uses and claims. A reclaimed
 * object has none. Every call waits.
 */
final class Neighbours {
  /**
   * The ways up that a row names itself.
   *
   * @param referrers the likeliest to lead to the root first
   * @param whole whether it has no others
   * @param hint its first hint, or {@link Hints#ABSENT}
   */
  record Above(
      long id,
      long used,
      LastDrop drop,
      long[] referrers,
      boolean whole,
      long hint,
      boolean supported) {}

  record GetAbove(int partition, Viewpoint view, IdSet ids) implements Request<Aboves> {}

  record Aboves(List<Above> rows) {}

  record GetLinks(int partition, Viewpoint view, IdSet ids, boolean up) implements Request<Links> {}

  /** {@code left} are those of the request that it did not get to, since others were wide. */
  record Links(IdSet ids, IdSet left) {}

  private final Scout scout;
  private final LongConsumer beforeRead;

  /** A row that was used after the count began may name objects that are as new. */
  private Viewpoint view;

  /**
   * @param beforeRead hears how many rows each round trip asks for, and may throw to end the work
   */
  Neighbours(Scout scout, LongConsumer beforeRead) {
    this.scout = scout;
    this.beforeRead = beforeRead;
    view = scout.view();
  }

  static void serve(Replica replica, Index index) {
    int partition = replica.partition();
    replica.network().serve(GetAbove.class, partition, request -> above(replica, index, request));
    replica.network().serve(GetLinks.class, partition, request -> links(replica, index, request));
  }

  /** How many ids {@link #above} should get at once. */
  int batchSize() {
    return scout.limits().sweepCandidates();
  }

  /** No row that it reads from now on is older. */
  long position() {
    return view.position();
  }

  /** Leaves out the reclaimed. */
  List<Above> above(IdSet ids) {
    beforeRead.accept(ids.size());
    List<Above> rows = new ArrayList<>();
    scout
        .copies()
        .askEach(ids, view, (to, share) -> new GetAbove(to, view, share))
        .forEach(reply -> rows.addAll(reply.rows()));
    rows.forEach(row -> view = view.at(Math.max(view.position(), row.used())));
    return rows;
  }

  IdSet referrers(IdSet ids) {
    return links(ids, true);
  }

  IdSet referents(IdSet ids) {
    return links(ids, false);
  }

  /** All that the ids reach through objects that the filter lets pass, as they must themselves. */
  IdSet descend(IdSet from, UnaryOperator<IdSet> filter) {
    IdSet reached = new IdSet();
    for (IdSet front = filter.apply(from); !front.isEmpty(); ) {
      reached.addAll(front);
      front = filter.apply(referents(front).without(reached));
    }
    return reached;
  }

  private IdSet links(IdSet ids, boolean up) {
    IdSet found = new IdSet();
    for (IdSet rest = ids.copy(); !rest.isEmpty(); ) {
      IdSet batch = rest.take(scout.limits().followRows());
      beforeRead.accept(batch.size());
      for (Links reply :
          scout.copies().askEach(batch, view, (to, share) -> new GetLinks(to, view, share, up))) {
        found.addAll(reply.ids());
        rest.addAll(reply.left());
      }
    }
    return found;
  }

  private static Aboves above(Replica replica, Index index, GetAbove request) {
    Reading reading = new Reading(replica, index, request.view());
    List<Above> rows = new ArrayList<>();
    for (long id : request.ids().toArray()) {
      Row row = reading.findIfAnalysed(id);
      if (row != null) {
        long[] referrers =
            LongStream.concat(
                    LongStream.of(row.lead(), row.hints().second()),
                    Arrays.stream(row.referrers().inline()))
                .filter(referrer -> referrer != Hints.ABSENT)
                .distinct()
                .toArray();
        rows.add(
            new Above(
                id,
                row.used(),
                row.drop(),
                referrers,
                row.referrers().isWhole(),
                row.hints().first(),
                row.isSupported()));
      }
    }
    return new Aboves(rows);
  }

  private static Links links(Replica replica, Index index, GetLinks request) {
    Reading reading = new Reading(replica, index, request.view());
    IdSet found = new IdSet();
    IdSet left = request.ids().copy();
    long links = 0;
    for (long id = left.next(0);
        id >= 0 && links < index.limits().condemnIds();
        id = left.next(id)) {
      left.remove(id);
      Row row = reading.findIfAnalysed(id);
      if (row != null && request.up()) {
        links += row.referrers().count();
        reading.referrers(row, found::add);
      } else if (row != null) {
        links += row.referents().count();
        reading.referents(row, found::add);
      }
    }
    return new Links(found, left);
  }
}
