package winnow.store;

import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.replica.Rows;
import winnow.runtime.Keys;

/**
 * Keeps in a row when some work fell due that no {@link Backlog} dates, so that its lag outlasts a
 * restart. There is no row while nothing is due.
 */
public final class SavedDueTime {
  public static final long NOT_DUE = Long.MAX_VALUE;

  private final Rows rows;
  private final byte[] key;
  private long dueMs;

  public SavedDueTime(Rows rows, char kind) {
    this.rows = rows;
    key = Keys.of(kind);
    byte[] row = rows.get(key);
    dueMs = row == null ? NOT_DUE : new Decoder(row).number();
  }

  public boolean isDue() {
    return dueMs != NOT_DUE;
  }

  /** On the log's clock; {@code nowMs} if nothing is due. */
  public long settledMs(long nowMs) {
    return Math.min(dueMs, nowMs);
  }

  public void set(long clockMs) {
    if (clockMs == dueMs) {
      return;
    }
    dueMs = clockMs;
    if (isDue()) {
      rows.put(key, new Encoder().number(dueMs).toArray());
    } else {
      rows.delete(key);
    }
  }
}
