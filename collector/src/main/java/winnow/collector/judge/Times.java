package winnow.collector.judge;

import java.util.Arrays;

/**
 * Sets of TIDs, as ascending bounds: {3, 5, 9, 10} is 3, 4 and 9. An array never changes, so a
 * result may be one of the arguments.
 */
final class Times {
  static final long[] NONE = {};

  // In a table, bit (inFirst + 2 * inSecond) says whether such a TID is in the result.
  private static final int EITHER = 0b1110;
  private static final int BOTH = 0b1000;
  private static final int ONLY_FIRST = 0b0010;

  private Times() {}

  /** From one TID until just before another. */
  static long[] span(long from, long until) {
    return from < until ? new long[] {from, until} : NONE;
  }

  static long[] from(long tid) {
    return span(tid, Long.MAX_VALUE);
  }

  static boolean isEmpty(long[] times) {
    return times.length == 0;
  }

  static boolean has(long[] times, long tid) {
    int at = Arrays.binarySearch(times, tid);
    return (at >= 0 ? at + 1 : ~at) % 2 == 1;
  }

  static long[] or(long[] a, long[] b) {
    if (isEmpty(b) || isOneSpanAround(a, b)) {
      return a;
    }
    return isEmpty(a) ? b : merge(a, b, EITHER);
  }

  static long[] and(long[] a, long[] b) {
    if (areApart(a, b)) {
      return NONE;
    }
    if (isOneSpanAround(b, a)) {
      return a;
    }
    return isOneSpanAround(a, b) ? b : merge(a, b, BOTH);
  }

  static long[] minus(long[] a, long[] b) {
    if (areApart(a, b)) {
      return a;
    }
    return isOneSpanAround(b, a) ? NONE : merge(a, b, ONLY_FIRST);
  }

  private static boolean areApart(long[] a, long[] b) {
    return isEmpty(a) || isEmpty(b) || a[a.length - 1] <= b[0] || b[b.length - 1] <= a[0];
  }

  private static boolean isOneSpanAround(long[] outer, long[] inner) {
    return outer.length == 2 && outer[0] <= inner[0] && inner[inner.length - 1] <= outer[1];
  }

  private static long[] merge(long[] a, long[] b, int table) {
    long[] bounds = new long[a.length + b.length];
    int count = 0;
    for (int i = 0, j = 0; i < a.length || j < b.length; ) {
      long tid = j == b.length || (i < a.length && a[i] < b[j]) ? a[i] : b[j];
      i += i < a.length && a[i] == tid ? 1 : 0;
      j += j < b.length && b[j] == tid ? 1 : 0;
      if ((table >> (i % 2 + 2 * (j % 2)) & 1) != count % 2) {
        bounds[count++] = tid;
      }
    }
    return count == 0 ? NONE : Arrays.copyOf(bounds, count);
  }
}
