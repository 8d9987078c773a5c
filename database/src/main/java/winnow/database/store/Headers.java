package winnow.database.store;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.replica.Rows;

/**
 * The newest header of every object that is not purged, behind a small cache of pages. Any call may
 * write a page back to the rows, so none may be made during a scan.
 */
final class Headers {
  /** More references than this would make every change to a neighbour costly. */
  static final int MAX_INLINE_REFS = 16;

  private static final int CACHED_PAGES = 256;

  private final Rows rows;
  private final @Nullable HeaderPage[] cache = new HeaderPage[CACHED_PAGES];
  private final BitSet changed = new BitSet(CACHED_PAGES);

  Headers(Rows rows) {
    this.rows = rows;
  }

  @Nullable Header get(long id) {
    return page(id).get(id);
  }

  /** Makes this the object's newest version, and returns the one that it replaces. */
  @Nullable Header write(long id, long version, Body body, long[] refs) {
    boolean wide = refs.length > MAX_INLINE_REFS;
    Header previous = set(id, new Header(id, version, body, wide ? null : refs));
    if (wide) {
      rows.put(Header.wideKey(id), Header.wideRow(refs));
    } else {
      dropWideRefs(previous);
    }
    return previous;
  }

  void move(Header header, Body to) {
    set(header.id(), header.with(to));
  }

  /** Returns what was removed. */
  @Nullable Header remove(long id) {
    Header previous = get(id) == null ? null : set(id, null);
    dropWideRefs(previous);
    return previous;
  }

  void flush() {
    for (int slot = changed.nextSetBit(0); slot >= 0; slot = changed.nextSetBit(slot)) {
      writeBack(slot);
    }
  }

  private void dropWideRefs(@Nullable Header header) {
    if (header != null && header.inlineRefs() == null) {
      rows.delete(Header.wideKey(header.id()));
    }
  }

  private @Nullable Header set(long id, @Nullable Header header) {
    HeaderPage page = page(id);
    Header previous = page.get(id);
    page.set(id, header);
    changed.set(slot(page.number()));
    return previous;
  }

  private HeaderPage page(long id) {
    long number = HeaderPage.numberOf(id);
    int slot = slot(number);
    HeaderPage page = cache[slot];
    if (page == null || page.number() != number) {
      writeBack(slot);
      page = HeaderPage.read(rows, number);
      cache[slot] = page;
    }
    return page;
  }

  private void writeBack(int slot) {
    if (changed.get(slot)) {
      Objects.requireNonNull(cache[slot]).write(rows);
      changed.clear(slot);
    }
  }

  private static int slot(long number) {
    return (int) HashCommon.murmurHash3(number) & (CACHED_PAGES - 1);
  }
}
