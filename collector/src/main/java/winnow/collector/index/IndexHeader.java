package winnow.collector.index;

import java.util.List;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.replica.Rows;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;

/** The index's format, and how many rows it has and has lost since it was last compacted. */
final class IndexHeader {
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
    if (saved != null) {
      Decoder in = new Decoder(saved).requireFormat(FORMAT, "the index");
      rows = in.number();
      removed = in.number();
    }
  }

  /** Marks an older table as of this format, so that no older release opens it half converted. */
  static void raiseFormat(KeyValues table) {
    byte[] saved = table.get(KEY);
    if (saved != null) {
      Decoder in = new Decoder(saved);
      if (in.format(OLDEST_FORMAT, FORMAT, "the index") < FORMAT) {
        table.write(List.of(new KeyValues.Change(KEY, encode(in.number(), in.number()))));
      }
    }
  }

  private static byte[] encode(long rows, long removed) {
    return new Encoder().number(FORMAT).number(rows).number(removed).toArray();
  }

  long rows() {
    return rows;
  }

  long removed() {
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

  void compacted(long removedRows) {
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
