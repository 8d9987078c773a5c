package winnow.collector.judge;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import winnow.collector.judge.JudgeCalls.Trust;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.replica.Replica;
import winnow.runtime.Promise;

/**
 * Finds the unmarked objects whose support does not refer to them, is marked, or is not lower. One
 * round reads the objects, and the next asks about their supports. Each method waits.
 */
record SupportCheck(Replica replica, IndexClient copies, Viewpoint view, Trust trust) {
  IdSet unseatedAmong(IdSet ids) {
    IdSet lacking = new IdSet();
    IdSet fallen = fallenAmong(supportsOf(ids, new IdSet(), lacking));
    if (!fallen.isEmpty()) {
      supportsOf(ids, fallen, lacking);
    }
    return lacking;
  }

  /** Those that are marked, or do not rank below what rests on them. */
  IdSet fallenAmong(List<JudgeCalls.Resting> supports) {
    List<Promise<JudgeCalls.Fallen>> replies = new ArrayList<>();
    supports.stream()
        .collect(
            Collectors.groupingBy(
                each -> Ids.partition(each.support(), replica.partitions()),
                TreeMap::new,
                Collectors.toList()))
        .forEach(
            (to, share) ->
                replies.add(copies.ask(new JudgeCalls.FindFallen(to, view, share, trust), view)));
    IdSet fallen = new IdSet();
    Promise.awaitAll(replies).forEach(reply -> fallen.addAll(reply.ids()));
    return fallen;
  }

  /** Adds to {@code lacking}, and returns each support with the lowest rank that rests on it. */
  private List<JudgeCalls.Resting> supportsOf(IdSet ids, IdSet fallen, IdSet lacking) {
    List<JudgeCalls.Resting> supports = new ArrayList<>();
    for (JudgeCalls.Supports reply :
        copies.askEach(
            ids, view, (to, share) -> new JudgeCalls.GetSupports(to, view, share, fallen))) {
      lacking.addAll(reply.lacking());
      supports.addAll(reply.supports());
    }
    return supports;
  }
}
