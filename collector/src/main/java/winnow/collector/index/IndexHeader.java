package winnow.collector.index;

import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/** The index's format, and how many rows it has and has lost since it was last compacted. */
public final class IndexHeader {
  private static final int FORMAT = 5;
  private static final int OLDEST_FORMAT = 2;
  private static final byte[] KEY = Keys.of('f');

  private final Rows stored;
  private long rows;
  private long removed;
  private boolean changed;

  IndexHeader(Rows stored) {
    this.stored = stored;
    byte[] saved = stored.get(KEY);
    changed = saved == null;
    if (saved != null) {
      Decoder in = new Decoder(saved).requireFormat(FORMAT, "the index");
      rows = in.number();
      removed = in.number();
    }
  }

  /** Whether an earlier release wrote the table. It gave one that never had a row no header. */
  static boolean isOfOldFormat(KeyValueReader table) {
    byte[] saved = table.get(KEY);
    return saved == null || new Decoder(saved).format(OLDEST_FORMAT, FORMAT, "the index") < FORMAT;
  }

  private static byte[] encode(long rows, long removed) {
    return new Encoder().number(FORMAT).number(rows).number(removed).toArray();
  }

  public long rows() {
    return rows;
  }

  public long removed() {
    return removed;
  }

  void rowAdded() {
    rows++;
    changed = true;
  }

  void rowRemoved() {
    rows--;
    removed++;
    changed = true;
  }

  public void compacted(long removedRows) {
    removed -= removedRows;
    changed = true;
  }

  void flush() {
    if (changed) {
      stored.put(KEY, encode(rows, removed));
      changed = false;
    }
  }
}
