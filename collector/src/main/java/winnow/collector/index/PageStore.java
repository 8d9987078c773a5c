package winnow.collector.index;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import java.util.Objects;
import winnow.model.Ids;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/**
 * One partition's stored {@link Page pages}, behind a cache of a fixed size in bytes.
 *
 * <p>Work that keeps missing in one block of ids is going through all of it, so the rest of the
 * block is then read by one scan, at a fraction of the cost of a lookup for each page.
 */
final class PageStore {
  static final char KIND = 'p';

  private static final int CACHE_BYTES = 2 << 20;
  private static final int ENTRY_BYTES = 48;
  private static final int PAGES_A_BLOCK = 1 << (Ids.BLOCK_BITS - Page.ID_BITS);

  /** More than a document spans, so that everyday work reads only what it needs. */
  private static final int MISSES_BEFORE_A_SCAN = 6;

  private final Rows stored;
  private final Long2ObjectLinkedOpenHashMap<byte[]> cache = new Long2ObjectLinkedOpenHashMap<>();
  private long cachedBytes;
  private long missedBlock;
  private int misses;

  PageStore(Rows stored) {
    this.stored = stored;
  }

  static byte[] key(long number) {
    return Keys.of(KIND, number);
  }

  byte[] get(long number) {
    byte[] page = cache.getAndMoveToLast(number);
    if (page != null) {
      return page;
    }
    long block = number / PAGES_A_BLOCK;
    misses = block == missedBlock ? misses + 1 : 1;
    missedBlock = block;
    if (misses == MISSES_BEFORE_A_SCAN) {
      return readBlock(block * PAGES_A_BLOCK)[(int) (number % PAGES_A_BLOCK)];
    }
    page = Objects.requireNonNullElse(stored.get(key(number)), Page.EMPTY);
    remember(number, page);
    return page;
  }

  void put(long number, byte[] page) {
    if (Page.isEmpty(page)) {
      stored.delete(key(number));
    } else {
      stored.put(key(number), page);
    }
    remember(number, page);
  }

  private byte[][] readBlock(long first) {
    byte[][] pages = new byte[PAGES_A_BLOCK][];
    Arrays.fill(pages, Page.EMPTY);
    try (KeyValueReader.Scan scan = stored.scan(key(first), key(first + PAGES_A_BLOCK))) {
      while (scan.next()) {
        pages[(int) (Keys.number(scan.key(), 0) - first)] = scan.value();
      }
    }
    for (int i = 0; i < pages.length; i++) {
      remember(first + i, pages[i]);
    }
    return pages;
  }

  private void remember(long number, byte[] page) {
    byte[] before = cache.putAndMoveToLast(number, page);
    cachedBytes += page.length + (before == null ? ENTRY_BYTES : -before.length);
    while (cachedBytes > CACHE_BYTES) {
      cachedBytes -= cache.removeFirst().length + ENTRY_BYTES;
    }
  }
}
