package winnow.ledger.state;

import winnow.runtime.KeyValues;
import winnow.runtime.Loop;

/**
 * Takes removed rows that held users' data out of a table's files, where they stay until those are
 * compacted. Its owner saves {@link #sinceMs}.
 */
final class RowErasure {
  static final long NEVER = Long.MAX_VALUE;

  /** A compaction also rewrites the rows nearby, so one serves all removals of this time. */
  private static final long ERASE_AFTER_MS = 30_000;

  private final KeyValues table;
  private long sinceMs = NEVER;

  RowErasure(KeyValues table) {
    this.table = table;
  }

  /** The log's clock since when the files may hold a removed row, or {@link #NEVER}. */
  long sinceMs() {
    return sinceMs;
  }

  void removedAt(long clockMs) {
    sinceMs = Math.min(sinceMs, clockMs);
  }

  /**
   * In a fiber, between two saves and while no snapshot of the table is held. The range must have
   * all the removed rows. Returns whether it was due.
   */
  boolean runIfDue(Loop loop, long clockMs, byte[] from, byte[] to) {
    if (clockMs - ERASE_AFTER_MS < sinceMs) {
      return false;
    }
    loop.awaitOffloaded(() -> table.compact(from, to));
    sinceMs = NEVER;
    return true;
  }
}
