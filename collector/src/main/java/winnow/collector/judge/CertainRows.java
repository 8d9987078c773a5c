package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongCollection;
import java.util.ArrayList;
import java.util.List;
import winnow.collector.index.past.PastLinks;
import winnow.collector.judge.JudgeCalls.Referred;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.runtime.Loop;

/**
 * Present rows, with references to them that certainly existed at some unjudged commits. Those may
 * lie any distance beyond the epoch. Many fibers share the rows, and the rounds that fetch them.
 */
final class CertainRows {
  private final RowSource source;
  private final SharedRounds rounds;
  private final Long2ObjectMap<Referred> rows = new Long2ObjectOpenHashMap<>();

  CertainRows(RowSource source) {
    this.source = source;
    rounds = new SharedRounds(source.replica().loop(), this::has, this::fetchRound);
  }

  Loop loop() {
    return source.replica().loop();
  }

  int size() {
    return rows.size();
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
    return source.ask(List.of(source.forPage(id, false, tid, 0, limit))).getFirst().page();
  }

  private void fetchRound(IdSet ids) {
    while (!ids.isEmpty()) {
      List<JudgeCalls.GetSpans> requests = new ArrayList<>();
      ids.byPartition(source.replica().partitions())
          .forEach(
              (to, share) ->
                  requests.add(
                      new JudgeCalls.GetSpans(to, source.view(), source.after(), share, 0)));
      for (JudgeCalls.Spans reply : source.ask(requests)) {
        for (Referred row : reply.rows()) {
          rows.put(row.id(), row);
          ids.remove(row.id());
        }
      }
    }
  }
}
