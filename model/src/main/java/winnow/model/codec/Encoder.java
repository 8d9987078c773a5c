package winnow.model.codec;

import java.util.Arrays;
import winnow.model.IdSet;

/** A growing buffer of variable-length numbers, id lists and bytes. {@link Decoder} reads it. */
public final class Encoder {
  private byte[] buffer;
  private int size;
  private int schema = Codec.BASE_SCHEMA;

  public Encoder() {
    this(128);
  }

  public Encoder(int expectedBytes) {
    buffer = new byte[expectedBytes];
  }

  /** Writes a schema version, which holds for all that follows. */
  public Encoder writeSchema(int version) {
    schema = version;
    return number(version);
  }

  int schema() {
    return schema;
  }

  /** Short for small non-negative values. */
  public Encoder number(long value) {
    reserve(10);
    while ((value & ~0x7FL) != 0) {
      buffer[size++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    buffer[size++] = (byte) value;
    return this;
  }

  /** Short for values near zero, of either sign. */
  public Encoder signed(long value) {
    return number((value << 1) ^ (value >> 63));
  }

  /** Short when each value is near the one before it, and the first is near {@code base}. */
  public Encoder numbers(long[] values, long base) {
    number(values.length);
    for (long value : values) {
      signed(value - base);
      base = value;
    }
    return this;
  }

  /** Runs as (length, gap since the last run), closed by a length of zero. */
  public Encoder ids(IdSet ids) {
    long[] end = {0};
    ids.forEachRun(
        (first, length) -> {
          number(length).number(first - end[0]);
          end[0] = first + length;
        });
    return number(0);
  }

  public Encoder bytes(byte[] bytes) {
    return number(bytes.length).raw(bytes, 0, bytes.length);
  }

  /** Without their length, which the reader must know otherwise. */
  public Encoder raw(byte[] bytes, int from, int length) {
    reserve(length);
    System.arraycopy(bytes, from, buffer, size, length);
    size += length;
    return this;
  }

  public int size() {
    return size;
  }

  public byte[] toArray() {
    return Arrays.copyOf(buffer, size);
  }

  private void reserve(int more) {
    if (buffer.length - size < more) {
      buffer = Arrays.copyOf(buffer, Math.max(buffer.length * 2, size + more + 64));
    }
  }
}
