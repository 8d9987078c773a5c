package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What each commit of a batch changed when it was last rehearsed. Guesses may be wrong, and may
 * contradict each other. Only later rehearsals see them, so they decide nothing but what is read.
 */
final class Guesses {
  private final NavigableMap<Long, Long2ObjectMap<Standing>> byCommit = new TreeMap<>();

  void add(GraphAt rehearsed) {
    byCommit
        .computeIfAbsent(rehearsed.tid(), _ -> new Long2ObjectOpenHashMap<>(1))
        .putAll(rehearsed.changed());
  }

  /**
   * Removes the guesses of the commits that are about to be rehearsed again, and lays them over
   * what has been decided before the first. That must not change while the result is in use.
   */
  Pass.Premise take(long first, long last, Long2ObjectMap<Standing> decided) {
    Long2ObjectMap<NavigableMap<Long, Standing>> byObject = new Long2ObjectOpenHashMap<>();
    for (var commit : byCommit.subMap(first, true, last, true).entrySet()) {
      for (var guess : commit.getValue().long2ObjectEntrySet()) {
        byObject
            .computeIfAbsent(guess.getLongKey(), _ -> new TreeMap<>())
            .put(commit.getKey(), guess.getValue());
      }
    }
    byCommit.headMap(last, true).clear();
    return (tid, id) -> {
      NavigableMap<Long, Standing> guesses = byObject.get(id);
      Map.Entry<Long, Standing> newest = guesses == null ? null : guesses.lowerEntry(tid);
      return newest == null ? decided.get(id) : newest.getValue();
    };
  }
}
