package winnow.store.objects;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.model.IdSet;
import winnow.replica.Rows;
import winnow.replica.RowsAhead;
import winnow.runtime.AscendingLookups;
import winnow.store.Totals;

/**
 * The newest header of every object that is not purged, behind a small cache of pages. Any call may
 * write a page back to the rows, so none may be made during a scan.
 *
 * <p>In a cold table, it does not scan for the neighbours of a page that was read ahead, since they
 * would stop the loop.
 */
public final class Headers {
  /** More references than this would make every change to a neighbour costly. */
  public static final int MAX_INLINE_REFS = 16;

  private static final int CACHED_PAGES = 256;

  /** The most that changed pages can take before the rows show them. */
  public static final int MAX_CACHED_BYTES = CACHED_PAGES * HeaderPage.MAX_ROW_BYTES;

  /** A scan takes over once misses run in order for longer than a document's would. */
  private static final int READ_AHEAD_PAGES = 64;

  private static final int MISSES_IN_ORDER = 6;
  private static final int MAX_STEP_PAGES = 3;

  /** A look-up costs about as much as scanning three pages. */
  private static final int PAGES_WORTH_A_SCAN = READ_AHEAD_PAGES / 3;

  private final Rows rows;
  private final Totals totals;
  private final @Nullable HeaderPage[] cache = new HeaderPage[CACHED_PAGES];
  private final boolean[] changed = new boolean[CACHED_PAGES];
  private long lastFetched;
  private int missesInOrder;

  public Headers(Rows rows, Totals totals) {
    this.totals = totals;
    this.rows = rows;
  }

  public @Nullable Header get(long id) {
    return page(id).get(id);
  }

  /** Makes this the object's newest version, and returns the one that it replaces. */
  public @Nullable Header write(
      long id, long version, long originalVersion, Body body, long[] refs) {
    boolean wide = refs.length > MAX_INLINE_REFS;
    Header previous = set(id, new Header(id, version, originalVersion, body, wide ? null : refs));
    if (previous == null) {
      totals.shrinkage.added(Totals.HEADER_BYTES);
    } else if (previous.edited()) {
      totals.shrinkage.removed(EditRows.remove(rows, id));
    }
    if (wide) {
      byte[] row = Header.wideRow(refs);
      totals.shrinkage.added(row.length);
      rows.put(Header.wideKey(id), row);
    } else if (previous != null && previous.inlineRefs() == null) {
      dropWideRefs(id);
    }
    return previous;
  }

  /** Makes a new version, whose edit is to be added to the {@link EditRows}. */
  void writeEdited(Header previous, long version, Body body) {
    if (previous.inlineRefs() != null) {
      rows.put(Header.wideKey(previous.id()), Header.wideRow(previous.inlineRefs()));
    }
    set(previous.id(), new Header(previous.id(), version, 0, body, null, true, null));
  }

  /** Points the newest version at another copy of its body. */
  public void move(Header newest, Body body) {
    set(
        newest.id(),
        new Header(
            newest.id(),
            newest.version(),
            newest.originalVersion(),
            body,
            newest.inlineRefs(),
            newest.edited(),
            null));
  }

  /** Returns the body that the header named, if there was one. */
  public @Nullable Body remove(long id) {
    HeaderPage page = page(id);
    Body body = page.body(id);
    if (body != null) {
      if (page.isWide(id)) {
        dropWideRefs(id);
      }
      if (page.isEdited(id)) {
        totals.shrinkage.removed(EditRows.remove(rows, id));
      }
      page.set(id, null);
      changed[slot(page.number())] = true;
    }
    return body;
  }

  /**
   * For a caller that goes through ascending ids: if they are dense from this one on, fetches their
   * pages by one scan. Its misses would not look in order, with other callers' between them.
   */
  public void expect(long[] ids, int next) {
    expect(ids, next, READ_AHEAD_PAGES);
  }

