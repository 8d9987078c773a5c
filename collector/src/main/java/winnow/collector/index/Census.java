package winnow.collector.index;

import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.replica.Rows;
import winnow.runtime.Keys;

/** The index's format, and how many rows it has and has lost since it was last compacted. */
final class Census {
  private static final int FORMAT = 2;
  private static final byte[] KEY = Keys.of('f');

  private final Rows stored;
  private long rows;
  private long removed;
  private boolean changed;

  Census(Rows stored) {
    this.stored = stored;
    byte[] saved = stored.get(KEY);
    if (saved != null) {
      Decoder in = new Decoder(saved).requireFormat(FORMAT, "the index");
      rows = in.number();
      removed = in.number();
    }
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
      stored.put(KEY, new Encoder().number(FORMAT).number(rows).number(removed).toArray());
      changed = false;
    }
  }
}
