package winnow.collector.index;

import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.replica.Rows;
import winnow.replica.compacting.Shrinkage;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/** The index's format, and how many rows it has, and by how many it has shrunk. */
public final class IndexHeader {
  /** About what one row takes in the table. */
  public static final int ROW_BYTES = 16;

  private static final int FORMAT = 5;
  private static final int OLDEST_FORMAT = 2;
  private static final byte[] KEY = Keys.of('f');

  private final Rows stored;
  private final Shrinkage shrinkage = new Shrinkage();
  private long rows;
  private long savedShrinkage;
  private boolean changed;

  IndexHeader(Rows stored) {
    this.stored = stored;
    byte[] saved = stored.get(KEY);
    changed = saved == null;
    if (saved != null) {
      Decoder in = new Decoder(saved).requireFormat(FORMAT, "the index");
      rows = in.number();
      savedShrinkage = in.number() * ROW_BYTES;
      shrinkage.restore(savedShrinkage);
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

  Shrinkage shrinkage() {
    return shrinkage;
  }

  void rowAdded() {
    rows++;
    shrinkage.added(ROW_BYTES);
    changed = true;
  }

  void rowRemoved() {
    rows--;
    shrinkage.removed(ROW_BYTES);
    changed = true;
  }

  void flush() {
    if (changed || savedShrinkage != shrinkage.bytes()) {
      savedShrinkage = shrinkage.bytes();
      stored.put(KEY, encode(rows, savedShrinkage / ROW_BYTES));
      changed = false;
    }
  }
}
