package winnow.model;

import java.util.Arrays;

/**
 * What a write does to the graph: references compared as sets, ignoring self-references.
 *
 * @param added ascending
 * @param dropped ascending
 */
public record ReferenceDiff(long[] added, long[] dropped) {
  public static final ReferenceDiff NONE = new ReferenceDiff(new long[0], new long[0]);

  /** Sorts only the stretch that differs, so one edit of a wide object costs one pass over it. */
  public static ReferenceDiff of(long self, long[] before, long[] after) {
    if (Arrays.equals(before, after)) {
      return NONE;
    }
    int head = Arrays.mismatch(before, after);
    int tail = commonTail(before, after, head);
    long[] was = referents(self, Arrays.copyOfRange(before, head, before.length - tail));
    long[] is = referents(self, Arrays.copyOfRange(after, head, after.length - tail));
    return new ReferenceDiff(
        notAround(SortedIds.minus(is, was), after, head, tail),
        notAround(SortedIds.minus(was, is), after, head, tail));
  }

  /** How many references at the end of both lists are the same, after the first {@code head}. */
  public static int commonTail(long[] before, long[] after, int head) {
    int most = Math.min(before.length, after.length) - head;
    int tail = 0;
    while (tail < most && before[before.length - 1 - tail] == after[after.length - 1 - tail]) {
      tail++;
    }
    return tail;
  }

  /** The other objects that {@code refs} names: ascending, each once. It may be that array. */
  public static long[] referents(long self, long[] refs) {
    if (refs.length == 0 || (refs.length == 1 && refs[0] != self)) {
      return refs;
    }
    long[] ids = SortedIds.of(refs);
    return Arrays.binarySearch(ids, self) < 0 ? ids : SortedIds.minus(ids, new long[] {self});
  }

  /** Those of the ascending ids that are in neither the head nor the tail of {@code refs}. */
  private static long[] notAround(long[] ids, long[] refs, int head, int tail) {
    IdSet repeated = new IdSet();
    for (int i = 0; i < refs.length && ids.length > 0; i++) {
      if ((i < head || i >= refs.length - tail) && Arrays.binarySearch(ids, refs[i]) >= 0) {
        repeated.add(refs[i]);
      }
    }
    return repeated.isEmpty() ? ids : SortedIds.minus(ids, repeated.toArray());
  }
}
