package winnow.collector.index;

import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;

/**
 * The rows of consecutive ids, open for reading and changing. A changed row stays decoded until the
 * page is {@link #save saved}, so a row that every commit touches is encoded once for each save.
 *
 * <p>It is stored as a base TID, then for each id its row's length and bytes. An absent row has
 * length 0.
 */
final class Page {
  static final int ID_BITS = 5;
  static final int SLOTS = 1 << ID_BITS;

  /** Stands for a page that is not stored. */
  static final byte[] EMPTY = new byte[Long.BYTES + SLOTS];

  private static final int OWN_BYTES = 256;
  private static final int ROW_BYTES = 160;
  private static final byte[] ABSENT = {0};

  private final long number;
  private byte[] stored;

  /** Where the first {@code found} slots start in {@code stored}. */
  private final int[] starts = new int[SLOTS + 1];

  private int found = 1;

  /** A bit for each slot whose row is in {@code changedRows}, or is removed if that has null. */
  private int changed;

  private @Nullable Row @Nullable [] changedRows;
  private int changedBytes;

  Page(long number, byte[] stored) {
    this.number = number;
    this.stored = stored;
    starts[0] = Long.BYTES;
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
    return changed != 0;
  }

  /** About how much memory it takes. */
  int weight() {
    return OWN_BYTES + stored.length + changedBytes;
  }

  @Nullable Row row(long id) {
    int slot = slotOf(id);
    if (isChanged(slot)) {
      return changedRow(slot);
    }
    Decoder in = new Decoder(stored);
    in.skip(start(slot));
    int length = in.count();
    return length == 0 ? null : Row.decode(id, in, length, storedBaseTid());
  }

  /** Null removes the row. */
  void set(long id, @Nullable Row row) {
    if (changedRows == null) {
      changedRows = new Row[SLOTS];
      changedBytes = ROW_BYTES;
    }
    int slot = slotOf(id);
    changedBytes += weight(row) - weight(changedRows[slot]);
    changedRows[slot] = row;
    changed |= 1 << slot;
  }

  /** Merges the changes in, and returns the page as it is to be stored. */
  byte[] save() {
    long baseTid = isEmpty(stored) ? firstUse() : storedBaseTid();
    byte[][] slots = new byte[SLOTS][];
    int length = stored.length;
    for (int slot = 0; slot < SLOTS; slot++) {
      if (isChanged(slot)) {
        slots[slot] = encode(changedRow(slot), baseTid);
        length += slots[slot].length - (start(slot + 1) - start(slot));
      }
    }
    ByteBuffer out = ByteBuffer.allocate(length).putLong(baseTid);
    int copied = Long.BYTES;
    for (int slot = 0; slot < SLOTS; slot++) {
      if (isChanged(slot)) {
        out.put(stored, copied, start(slot) - copied).put(slots[slot]);
        copied = start(slot + 1);
      }
    }
    stored = out.put(stored, copied, stored.length - copied).array();
    found = 1;
    changed = 0;
    changedRows = null;
    changedBytes = 0;
    return stored;
  }

  private int start(int slot) {
    if (slot >= found) {
      Decoder in = new Decoder(stored);
      in.skip(starts[found - 1]);
      while (found <= slot) {
        in.skip(in.count());
        starts[found++] = stored.length - in.remaining();
      }
    }
    return starts[slot];
  }

  private long storedBaseTid() {
    return ByteBuffer.wrap(stored).getLong();
  }

  private long firstUse() {
    for (int slot = 0; slot < SLOTS; slot++) {
      Row row = changedRow(slot);
      if (row != null) {
        return row.used();
      }
    }
    return 0;
  }

  private boolean isChanged(int slot) {
    return (changed & 1 << slot) != 0;
  }

  private @Nullable Row changedRow(int slot) {
    return Objects.requireNonNull(changedRows)[slot];
  }

  private static byte[] encode(@Nullable Row row, long baseTid) {
    if (row == null) {
      return ABSENT;
    }
    byte[] bytes = row.encode(baseTid);
    return new Encoder(bytes.length + Long.BYTES + 2).bytes(bytes).toArray();
  }

  private static int weight(@Nullable Row row) {
    return row == null
        ? 0
        : ROW_BYTES
            + Long.BYTES * (row.referents().inline().length + row.referrers().inline().length);
  }

  private static int slotOf(long id) {
    return (int) id & (SLOTS - 1);
  }
}
