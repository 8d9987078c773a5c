package winnow.collector.index;

import winnow.runtime.Loop;

/**
 * Makes a copy's cache of blocks larger while a long search reads it, since each level of a search
 * comes back to the same blocks. The memory is the node's {@link SpareMemory}, if it has any left.
 */
public final class SearchCache {
  /** The most that it borrows, as a multiple of the cache's usual size. */
  private static final int MOST_TIMES = 16;

  private static final long IDLE_MS = 2_000;

  private final Loop loop;
  private final RowTable rows;
  private final SpareMemory.Loan memory;
  private final long usualBytes;
  private long wantedUntilMs;

  SearchCache(Loop loop, RowTable rows, SpareMemory spare, long usualBytes) {
    this.loop = loop;
    this.rows = rows;
    this.usualBytes = usualBytes;
    memory = spare.new Loan();
  }

  /** Called for each request of a long search. It grows by steps, so that copies share alike. */
  public void grow() {
    wantedUntilMs = loop.millis() + IDLE_MS;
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
    while (loop.millis() < wantedUntilMs) {
      loop.sleep(IDLE_MS);
    }
    rows.setExtraBytes(0);
    close();
  }
}
