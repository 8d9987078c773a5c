package winnow.collector.search;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import winnow.collector.index.Limits;
import winnow.model.IdSet;

/** The {@link Stamp stamps} that walks have left lately. Bounded, soft state of one copy. */
public final class Stamps {

  private static final int MOST_PATHS = 16;

  private record Path(IdSet ids, Stamp stamp) {}

  private final Limits.Searching limits;

  /** The newest first. */
  private final ArrayDeque<Path> paths = new ArrayDeque<>();

  private Long2ObjectOpenHashMap<Stamp> young = new Long2ObjectOpenHashMap<>();
  private Long2ObjectOpenHashMap<Stamp> old = new Long2ObjectOpenHashMap<>();

  public Stamps(Limits.Searching limits) {
    this.limits = limits;
  }

  /**
   * A stamp that {@link Stamp#settles settles} the object, or {@link Stamp#NONE}. One that is used
   * joins the young generation, and so is kept longer.
   */
  Stamp settling(long id, long queuedAt, long horizon) {
    Stamp stamp = young.getOrDefault(id, Stamp.NONE);
    if (!stamp.settles(queuedAt, horizon)) {
      stamp = elsewhere(id, queuedAt, horizon);
      if (!stamp.isNone()) {
        put(id, stamp);
      }
    }
    return stamp;
  }

  private Stamp elsewhere(long id, long queuedAt, long horizon) {
    for (Path path : paths) {
      if (path.stamp().settles(queuedAt, horizon) && path.ids().contains(id)) {
        return path.stamp();
      }
    }
    Stamp stamp = old.getOrDefault(id, Stamp.NONE);
    return stamp.settles(queuedAt, horizon) ? stamp : Stamp.NONE;
  }

  void putAll(IdSet ids, Stamp stamp) {
    if (ids.size() < limits.longPath()) {
      ids.forEach(id -> put(id, stamp));
      return;
    }
    paths.addFirst(new Path(ids, stamp));
    if (paths.size() > MOST_PATHS) {
      paths.removeLast();
    }
  }

  void put(long id, Stamp stamp) {
    young.put(id, newer(stamp, young.getOrDefault(id, Stamp.NONE)));
    if (young.size() >= limits.stampGeneration()) {
      old = young;
      young = new Long2ObjectOpenHashMap<>();
    }
  }

  private static Stamp newer(Stamp one, Stamp other) {
    return one.at() >= other.at() ? one : other;
  }
}
