package winnow.ledger.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Says in which rows a request id may be. It holds 52 bits of each id, which is a hash, so it very
 * seldom names a row in vain.
 *
 * <p>Entries live in flat arrays, which the JVM's collector need not trace, and in many small
 * tables, so that growing one does not stall commits. Those of forgotten rows go when their table
 * is rebuilt.
 */
final class RequestIndex {
  static final int ROW_BITS = 24;

  /** Rows are numbered from 1 to this, and round again. An entry of 0 marks a free slot. */
  static final int LAST_ROW = (1 << ROW_BITS) - 1;

  private static final int TABLES = 4_096;
  private static final int FULLEST_PERCENT = 85;

  /** An entry is the top of the id's low half, and then the row. */
  private final long[][] tables = new long[TABLES][];

  private final int[] used = new int[TABLES];
  private final IntPredicate isKept;

  RequestIndex(IntPredicate isKept) {
    this.isKept = isKept;
    Arrays.fill(tables, LongArrays.EMPTY_ARRAY);
  }

  void add(long high, long low, int row) {
    int index = tableOf(high);
    if ((used[index] + 1L) * 100 > (long) tables[index].length * FULLEST_PERCENT) {
      rebuild(index);
    }
    put(tables[index], markOf(low) | row);
    used[index]++;
  }

  IntList rowsOf(long high, long low) {
    long[] table = tables[tableOf(high)];
    IntList rows = new IntArrayList();
    for (int at = home(table, low); table.length > 0 && table[at] != 0; at = next(table, at)) {
      if (markOf(table[at]) == markOf(low) && isKept.test(rowOf(table[at]))) {
        rows.add(rowOf(table[at]));
      }
    }
    return rows;
  }

  private void rebuild(int index) {
    long[] kept =
        Arrays.stream(tables[index])
            .filter(entry -> entry != 0 && isKept.test(rowOf(entry)))
            .toArray();
    tables[index] = new long[kept.length * 3 / 2 + 4];
    used[index] = kept.length;
    for (long entry : kept) {
      put(tables[index], entry);
    }
  }

  private static void put(long[] table, long entry) {
    int at = home(table, entry);
    while (table[at] != 0) {
      at = next(table, at);
    }
    table[at] = entry;
  }

  private static int tableOf(long high) {
    return (int) high & (TABLES - 1);
  }

  private static long markOf(long lowOrEntry) {
    return lowOrEntry & ~(long) LAST_ROW;
  }

  private static int rowOf(long entry) {
    return (int) entry & LAST_ROW;
  }

  private static int home(long[] table, long lowOrEntry) {
    return (int) Math.unsignedMultiplyHigh(markOf(lowOrEntry), table.length);
  }

  private static int next(long[] table, int at) {
    return at + 1 == table.length ? 0 : at + 1;
  }
}
