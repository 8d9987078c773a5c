package winnow.database.ledger.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.model.log.RequestKey;

/**
 * The request ids that committed lately: 12 million of them at 20,000 commits a second.
 *
 * <p>They live in flat arrays, which the JVM's collector need not trace, and in many small tables,
 * so that growing one does not stall commits. Forgotten entries go when their table is rebuilt.
 */
public final class RecentRequests {
  /** How a request id committed. */
  public record Known(long content, long tid) {}

  private static final int TABLES = 256;

  // An entry is four longs. A TID of 0 marks a free slot.
  private static final int HIGH = 0;
  private static final int LOW = 1;
  private static final int CONTENT = 2;
  private static final int TID = 3;
  private static final int WIDTH = 4;

  private final long[][] tables = new long[TABLES][0];
  private final int[] used = new int[TABLES];
  private final LongArrayList unsaved = new LongArrayList();
  private long forgottenThrough;

  public @Nullable Known find(RequestKey key) {
    long[] table = tables[tableOf(key.high())];
    if (table.length == 0) {
      return null;
    }
    int at = slot(table, key.high(), key.low());
    return table[at + TID] > forgottenThrough
        ? new Known(table[at + CONTENT], table[at + TID])
        : null;
  }

  void add(RequestKey key, long tid) {
    long[] entry = {key.high(), key.low(), key.content(), tid};
    unsaved.addElements(unsaved.size(), entry);
    restore(entry);
  }

  /** The entries added since the last call, in the form that {@link #restore} takes. */
  long[] takeUnsaved() {
    long[] entries = unsaved.toLongArray();
    unsaved.clear();
    return entries;
  }

  void restore(long[] entries) {
    for (int from = 0; from < entries.length; from += WIDTH) {
      int index = tableOf(entries[from + HIGH]);
      if ((used[index] + 1L) * WIDTH * 5 > tables[index].length * 4L) {
        rebuild(index);
      }
      put(index, entries, from);
    }
  }

  void forgetThrough(long tid) {
    forgottenThrough = tid;
  }

  private void rebuild(int index) {
    long[] old = tables[index];
    int[] kept =
        IntStream.iterate(0, at -> at < old.length, at -> at + WIDTH)
            .filter(at -> old[at + TID] > forgottenThrough)
            .toArray();
    tables[index] = new long[(kept.length * 2 + 4) * WIDTH];
    used[index] = 0;
    for (int at : kept) {
      put(index, old, at);
    }
  }

  private void put(int index, long[] entries, int from) {
    long[] table = tables[index];
    int at = slot(table, entries[from + HIGH], entries[from + LOW]);
    if (table[at + TID] == 0) {
      used[index]++;
    }
    System.arraycopy(entries, from, table, at, WIDTH);
  }

  private static int tableOf(long high) {
    return (int) high & (TABLES - 1);
  }

  /** Where the key is, or else the free slot where it belongs. */
  private static int slot(long[] table, long high, long low) {
    int at = (int) Math.unsignedMultiplyHigh(low, table.length / WIDTH) * WIDTH;
    while (table[at + TID] != 0 && (table[at + HIGH] != high || table[at + LOW] != low)) {
      at = at + WIDTH == table.length ? 0 : at + WIDTH;
    }
    return at;
  }
}
