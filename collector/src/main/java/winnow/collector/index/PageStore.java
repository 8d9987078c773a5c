package winnow.collector.index;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.model.Ids;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/**
 * One partition's stored {@link Page pages}, behind a cache of a fixed size in bytes. A changed
 * page is written when it leaves the cache, or at a {@link #flush}.
 *
 * <p>Work that keeps missing in one block of ids, on pages close together or on many, is going
 * through all of it. The rest of the block is then read by one scan, at a fraction of the cost of a
 * lookup for each page.
 */
final class PageStore {
  static final char KIND = 'p';

  private static final int PAGES_A_BLOCK = 1 << (Ids.BLOCK_BITS - Page.ID_BITS);

  /** More than a document spans, so that everyday work reads only what it needs. */
  private static final int CLOSE_MISSES_BEFORE_A_SCAN = 6;

  private static final int CLOSE_PAGES = 4;

  /** About as many lookups as cost the same as the scan. */
  private static final int MISSES_BEFORE_A_SCAN = PAGES_A_BLOCK / 4;

  private final Rows stored;
  private final int cacheBytes;
  private final Long2ObjectLinkedOpenHashMap<Page> cache = new Long2ObjectLinkedOpenHashMap<>();
  private long cachedBytes;
  private long lastMissed;
  private int misses;
  private int closeMisses;

  PageStore(Rows stored, int cacheBytes) {
    this.stored = stored;
    this.cacheBytes = cacheBytes;
  }

  static byte[] key(long number) {
    return Keys.of(KIND, number);
  }

  /** The page may be used until another is asked for. */
  Page get(long number) {
    while (cachedBytes > cacheBytes) {
      Page oldest = cache.removeFirst();
      write(oldest);
      cachedBytes -= oldest.weight();
    }
    Page page = cache.getAndMoveToLast(number);
    if (page != null) {
      return page;
    }
    if (isWorthAScan(number)) {
      readBlock(number / PAGES_A_BLOCK * PAGES_A_BLOCK);
    } else {
      remember(number, stored.get(key(number)));
    }
    return cache.getAndMoveToLast(number);
  }

  /** Null removes the row. */
  void set(Page page, long id, @Nullable Row row) {
    cachedBytes -= page.weight();
    page.set(id, row);
    cachedBytes += page.weight();
  }

  void flush() {
    cache.values().forEach(this::write);
  }

  private void write(Page page) {
    if (page.isChanged()) {
      cachedBytes -= page.weight();
      byte[] bytes = page.save();
      cachedBytes += page.weight();
      if (Page.isEmpty(bytes)) {
        stored.delete(key(page.number()));
      } else {
        stored.put(key(page.number()), bytes);
      }
    }
  }

  private boolean isWorthAScan(long missed) {
    boolean sameBlock = missed / PAGES_A_BLOCK == lastMissed / PAGES_A_BLOCK;
    misses = sameBlock ? misses + 1 : 1;
    closeMisses = sameBlock && Math.abs(missed - lastMissed) <= CLOSE_PAGES ? closeMisses + 1 : 1;
    lastMissed = missed;
    return closeMisses == CLOSE_MISSES_BEFORE_A_SCAN || misses == MISSES_BEFORE_A_SCAN;
  }

  private void readBlock(long first) {
    try (KeyValueReader.Scan scan = stored.scan(key(first), key(first + PAGES_A_BLOCK))) {
      while (scan.next()) {
        remember(Keys.number(scan.key(), 0), scan.value());
      }
    }
    for (int i = 0; i < PAGES_A_BLOCK; i++) {
      remember(first + i, null);
    }
  }

  /** A page that is in the cache may be newer than the stored one. */
  private void remember(long number, byte @Nullable [] bytes) {
    if (!cache.containsKey(number)) {
      Page page = new Page(number, Objects.requireNonNullElse(bytes, Page.EMPTY));
      cache.put(number, page);
      cachedBytes += page.weight();
    }
  }
}
