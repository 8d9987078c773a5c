package winnow.collector.search;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * When walks last saw objects reachable from the root. Bounded, and local to one coordinator.
 *
 * <p>A stamp settles a candidate only if it is no older than the record that queued the candidate:
 * whatever cut the path since then has queued an entry of its own.
 */
public final class Stamps {
  static final long NONE = 0;

  private static final int GENERATION = 16_384;

  private Long2LongOpenHashMap young = new Long2LongOpenHashMap();
  private Long2LongOpenHashMap old = new Long2LongOpenHashMap();

  /** The object's stamp, or {@link #NONE} if it has none as new as {@code queuedAt}. */
  long since(long id, long queuedAt) {
    long stamp = Math.max(young.get(id), old.get(id));
    return stamp >= queuedAt ? stamp : NONE;
  }

  void put(long id, long stamp) {
    young.put(id, Math.max(stamp, young.get(id)));
    if (young.size() >= GENERATION) {
      old = young;
      young = new Long2LongOpenHashMap();
    }
  }
}
