package winnow.collector.index;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/**
 * The rows of one partition, stored as {@link Page pages}.
 *
 * <p>Objects made together tend to die together, so a sweep or a purge pays for one lookup or one
 * deletion for each page. A stored value for each object writes less for a lone update, but costs a
 * burst many times more.
 */
final class RowTable {
  private static final Page NO_PAGE = new Page(-1, Page.EMPTY);

  private final PageStore pages;
  private Page open = NO_PAGE;

  RowTable(Rows stored, Limits limits) {
    pages = new PageStore(stored, limits.cacheBytes());
  }

  /** Up to {@code limit} flushed rows, ascending from {@code from}. */
  static List<Row> scan(KeyValueReader stored, long from, int limit) {
    List<Row> rows = new ArrayList<>();
    try (KeyValueReader.Scan scan =
        stored.scan(PageStore.key(Page.numberOf(from)), Keys.after(PageStore.KIND))) {
      while (rows.size() < limit && scan.next()) {
        Page page = new Page(Keys.number(scan.key(), 0), scan.value());
        long first = page.number() << Page.ID_BITS;
        for (long id = Math.max(first, from);
            id - first < Page.SLOTS && rows.size() < limit;
            id++) {
          Row row = page.row(id);
          if (row != null) {
            rows.add(row);
          }
        }
      }
    }
    return rows;
  }

  @Nullable Row get(long id) {
    return pageOf(id).row(id);
  }

  void put(Row row) {
    pages.set(pageOf(row.id()), row.id(), row);
  }

  void remove(long id) {
    pages.set(pageOf(id), id, null);
  }

  void flush() {
    pages.flush();
  }

  private Page pageOf(long id) {
    long number = Page.numberOf(id);
    if (number != open.number()) {
      open = pages.get(number);
    }
    return open;
  }
}
