package winnow.model.codec;

import java.nio.ByteBuffer;
import java.util.Arrays;
import winnow.model.IdSet;
import winnow.model.Ids;

/** Reads what {@link Encoder} wrote. No length is believed beyond the bytes that are left. */
public final class Decoder {
  private final byte[] buffer;
  private int at;
  private int schema;

  public Decoder(byte[] buffer) {
    this(buffer, Codec.BASE_SCHEMA);
  }

  /** For bytes that were written in an earlier schema version, and do not say so themselves. */
  public Decoder(byte[] buffer, int schema) {
    this.buffer = buffer;
    this.schema = schema;
  }

  /** Reads the number that opens a stored record, and refuses any other than {@code known}. */
  public Decoder requireFormat(int known, String what) {
    format(known, known, what);
    return this;
  }

  /** Reads the number that opens a stored record, and refuses one outside the given range. */
  public int format(int oldest, int newest, String what) {
    long format = number();
    if (format < oldest || format > newest) {
      throw new Malformed(
          "%s has format %d and this version reads format %d; upgrade this node"
              .formatted(what, format, newest));
    }
    return (int) format;
  }

  /** Reads a schema version, which holds for all that follows. */
  public Decoder readSchema(String what) {
    schema = format(1, Codec.SCHEMA, what);
    return this;
  }

  int schema() {
    return schema;
  }

  public long number() {
    long value = 0;
    for (int shift = 0; shift < 64 && at < buffer.length; shift += 7) {
      byte next = buffer[at++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new Malformed("a number is cut short or too long at byte " + at);
  }

  public long signed() {
    long value = number();
    return (value >>> 1) ^ -(value & 1);
  }

  /** The number of items that follow, each of which takes at least a byte. */
  public int count() {
    long count = number();
    if (count < 0 || count > remaining()) {
      throw new Malformed(count + " items cannot fit in the " + remaining() + " bytes left");
    }
    return (int) count;
  }

  public long[] numbers(long base) {
    long[] values = new long[count()];
    numbers(base, values, values.length);
    return values;
  }

  /** The next so many of such a list, whose count has been read. {@code base} is the one before. */
  public void numbers(long base, long[] into, int count) {
    // Most steps take a byte or two, and a position in a field would make those twice as slow.
    byte[] bytes = buffer;
    int next = at;
    for (int i = 0; i < count; i++) {
      long value;
      if (next < bytes.length && bytes[next] >= 0) {
        value = bytes[next++];
      } else if (next + 1 < bytes.length && bytes[next + 1] >= 0) {
        value = (bytes[next] & 0x7F) | bytes[next + 1] << 7;
        next += 2;
      } else {
        at = next;
        value = number();
        next = at;
      }
      base += (value >>> 1) ^ -(value & 1);
      into[i] = base;
    }
    at = next;
  }

  public IdSet ids() {
    IdSet ids = new IdSet();
    long end = 0;
    for (long length = number(); length != 0; length = number()) {
      long first = end + number();
      if (length == Encoder.BITMAP) {
        addBitmap(first, ids);
        end = Ids.nextBlock(first);
        continue;
      }
      end = first + length;
      if (first < 0 || length < 0 || Ids.block(first) != Ids.block(end - 1)) {
        throw new Malformed("a run of " + length + " ids from " + first + " leaves its block");
      }
      ids.addRun(first, (int) length);
    }
    return ids;
  }

  private void addBitmap(long start, IdSet ids) {
    ByteBuffer bits = ByteBuffer.wrap(bytes());
    if (start < 0
        || start % Encoder.BLOCK_IDS != 0
        || bits.remaining() != Encoder.BLOCK_IDS / Byte.SIZE) {
      throw new Malformed("the bits of the ids from " + start + " are not those of one block");
    }
    for (long word = start / Long.SIZE; bits.hasRemaining(); word++) {
      ids.addWord(word, bits.getLong());
    }
  }

  public byte[] bytes() {
    int length = count();
    at += length;
    return Arrays.copyOfRange(buffer, at - length, at);
  }

  /** Passes over what {@link #numbers} would read. */
  public void skipNumbers() {
    for (int left = count(); left > 0; at++) {
      if (at == buffer.length) {
        throw new Malformed("a list of numbers is cut short at byte " + at);
      }
      left -= buffer[at] >= 0 ? 1 : 0;
    }
  }

  /** Passes over bytes that {@link #count} has vouched for. */
  public void skip(int bytes) {
    at += bytes;
  }

  public int remaining() {
    return buffer.length - at;
  }
}
