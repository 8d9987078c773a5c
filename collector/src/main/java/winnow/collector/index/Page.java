package winnow.collector.index;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;

/**
 * The stored form of the rows of consecutive ids: a base TID, then for each id its row's length and
 * bytes. An absent row has length 0. A page's bytes never change.
 */
final class Page {
  static final int ID_BITS = 5;
  static final int SLOTS = 1 << ID_BITS;

  /** Stands for a page that is not stored. */
  static final byte[] EMPTY = new byte[Long.BYTES + SLOTS];

  private Page() {}

  static long numberOf(long id) {
    return id >>> ID_BITS;
  }

  static boolean isEmpty(byte[] page) {
    return page.length == EMPTY.length;
  }

  static @Nullable Row row(byte[] page, long id) {
    Decoder in = at(page, id);
    return in.count() == 0 ? null : Row.decode(id, in, baseTid(page));
  }

  /** A page with this row in the id's place; with none if it is null. */
  static byte[] with(byte[] page, long id, @Nullable Row row) {
    long baseTid = isEmpty(page) && row != null ? row.used() : baseTid(page);
    byte[] slot = new Encoder(64).bytes(row == null ? new byte[0] : row.encode(baseTid)).toArray();
    Decoder in = at(page, id);
    int from = page.length - in.remaining();
    in.skip(in.count());
    int after = in.remaining();
    return ByteBuffer.allocate(from + slot.length + after)
        .putLong(baseTid)
        .put(page, Long.BYTES, from - Long.BYTES)
        .put(slot)
        .put(page, page.length - after, after)
        .array();
  }

  private static long baseTid(byte[] page) {
    return ByteBuffer.wrap(page).getLong(0);
  }

  private static Decoder at(byte[] page, long id) {
    Decoder in = new Decoder(page);
    in.skip(Long.BYTES);
    for (long before = id & (SLOTS - 1); before > 0; before--) {
      in.skip(in.count());
    }
    return in;
  }
}
