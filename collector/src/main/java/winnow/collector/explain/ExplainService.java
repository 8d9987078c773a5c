package winnow.collector.explain;

import java.util.ArrayList;
import java.util.List;
import winnow.collector.index.CollectorTuning;
import winnow.collector.index.Hints;
import winnow.collector.index.Index;
import winnow.collector.index.LinkChunks;
import winnow.collector.index.Links;
import winnow.collector.index.Row;
import winnow.collector.index.trash.Mark;
import winnow.model.Ids;
import winnow.model.message.ExplainCalls;
import winnow.model.message.StoreCalls;
import winnow.replica.Replica;
import winnow.runtime.Network;

/** Serves explanations and previews from one copy of an index partition. It changes nothing. */
public final class ExplainService {
  private static final int ROWS_A_TURN = 512;

  private final Replica replica;
  private final Index index;
  private final CollectorTuning.Paging paging;
  private final ReclaimHistory history;

  private ExplainService(Replica replica, Index index, ReclaimHistory history) {
    this.replica = replica;
    this.index = index;
    paging = index.limits().paging();
    this.history = history;
  }

  public static void serve(Replica replica, Index index, ReclaimHistory history) {
    ExplainService service = new ExplainService(replica, index, history);
    Network network = replica.network();
    int partition = replica.partition();
    network.serve(ExplainCalls.Explain.class, partition, service::explain);

    network.serve(Questions.Describe.class, partition, service::describe);
    network.serve(Questions.More.class, partition, service::more);

    network.serve(Questions.Recall.class, partition, service::recall);
  }

  private ExplainCalls.Explanation explain(ExplainCalls.Explain question) {
    ExplainCalls.Explanation found =
        Explainer.explain(replica, paging, history, question)
            .ofAnIndexBuiltAt(index.marks().base());
    Row row = question.id() == Ids.ROOT ? null : index.row(question.id());
    return row != null && row.size() == 0 && row.referents().count() == 0
        ? found.ofABlankRow()
        : found;
  }

  private Questions.Described describe(Questions.Describe question) {
    replica.awaitPosition(question.need());
    List<Questions.Facts> rows = new ArrayList<>();
    question
        .ids()
        .forEach(
            id -> {
              rows.add(facts(id));
              if (rows.size() % ROWS_A_TURN == 0) {
                replica.loop().giveWay();
              }
            });
    return new Questions.Described(rows, replica.position());
  }

  private Questions.Facts facts(long id) {
    boolean reclaimed = replica.reclaimed().contains(id);
    Row row = reclaimed ? null : index.row(id);
    if (row == null) {
      StoreCalls.State state = reclaimed ? StoreCalls.State.RECLAIMED : StoreCalls.State.ABSENT;
      return new Questions.Facts(
          id, state, 0, 0, Mark.NONE, Hints.ABSENT, new long[0], new long[0]);
    }
    return new Questions.Facts(
        id,
        StoreCalls.State.PRESENT,
        row.size(),
        row.used(),
        index.marks().of(row),
        row.lead(),
        index.referrers().list(id, row.referrers(), 0, paging.firstExplainIds()),
        index.referents().list(id, row.referents(), 0, paging.firstExplainIds()));
  }

  private Questions.Ids more(Questions.More question) {
    replica.awaitPosition(question.need());
    Row row = index.row(question.id());
    if (row == null) {
      return new Questions.Ids(new long[0]);
    }
    LinkChunks chunks = question.up() ? index.referrers() : index.referents();
    Links links = question.up() ? row.referrers() : row.referents();
    return new Questions.Ids(
        chunks.list(row.id(), links, question.from(), paging.laterExplainIds()));
  }

  private Questions.Recalled recall(Questions.Recall question) {
    replica.awaitPosition(question.need());
    // Rows first: one that is purged while the history is searched is then not missed.
    List<Questions.Link> links = new ArrayList<>();
    question
        .ids()
        .forEach(
            id -> {
              Row row = index.row(id);
              if (row != null) {
                links.add(new Questions.Link(id, index.marks().of(row).commit(), Hints.ABSENT));
              }
            });
    links.addAll(history.links(question.ids()));
    return new Questions.Recalled(links);
  }
}
