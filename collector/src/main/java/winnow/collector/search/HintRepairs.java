package winnow.collector.search;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Map;
import java.util.TreeMap;
import winnow.model.IdSet;
import winnow.model.Ids;

/** Better hints that a walk has found, on their way to the partitions. Losing them costs time. */
final class HintRepairs {

  private final Scout scout;
  private final Map<Integer, Long2LongOpenHashMap> hints = new TreeMap<>();

  HintRepairs(Scout scout) {
    this.scout = scout;
  }

  /**
   * A flood that reached the root does not know its path. But above the object whose hints failed
   * it is narrow, so a short search from the root, within what it visited, comes to that object.
   */
  static void fromTheRoot(Scout scout, IdSet visited) {
    HintRepairs repairs = new HintRepairs(scout);
    int most = scout.limits().searching().repairedHints();
    IdSet unreached = visited.copy();
    LongArrayList reached = LongArrayList.of(Ids.ROOT);
    for (int i = 0; i < reached.size() && reached.size() < most; i++) {
      long parent = reached.getLong(i);
      IdSet children = new Descent(scout).referentsOf(IdSet.of(parent)).and(unreached);
      for (long child : children.take(most).toArray()) {
        unreached.remove(child);
        reached.add(child);
        repairs.add(child, parent);
      }
    }
    repairs.send();
  }

  void add(long id, long hint) {
    int partition = Ids.partition(id, scout.replica().partitions());
    hints.computeIfAbsent(partition, _ -> new Long2LongOpenHashMap()).put(id, hint);
  }

  void send() {
    hints.forEach(
        (partition, pairs) -> {
          long[] ids = pairs.keySet().toLongArray();
          var repair = new SearchCalls.RepairHints(partition, ids, pairs.values().toLongArray());
          scout.copies().ask(repair, scout.view());
        });
  }
}