  /** The same for one that will go through the rest of this id's block before it waits. */
  public void expectBlock(long[] ids, int next) {
    expect(ids, next, CACHED_PAGES);
  }

  private void expect(long[] ids, int next, int mostPages) {
    long number = HeaderPage.numberOf(ids[next]);
    if (isCached(number) || rows.isCold()) {
      return;
    }
    int wanted = 1;
    for (int i = next + 1; i < ids.length && wanted < PAGES_WORTH_A_SCAN; i++) {
      long page = HeaderPage.numberOf(ids[i]);
      if (page >= number + READ_AHEAD_PAGES) {
        return;
      }
      wanted += page == HeaderPage.numberOf(ids[i - 1]) ? 0 : 1;
    }
    if (wanted == PAGES_WORTH_A_SCAN) {
      readAhead(number, mostPages);
    }
  }

  public void flush() {
    for (int slot = 0; slot < CACHED_PAGES; slot++) {
      writeBack(slot);
    }
  }

  private void dropWideRefs(long id) {
    byte[] key = Header.wideKey(id);
    byte[] row = rows.get(key);
    totals.shrinkage.removed(row == null ? 0 : row.length);
    rows.delete(key);
  }

  private @Nullable Header set(long id, @Nullable Header header) {
    HeaderPage page = page(id);
    Header previous = page.get(id);
    page.set(id, header);
    changed[slot(page.number())] = true;
    return previous;
  }

  /** The page that has the id. It is valid until the next call. */
  public HeaderPage page(long id) {
    long number = HeaderPage.numberOf(id);
    if (!isCached(number)) {
      fetch(id);
    }
    return Objects.requireNonNull(cache[slot(number)]);
  }

  /** Like {@link #page}, for a pass that only reads. It leaves the cache as it is. */
  public HeaderPage peek(long id, AscendingLookups lookups) {
    long number = HeaderPage.numberOf(id);
    if (isCached(number)) {
      return page(id);
    }
    return rows.isCold()
        ? HeaderPage.read(rows, number)
        : HeaderPage.of(number, lookups.get(number));
  }

  /** For a pass over the pages of these ids. */
  public RowsAhead ahead(IdSet ids) {
    return new RowsAhead(
        rows, ids::next, HeaderPage::lastIdBeside, id -> HeaderPage.touch(rows, id));
  }

  private void fetch(long id) {
    long number = HeaderPage.numberOf(id);
    long step = number - lastFetched;
    missesInOrder = step > 0 && step <= MAX_STEP_PAGES ? missesInOrder + 1 : 0;
    if (missesInOrder < MISSES_IN_ORDER
        || rows.wasReadAhead(id, it -> HeaderPage.touch(rows, it))) {
      admit(HeaderPage.read(rows, number));
      lastFetched = number;
    } else {
      readAhead(number, READ_AHEAD_PAGES);
    }
  }

  private void readAhead(long number, int mostPages) {
    // These pages have distinct slots, so none is written back after it was scanned.
    int count = (int) Math.min(mostPages, CACHED_PAGES - number % CACHED_PAGES);
    for (HeaderPage page : HeaderPage.read(rows, number, count)) {
      if (!isCached(page.number())) {
        admit(page);
      }
    }
    lastFetched = number + count - 1;
  }

  private boolean isCached(long number) {
    HeaderPage page = cache[slot(number)];
    return page != null && page.number() == number;
  }

  private void admit(HeaderPage page) {
    int slot = slot(page.number());
    writeBack(slot);
    cache[slot] = page;
  }

  private void writeBack(int slot) {
    if (changed[slot]) {
      Objects.requireNonNull(cache[slot]).write(rows);
      changed[slot] = false;
    }
  }

  /** Consecutive pages get consecutive slots, from a start that differs for each block of them. */
  private static int slot(long number) {
    return (int) (number + HashCommon.murmurHash3(number / CACHED_PAGES)) & (CACHED_PAGES - 1);
  }
}
