package winnow.collector.index;

import java.util.function.Supplier;
import winnow.runtime.Loop;

/**
 * Makes a copy's cache of blocks larger while a long search reads it, since each level of a search
 * comes back to the same blocks. The memory is the node's {@link SpareMemory}, if it has any left.
 */
public final class SearchCache {
  /** The most that it borrows, as a multiple of the cache's usual size. */
  private static final int MOST_TIMES = 16;

  /** A worker lets its work gather, and the judge comes back for the supports of a border. */
  private static final long IDLE_MS = 8_000;

  private final Loop loop;
  private final RowTable rows;
  private final SpareMemory.Loan memory;
  private final long usualBytes;
  private long wantedUntilMs;
  private int underWay;

  SearchCache(Loop loop, RowTable rows, SpareMemory spare, long usualBytes) {
    this.loop = loop;
    this.rows = rows;
    this.usualBytes = usualBytes;
    memory = spare.new Loan();
  }

  /** In a fiber: runs one request of a long search, which on a busy machine takes seconds. */
  public <T> T during(Supplier<T> request) {
    underWay++;
    grow();
    try {
      return request.get();
    } finally {
      underWay--;
      wantedUntilMs = loop.millis() + IDLE_MS;
    }
  }

  /** By steps, so that copies share alike. */
  private void grow() {
    long before = memory.bytes();
    if (memory.tryResize(Math.min(2 * before + usualBytes, MOST_TIMES * usualBytes))) {
      rows.setExtraBytes(memory.bytes());
      if (before == 0) {
        loop.spawn(this::giveBackOnceIdle);
      }
    }
  }

  void close() {
    memory.resize(0);
  }

  private void giveBackOnceIdle() {
    while (underWay > 0 || loop.millis() < wantedUntilMs) {
      loop.sleep(underWay > 0 ? IDLE_MS : wantedUntilMs - loop.millis());
    }
    rows.setExtraBytes(0);
    close();
  }
}
