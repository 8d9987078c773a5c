package winnow.collector.index.sort;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Sorts pairs of ids by the first and then the second. It passes only over the bits in which the
 * first ids differ, which makes it several times as fast as fastutil's radix sort.
 */
public final class PairSort {
  private static final int DIGIT_BITS = 11;
  private static final int DIGITS = 1 << DIGIT_BITS;

  private PairSort() {}

  /** Sorts the first {@code count} pairs in place. */
  public static void sort(long[] firsts, long[] seconds, int count) {
    if (count < DIGITS) {
      LongArrays.quickSort(firsts, seconds, 0, count);
      return;
    }
    sortByFirsts(firsts, seconds, count);
    for (int start = 0, end = 1; end <= count; end++) {
      if (end == count || firsts[end] != firsts[start]) {
        if (end - start > 1) {
          Arrays.sort(seconds, start, end);
        }
        start = end;
      }
    }
  }

  private static void sortByFirsts(long[] firsts, long[] seconds, int count) {
    long differing = 0;
    for (int i = 1; i < count; i++) {
      differing |= firsts[i] ^ firsts[0];
    }
    long[][] from = {firsts, seconds};
    long[][] to = {new long[count], new long[count]};
    for (int shift = 0; shift < Long.SIZE; shift += DIGIT_BITS) {
      if (digit(differing, shift) != 0) {
        distribute(from[0], from[1], to[0], to[1], count, shift);
        long[][] emptied = from;
        from = to;
        to = emptied;
      }
    }
    System.arraycopy(from[0], 0, firsts, 0, count);
    System.arraycopy(from[1], 0, seconds, 0, count);
  }

  private static void distribute(
      long[] firsts, long[] seconds, long[] newFirsts, long[] newSeconds, int count, int shift) {
    int[] places = new int[DIGITS + 1];
    for (int i = 0; i < count; i++) {
      places[digit(firsts[i], shift) + 1]++;
    }
    for (int digit = 1; digit < DIGITS; digit++) {
      places[digit] += places[digit - 1];
    }
    for (int i = 0; i < count; i++) {
      int place = places[digit(firsts[i], shift)]++;
      newFirsts[place] = firsts[i];
      newSeconds[place] = seconds[i];
    }
  }

  private static int digit(long id, int shift) {
    return (int) (id >>> shift) & (DIGITS - 1);
  }
}
