package winnow.model;

import java.util.Arrays;

/**
 * What a write does to the graph: references compared as sets, ignoring self-references.
 *
 * @param added ascending
 * @param dropped ascending
 */
public record ReferenceDiff(long[] added, long[] dropped) {
  private static final ReferenceDiff NONE = new ReferenceDiff(new long[0], new long[0]);

  public static ReferenceDiff of(long self, long[] before, long[] after) {
    if (Arrays.equals(before, after)) {
      return NONE;
    }
    long[] was = referents(self, before);
    long[] is = referents(self, after);
    return new ReferenceDiff(minus(is, was), minus(was, is));
  }

  /** The other objects that {@code refs} names: ascending, each once. */
  public static long[] referents(long self, long[] refs) {
    long[] sorted = refs.clone();
    Arrays.sort(sorted);
    int kept = 0;
    for (long id : sorted) {
      if (id != self && (kept == 0 || sorted[kept - 1] != id)) {
        sorted[kept++] = id;
      }
    }
    return kept == sorted.length ? sorted : Arrays.copyOf(sorted, kept);
  }

  private static long[] minus(long[] ids, long[] unwanted) {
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
}
