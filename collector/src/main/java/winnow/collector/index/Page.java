package winnow.collector.index;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;

/**
 * The rows of consecutive ids, open for reading and changing. Each costs the same however many of
 * the others are used, so work on a whole page copies it once.
 *
 * <p>It is stored as a base TID, then for each id its row's length and bytes. An absent row has
 * length 0.
 */
final class Page {
  static final int ID_BITS = 5;
  static final int SLOTS = 1 << ID_BITS;

  /** Stands for a page that is not stored. */
  static final byte[] EMPTY = new byte[Long.BYTES + SLOTS];

  private static final byte[] ABSENT = {0};

  private final long number;
  private final byte[] stored;

  /** Where each slot starts in {@code stored}, and where the last one ends. */
  private final int[] starts = new int[SLOTS + 1];

  /** The slots that have been set, each with its length in front; null for the others. */
  private final byte[][] replaced = new byte[SLOTS][];

  private long baseTid;
  private boolean changed;

  Page(long number, byte[] stored) {
    this.number = number;
    this.stored = stored;
    baseTid = ByteBuffer.wrap(stored).getLong();
    Decoder in = new Decoder(stored);
    in.skip(Long.BYTES);
    starts[0] = Long.BYTES;
    for (int slot = 1; slot <= SLOTS; slot++) {
      in.skip(in.count());
      starts[slot] = stored.length - in.remaining();
    }
  }

  static long numberOf(long id) {
    return id >>> ID_BITS;
  }

  static boolean isEmpty(byte[] page) {
    return page.length == EMPTY.length;
  }

  long number() {
    return number;
  }

  boolean isChanged() {
    return changed;
  }

  @Nullable Row row(long id) {
    byte[] slot = replaced[slotOf(id)];
    Decoder in = new Decoder(slot == null ? stored : slot);
    in.skip(slot == null ? starts[slotOf(id)] : 0);
    return in.count() == 0 ? null : Row.decode(id, in, baseTid);
  }

  void put(Row row) {
    if (!changed && isEmpty(stored)) {
      baseTid = row.used();
    }
    byte[] bytes = row.encode(baseTid);
    replace(row.id(), new Encoder(bytes.length + Long.BYTES + 2).bytes(bytes).toArray());
  }

  void remove(long id) {
    replace(id, ABSENT);
  }

  byte[] encode() {
    int length = stored.length;
    for (int slot = 0; slot < SLOTS; slot++) {
      length += replaced[slot] == null ? 0 : replaced[slot].length - storedLength(slot);
    }
    ByteBuffer out = ByteBuffer.allocate(length).putLong(baseTid);
    int copied = Long.BYTES;
    for (int slot = 0; slot < SLOTS; slot++) {
      if (replaced[slot] != null) {
        out.put(stored, copied, starts[slot] - copied).put(replaced[slot]);
        copied = starts[slot + 1];
      }
    }
    return out.put(stored, copied, stored.length - copied).array();
  }

  private void replace(long id, byte[] slot) {
    replaced[slotOf(id)] = slot;
    changed = true;
  }

  private int storedLength(int slot) {
    return starts[slot + 1] - starts[slot];
  }

  private static int slotOf(long id) {
    return (int) id & (SLOTS - 1);
  }
}
