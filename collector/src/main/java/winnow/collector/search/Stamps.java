package winnow.collector.search;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import winnow.model.IdSet;

/** The {@link Stamp stamps} that walks have left lately. Bounded, soft state of one copy. */
public final class Stamps {
  private static final int GENERATION = 16_384;

  private static final int MOST_PATHS = 16;

  /** A path of fewer ids is stamped id by id. */
  private static final int LONG_PATH = 64;

  private record Path(IdSet ids, Stamp stamp) {}

  private final ArrayDeque<Path> paths = new ArrayDeque<>();
  private Long2ObjectOpenHashMap<Stamp> young = new Long2ObjectOpenHashMap<>();
  private Long2ObjectOpenHashMap<Stamp> old = new Long2ObjectOpenHashMap<>();

  /**
   * The object's newest stamp that {@link Stamp#settles settles} it, or {@link Stamp#NONE}. One
   * that is used is kept longer.
   */
  Stamp settling(long id, long queuedAt, long horizon) {
    Stamp single = newer(young.getOrDefault(id, Stamp.NONE), old.getOrDefault(id, Stamp.NONE));
    Stamp best = single.settles(queuedAt, horizon) ? single : Stamp.NONE;
    for (Path path : paths) {
      if (path.stamp().settles(queuedAt, horizon) && path.ids().contains(id)) {
        best = newer(best, path.stamp());
      }
    }
    if (!best.isNone()) {
      put(id, best);
    }
    return best;
  }

  void putAll(IdSet ids, Stamp stamp) {
    if (ids.size() < LONG_PATH) {
      ids.forEach(id -> put(id, stamp));
      return;
    }
    paths.add(new Path(ids, stamp));
    if (paths.size() > MOST_PATHS) {
      paths.remove();
    }
  }

  void put(long id, Stamp stamp) {
    young.put(id, newer(stamp, young.getOrDefault(id, Stamp.NONE)));
    if (young.size() >= GENERATION) {
      old = young;
      young = new Long2ObjectOpenHashMap<>();
    }
  }

  private static Stamp newer(Stamp one, Stamp other) {
    return one.at() >= other.at() ? one : other;
  }
}
