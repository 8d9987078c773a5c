package winnow.collector.search;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import winnow.model.IdSet;

/**
 * When walks last saw objects reachable from the root. Bounded, soft state of one copy.
 *
 * <p>A stamp settles a candidate only if it is no older than the record that queued the candidate:
 * whatever cut the path since then has queued an entry of its own.
 */
public final class Stamps {
  static final long NONE = 0;

  private static final int GENERATION = 16_384;

  private static final int MOST_PATHS = 16;

  /** A path of fewer ids is stamped id by id. */
  private static final int LONG_PATH = 64;

  private record Path(IdSet ids, long stamp) {}

  private final ArrayDeque<Path> paths = new ArrayDeque<>();
  private Long2LongOpenHashMap young = new Long2LongOpenHashMap();
  private Long2LongOpenHashMap old = new Long2LongOpenHashMap();

  /** The object's stamp, or {@link #NONE} if it has none as new as {@code queuedAt}. */
  long since(long id, long queuedAt) {
    long stamp = Math.max(young.get(id), old.get(id));
    for (Path path : paths) {
      if (path.stamp() > stamp && path.ids().contains(id)) {
        stamp = path.stamp();
      }
    }
    return stamp >= queuedAt ? stamp : NONE;
  }

  void putAll(IdSet ids, long stamp) {
    if (ids.size() < LONG_PATH) {
      ids.forEach(id -> put(id, stamp));
      return;
    }
    paths.add(new Path(ids, stamp));
    if (paths.size() > MOST_PATHS) {
      paths.remove();
    }
  }

  void put(long id, long stamp) {
    young.put(id, Math.max(stamp, young.get(id)));
    if (young.size() >= GENERATION) {
      old = young;
      young = new Long2LongOpenHashMap();
    }
  }
}
