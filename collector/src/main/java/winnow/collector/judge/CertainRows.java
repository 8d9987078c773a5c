package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongCollection;
import java.util.ArrayList;
import java.util.List;
import winnow.collector.index.past.PastLinks;
import winnow.collector.judge.JudgeCalls.Referred;
import winnow.collector.reading.HedgedRound;
import winnow.collector.reading.Lens;
import winnow.collector.reading.Viewpoint;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.message.Request;

/**
 * Present rows, with references to them that certainly existed at some unjudged commits. Those may
 * lie any distance beyond the epoch. Many fibers share the rows, and the rounds that fetch them.
 */
final class CertainRows {
  private final SearchContext context;
  private final Viewpoint view;
  private final long first;
  private final SharedRounds rounds;
  private final Long2ObjectMap<Referred> rows = new Long2ObjectOpenHashMap<>();

  /** For the TIDs from one through that of the context's lens. */
  CertainRows(SearchContext context, long first) {
    this.context = context;
    this.first = first;
    view = context.view();
    rounds = new SharedRounds(context.replica().loop(), this::has, this::fetchRound);
  }

  boolean has(long id) {
    return id == Ids.ROOT || rows.containsKey(id);
  }

  /** It must have been fetched, and not be the root's. */
  Referred get(long id) {
    return rows.get(id);
  }

  /** In a fiber. Returns whether it had to wait. */
  boolean fetch(LongCollection ids) {
    return rounds.await(ids);
  }

  /** In a fiber: the first referents of a wide row, as of a TID after its last use. */
  PastLinks.Page referents(long id, int limit, long tid) {
    Viewpoint then = view.through(new Lens(Lens.Side.PAST, tid, 0));
    int partition = Ids.partition(id, context.replica().partitions());
    return context
        .copies()
        .ask(new JudgeCalls.GetLinks(partition, then, id, false, 0, limit), view)
        .await();
  }

  private void fetchRound(IdSet ids) {
    while (!ids.isEmpty()) {
      List<Request<JudgeCalls.Spans>> requests = new ArrayList<>();
      ids.byPartition(context.replica().partitions())
          .forEach((to, share) -> requests.add(new JudgeCalls.GetSpans(to, view, first, share, 0)));
      for (var reply : HedgedRound.ask(context.replica(), context.copies(), view, requests)) {
        for (Referred row : reply.rows()) {
          rows.put(row.id(), row);
          ids.remove(row.id());
        }
      }
    }
  }
}
