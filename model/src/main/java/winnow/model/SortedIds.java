package winnow.model;

import java.util.Arrays;

/** Set operations on ascending arrays of distinct ids. */
public final class SortedIds {
  private SortedIds() {}

  /** A new array of these ids, which may be in any order and repeated. */
  public static long[] of(long[] ids) {
    long[] sorted = ids.clone();
    Arrays.sort(sorted);
    int kept = 0;
    for (long id : sorted) {
      if (kept == 0 || sorted[kept - 1] != id) {
        sorted[kept++] = id;
      }
    }
    return kept == sorted.length ? sorted : Arrays.copyOf(sorted, kept);
  }

  public static long[] minus(long[] ids, long[] unwanted) {
    long[] rest = new long[ids.length];
    int kept = 0;
    int next = 0;
    for (long id : ids) {
      while (next < unwanted.length && unwanted[next] < id) {
        next++;
      }
      if (next == unwanted.length || unwanted[next] != id) {
        rest[kept++] = id;
      }
    }
    return Arrays.copyOf(rest, kept);
  }

  public static long[] union(long[] some, long[] others) {
    long[] all = new long[some.length + others.length];
    int filled = 0;
    int next = 0;
    for (long id : some) {
      while (next < others.length && others[next] <= id) {
        if (others[next++] < id) {
          all[filled++] = others[next - 1];
        }
      }
      all[filled++] = id;
    }
    System.arraycopy(others, next, all, filled, others.length - next);
    filled += others.length - next;
    return filled == all.length ? all : Arrays.copyOf(all, filled);
  }

  /** How many of the ids are at or below {@code bound}. */
  public static int countThrough(long[] ids, long bound) {
    int at = Arrays.binarySearch(ids, bound);
    return at < 0 ? -at - 1 : at + 1;
  }
}
