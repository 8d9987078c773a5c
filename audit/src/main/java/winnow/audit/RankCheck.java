package winnow.audit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import winnow.model.IdSet;
import winnow.model.Rank;
import winnow.model.Role;

/**
 * Finds the objects of a sample that have no referrer of lower rank. Unless such an object is
 * queued, the collector could overlook the day that it becomes an orphan.
 */
final class RankCheck {
  /** Few enough that looking them up is one short step. */
  private static final int REQUEST_IDS = 256;

  private final Panel panel;
  private final IdSet unsupported = new IdSet();
  private List<Calls.Sampled> waiting = new ArrayList<>();

  RankCheck(Panel panel) {
    this.panel = panel;
  }

  /** In a fiber. Objects gather, so that each partition is asked about many at once. */
  void add(List<Calls.Sampled> sample) {
    waiting.addAll(sample);
    if (waiting.size() >= panel.tuning().requestIds()) {
      checkWaiting();
    }
  }

  /** In a fiber, after the last {@link #add}. */
  IdSet finish() {
    checkWaiting();
    return unsupported;
  }

  private void checkWaiting() {
    List<Calls.Sampled> objects = waiting;
    waiting = new ArrayList<>();
    IdSet referrers = new IdSet();
    objects.forEach(object -> Arrays.stream(object.referrers()).forEach(referrers::add));
    Map<Long, Rank> ranks = new HashMap<>();
    Map<Integer, IdSet> shares = referrers.byPartition(panel.partitions());
    panel.askAll(
        Role.COLLECTOR,
        copy -> lookUp(copy, shares.getOrDefault(copy.partition(), new IdSet()), ranks));
    for (Calls.Sampled object : objects) {
      if (Arrays.stream(object.referrers())
          .noneMatch(id -> ranks.getOrDefault(id, Rank.TOP).isBelow(object.rank()))) {
        unsupported.add(object.id());
      }
    }
  }

  /** The copies of a partition take from the same ids, and so share the work. */
  private boolean lookUp(Witness copy, IdSet ids, Map<Long, Rank> into) {
    while (!ids.isEmpty()) {
      long[] some = ids.take(REQUEST_IDS).toArray();
      List<Rank> ranks =
          copy.ask(new Calls.GetRanks(copy.partition(), panel.marker(), some)).ranks();
      for (int i = 0; i < some.length; i++) {
        into.put(some[i], ranks.get(i));
      }
    }
    return true;
  }
}
