package winnow.collector.limit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import winnow.collector.index.Hints;
import winnow.collector.index.Index;
import winnow.collector.index.LastDrop;
import winnow.collector.index.Row;
import winnow.collector.reading.Reading;
import winnow.collector.reading.Viewpoint;
import winnow.collector.search.RootSurvey;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.replica.Replica;
import winnow.runtime.Promise;

/**
 * Reads the references of rows for a count, whatever their ranks, uses and claims. A reclaimed
 * object has none. Every call waits.
 */
final class Neighbours {
  /**
   * The ways up that a row names itself, and the ways down.
   *
   * @param referrers the likeliest to lead to the root first
   * @param whole whether it has no others
   * @param hint its first hint, or {@link Hints#ABSENT}
   * @param provenAt a survey has read a path to it from the root at or after this position, or -1
   */
  record Above(
      long id,
      long used,
      LastDrop drop,
      long[] referrers,
      boolean whole,
      long hint,
      boolean supported,
      long provenAt,
      long[] referents,
      boolean allReferents) {}

  @RequestId(0x0a6bc51addab22fbL)
  record GetAbove(int partition, Viewpoint view, IdSet ids) implements Request<Aboves> {}

  record Aboves(List<Above> rows, Surveyed surveyed) {}

  /** A survey has ended, whose walks began at the position, from one object in {@code every}. */
  record Surveyed(long position, int every) {
    static final Surveyed NEVER = new Surveyed(-1, 0);

    Surveyed orNewer(Surveyed other) {
      return other.position > position ? other : this;
    }
  }

  /** Losing it costs only time. */
  @RequestId(0x1e507ec87f8b6578L)
  record NoteReached(int partition, Surveyed survey, IdSet ids) implements Request<Request.Done> {}

  @RequestId(0x1b6b87f9f98bc979L)
  record GetLinks(int partition, Viewpoint view, IdSet ids, boolean up) implements Request<Links> {}

  /** {@code left} are those of the request that it did not get to, since others were wide. */
  record Links(IdSet ids, IdSet left) {}

  /** Times the round trips after which a flood spreads. A survey scans the whole index. */
  private static final long SURVEY_PATIENCE = 8;

  private final SearchContext context;
  private final LongConsumer beforeRead;

  /** A row that was used after the count began may name objects that are as new. */
  private Viewpoint view;

  private Surveyed newestSurvey = Surveyed.NEVER;

  /**
   * @param beforeRead hears how many rows each round trip asks for, and may throw to end the work
   */
  Neighbours(SearchContext context, LongConsumer beforeRead) {
    this.context = context;
    this.beforeRead = beforeRead;
    view = context.view();
  }

  static void serve(Replica replica, Index index) {
    int partition = replica.partition();
    LongPaths surveyed = new LongPaths();
    replica
        .network()
        .serve(GetAbove.class, partition, request -> above(replica, index, surveyed, request));
    replica
        .network()
        .serve(
            NoteReached.class,
            partition,
            request -> {
              surveyed.remember(request.ids(), request.survey());
              return new Request.Done();
            });
    replica.network().serve(GetLinks.class, partition, request -> links(replica, index, request));
  }

  /** How many ids {@link #above} should get at once. */
  int batchSize() {
    return context.limits().sweepCandidates();
  }

  /** No row that it reads from now on is older. */
  long position() {
    return view.position();
  }

  /** Leaves out the reclaimed. */
  List<Above> above(IdSet ids) {
    beforeRead.accept(ids.size());
    List<Above> rows = new ArrayList<>();
    context
        .copies()
        .askEach(ids, view, (to, share) -> new GetAbove(to, view, share))
        .forEach(
            reply -> {
              rows.addAll(reply.rows());
              newestSurvey = newestSurvey.orNewer(reply.surveyed());
            });
    rows.forEach(row -> view = view.at(Math.max(view.position(), row.used())));
    return rows;
  }

  /** As far as the partitions that it has read know. */
  Surveyed newestSurvey() {
    return newestSurvey;
  }

  /** How many round trips a walk makes before it is worth a {@link #survey}. */
  long surveyAfter() {
    return SURVEY_PATIENCE * context.limits().spreading().roundTrips();
  }

  /**
   * Does not wait: begins a survey, which tells each partition which of its objects it has reached.
   * So the walks of all partitions gain by it.
   */
  Promise<Boolean> survey(BooleanSupplier wanted) {
    return context
        .replica()
        .loop()
        .fork(
            () -> {
              RootSurvey.run(context.with(view.inBackground(true)), wanted)
                  .ifPresent(this::announce);
              return true;
            });
  }

  private void announce(RootSurvey.Reached reached) {
    Surveyed survey = new Surveyed(reached.position(), reached.every());
    Map<Integer, IdSet> shares = reached.samples().byPartition(context.replica().partitions());
    for (int to = 0; to < context.replica().partitions(); to++) {
      context.copies().tellAll(new NoteReached(to, survey, shares.getOrDefault(to, new IdSet())));
    }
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
      IdSet batch = rest.take(context.limits().followRows());
      beforeRead.accept(batch.size());
      for (Links reply :
          context.copies().askEach(batch, view, (to, share) -> new GetLinks(to, view, share, up))) {
        found.addAll(reply.ids());
        rest.addAll(reply.left());
      }
    }
    return found;
  }

  private static Aboves above(Replica replica, Index index, LongPaths surveyed, GetAbove request) {
    Reading reading = new Reading(replica, index, request.view());
    List<Above> rows = new ArrayList<>();
    for (long id : request.ids().toArray()) {
      Row row = reading.findIfAnalysed(id);
      if (row != null) {
        rows.add(
            new Above(
                id,
                row.used(),
                row.drop(),
                row.likeliestReferrers().toArray(),
                row.referrers().isWhole(),
                row.hints().first(),
                row.isSupported(),
                surveyed.provenAt(id),
                row.referents().inline(),
                row.referents().isWhole()));
      }
    }
    return new Aboves(rows, surveyed.newestSurvey());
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
