package winnow.collector.index;

import java.util.Arrays;

/** Set operations on ascending arrays of distinct ids. */
final class SortedIds {
  private SortedIds() {}

  static long[] union(long[] some, long[] others) {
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
  static int countThrough(long[] ids, long bound) {
    int at = Arrays.binarySearch(ids, bound);
    return at < 0 ? -at - 1 : at + 1;
  }
}
