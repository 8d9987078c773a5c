package winnow.collector.index;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/**
 * The rows of one partition, stored as {@link Page pages}, behind a small write-back cache.
 *
 * <p>Objects made together tend to die together, so a sweep or a purge pays for one lookup or one
 * deletion for each page. A stored value for each object writes less for a lone update, but costs a
 * burst many times more.
 */
final class RowTable {
  private static final char KIND = 'p';
  private static final int CACHE_BITS = 12;
  private static final long NO_PAGE = -1;

  private final Rows stored;
  private final long[] numbers = new long[1 << CACHE_BITS];
  private final byte[][] pages = new byte[numbers.length][];
  private final BitSet changed = new BitSet();

  RowTable(Rows stored) {
    this.stored = stored;
    Arrays.fill(numbers, NO_PAGE);
  }

  /** Up to {@code limit} flushed rows, ascending from {@code from}. */
  static List<Row> scan(KeyValueReader stored, long from, int limit) {
    List<Row> rows = new ArrayList<>();
    try (KeyValueReader.Scan scan = stored.scan(key(Page.numberOf(from)), Keys.after(KIND))) {
      while (rows.size() < limit && scan.next()) {
        long first = Keys.number(scan.key(), 0) << Page.ID_BITS;
        byte[] page = scan.value();
        for (long id = Math.max(first, from);
            id - first < Page.SLOTS && rows.size() < limit;
            id++) {
          Row row = Page.row(page, id);
          if (row != null) {
            rows.add(row);
          }
        }
      }
    }
    return rows;
  }

  @Nullable Row get(long id) {
    return Page.row(pages[load(id)], id);
  }

  void put(Row row) {
    change(row.id(), row);
  }

  void remove(long id) {
    change(id, null);
  }

  void flush() {
    changed.stream().forEach(this::write);
    changed.clear();
  }

  private void change(long id, @Nullable Row row) {
    int line = load(id);
    pages[line] = Page.with(pages[line], id, row);
    changed.set(line);
  }

  /** Returns the cache line that now holds the id's page. */
  private int load(long id) {
    long number = Page.numberOf(id);
    int line = (int) (HashCommon.mix(number) >>> (Long.SIZE - CACHE_BITS));
    if (numbers[line] != number) {
      if (changed.get(line)) {
        write(line);
        changed.clear(line);
      }
      pages[line] = Objects.requireNonNullElse(stored.get(key(number)), Page.EMPTY);
      numbers[line] = number;
    }
    return line;
  }

  private void write(int line) {
    if (Page.isEmpty(pages[line])) {
      stored.delete(key(numbers[line]));
    } else {
      stored.put(key(numbers[line]), pages[line]);
    }
  }

  private static byte[] key(long number) {
    return Keys.of(KIND, number);
  }
}
