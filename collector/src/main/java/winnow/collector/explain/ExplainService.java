package winnow.collector.explain;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import winnow.collector.index.CollectorTuning;
import winnow.collector.index.Hints;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.index.past.Dates;
import winnow.collector.index.trash.Detach;
import winnow.collector.index.trash.Mark;
import winnow.collector.judge.Judge;
import winnow.collector.limit.Approvals;
import winnow.collector.reading.IndexClient;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.message.ExplainCalls;
import winnow.model.message.ExplainCalls.Cause;
import winnow.model.message.StoreCalls;
import winnow.replica.Replica;
import winnow.runtime.Network;

/** Serves explanations and previews from one copy of an index partition. It changes nothing. */
public final class ExplainService {
  private static final int ROWS_A_TURN = 512;
  private static final int MOST_PARENTS = 8;

  private final Replica replica;
  private final Index index;
  private final CollectorTuning.Paging paging;
  private final ReclaimHistory history;
  private final IndexClient copies;
  private final Approvals approvals;

  private ExplainService(
      Replica replica, Index index, ReclaimHistory history, Approvals approvals) {
    this.approvals = approvals;
    copies = new IndexClient(replica, index.limits());
    this.replica = replica;
    this.index = index;
    paging = index.limits().paging();
    this.history = history;
  }

  public static void serve(
      Replica replica, Index index, ReclaimHistory history, Judge judge, Approvals approvals) {
    ExplainService service = new ExplainService(replica, index, history, approvals);
    Network network = replica.network();
    int partition = replica.partition();
    network.serve(ExplainCalls.Explain.class, partition, service::explain);
    IndexClient copies = service.copies;
    ApprovalPlanner.serve(replica, index, copies, approvals);
    network.serve(
        ExplainCalls.Preview.class,
        partition,
        question -> Previewer.answer(replica, index, copies, approvals::allowance, question));
    network.serve(Questions.Describe.class, partition, service::describe);
    network.serve(Questions.More.class, partition, service::more);
    if (partition == Judge.partition(replica.partitions())) {
      network.serve(
          Questions.GetProgress.class,
          partition,
          _ -> new Questions.Walking(judge.progress().stream().toList()));
      replica
          .loop()
          .repeat(
              DetachReporter.EVERY_MS, new DetachReporter(replica, index, copies, judge)::report);
    }
  }

  private ExplainCalls.Explanation explain(ExplainCalls.Explain question) {
    ExplainCalls.Explanation found =
        new Explainer(replica, index, history, copies, approvals::allowance, question)
            .explain()
            .ofAnIndexBuiltAt(index.marks().base());
    Row row = question.id() == Ids.ROOT ? null : index.row(question.id());
    return row != null && row.size() == 0 && row.referents().count() == 0
        ? found.ofABlankRow()
        : found;
  }

  private Questions.Described describe(Questions.Describe question) {
    replica.awaitPosition(question.need());
    index.ahead().first(question.ids(), index.limits().sweepCandidates());
    index.marks().requireBuiltBy(question.need());
    List<Questions.Facts> rows = new ArrayList<>();
    Map<Long, Optional<Detach>> detaches = new HashMap<>();
    IdSet given = IdSet.of(question.ids().toArray());
    for (long asked : question.ids().toArray()) {
      long id = asked;
      int left = question.ahead();
      do {
        rows.add(facts(id, detaches));
        id = rows.getLast().lead();
        if (rows.size() % ROWS_A_TURN == 0) {
          replica.loop().giveWay();
        }
      } while (left-- > 0 && id > Ids.ROOT && isHere(id) && given.add(id));
    }
    return new Questions.Described(rows);
  }

  private boolean isHere(long id) {
    return Ids.partition(id, replica.partitions()) == replica.partition();
  }

  private Questions.Facts facts(long id, Map<Long, Optional<Detach>> detaches) {
    boolean reclaimed = replica.reclaimed().contains(id);
    Row row = reclaimed ? null : index.row(id);
    if (row == null) {
      StoreCalls.State state = reclaimed ? StoreCalls.State.RECLAIMED : StoreCalls.State.ABSENT;
      return new Questions.Facts(
          id,
          state,
          0,
          0,
          Mark.NONE,
          Hints.ABSENT,
          new long[0],
          Cause.UNKNOWN,
          new long[0],
          Questions.Unjudged.since(0));
    }
    Mark mark = index.marks().of(row);
    Optional<Detach> detach =
        index.marks().knownCommit(mark.commit()) != 0
                && (mark.top() == id || row.lost() >= mark.commit())
            ? detaches.computeIfAbsent(mark.commit(), index.marks().trash()::find)
            : Optional.empty();
    long[] parents = detach.map(it -> it.formerParents(id)).orElse(new long[0]);
    Cause otherwise =
        detach
                .filter(it -> it.wasNeverLinked(id) && row.rank().major() == mark.commit())
                .isPresent()
            ? Cause.NEVER_LINKED
            : Cause.UNKNOWN;
    return new Questions.Facts(
        id,
        StoreCalls.State.PRESENT,
        row.size(),
        row.used(),
        mark,
        row.lead(),
        index.referrers().list(id, row.referrers(), 0, paging.firstExplainIds()),
        parents.length > 0 ? Cause.DROPPED : otherwise,
        firstFew(parents),
        unjudged(row));
  }

  private Questions.Unjudged unjudged(Row row) {
    long judged = index.marks().judged().through();
    Dates.Change change = row.used() > judged ? index.dates().find(row.used(), row.id()) : null;
    if (change == null || change.referrers().added().length > 0) {
      return Questions.Unjudged.since(row.used());
    }
    return new Questions.Unjudged(
        change.adrift() ? row.used() : Math.max(judged, change.previous()),
        firstFew(change.referrers().dropped()));
  }

  private static long[] firstFew(long[] parents) {
    return Arrays.copyOf(parents, Math.min(parents.length, MOST_PARENTS));
  }

  private Questions.Ids more(Questions.More question) {
    replica.awaitPosition(question.need());
    Row row = index.row(question.id());
    if (row == null) {
      return new Questions.Ids(new long[0]);
    }
    return new Questions.Ids(
        index
            .referrers()
            .list(row.id(), row.referrers(), question.from(), paging.laterExplainIds()));
  }
}
