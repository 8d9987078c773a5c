package winnow.collector.limit;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import winnow.model.Ids;

/**
 * The paths from the root that counts have read, so that the next count climbs only to the nearest.
 * They prove what {@link LongPaths} do. It is bounded, soft state of one copy, kept apart so that
 * everyday work does not make it forget a long walk.
 */
final class ClimbedPaths {
  private static final int MOST_REMEMBERED = 1 << 15;

  private final LongUnaryOperator longPaths;
  private final Long2LongOpenHashMap provenAt = new Long2LongOpenHashMap();

  ClimbedPaths(LongUnaryOperator longPaths) {
    this.longPaths = longPaths;
  }

  /** A position at or after which all references of a path from the root existed, or -1. */
  long provenAt(long id) {
    return id == Ids.ROOT
        ? Long.MAX_VALUE
        : Math.max(provenAt.getOrDefault(id, -1), longPaths.applyAsLong(id));
  }

  /** Remembers those of the rows that lie on a path to another. None is older than the position. */
  void learn(List<Neighbours.Above> rows, long position) {
    ListMultimap<Long, Long> below = ArrayListMultimap.create();
    for (Neighbours.Above row : rows) {
      for (long referrer : row.referrers()) {
        below.put(referrer, row.id());
      }
    }
    List<Long> tops =
        below.keySet().stream()
            .filter(id -> provenAt(id) >= 0)
            .sorted(Comparator.<Long>comparingLong(id -> -provenAt(id)).thenComparing(id -> id))
            .toList();
    for (long top : tops) {
      long since = Math.min(position, provenAt(top));
      for (ArrayDeque<Long> front = new ArrayDeque<>(below.get(top)); !front.isEmpty(); ) {
        long id = front.remove();
        if (below.containsKey(id) && provenAt(id) < since) {
          provenAt.put(id, since);
          front.addAll(below.get(id));
        }
      }
    }
    forgetIfFull();
  }

  /** All references of a path from the root to the object existed at or after the position. */
  void remember(long id, long position) {
    provenAt.mergeLong(id, position, Math::max);
    forgetIfFull();
  }

  private void forgetIfFull() {
    if (provenAt.size() > MOST_REMEMBERED) {
      provenAt.clear();
    }
  }
}
