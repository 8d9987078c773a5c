package winnow.model.codec;

import java.nio.ByteBuffer;
import java.util.Arrays;
import winnow.model.IdSet;
import winnow.model.Ids;

/** A growing buffer of variable-length numbers, id lists and bytes. {@link Decoder} reads it. */
public final class Encoder {
  static final int BLOCK_IDS = 1 << Ids.BLOCK_BITS;

  /** A length that no run of ids has. Schemas before 4 never wrote it. */
  static final int BITMAP = BLOCK_IDS + 1;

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

  /**
   * Runs as (length, gap since the last run), closed by a length of zero. A block whose runs would
   * take more room than its bits is {@link #BITMAP}, the gap to its start, and those bits.
   */
  public Encoder ids(IdSet ids) {
    var runs = new RunWriter(ids);
    ids.forEachRun(runs);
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
      // A large array is usually followed by a few more fields, which should not double the buffer.
      int wanted = size + more + more / 16 + 64;
      buffer = Arrays.copyOf(buffer, Math.max(buffer.length * 2, wanted));
    }
  }

  /** Writes runs, and goes back to write a bitmap once a block's have become too many. */
  private final class RunWriter implements IdSet.RunConsumer {
    private static final int MOST_BYTES_A_BLOCK = BLOCK_IDS / Byte.SIZE + 16;

    private final IdSet ids;
    private long end;
    private long block = -1;
    private long endBeforeBlock;
    private int sizeBeforeBlock;

    RunWriter(IdSet ids) {
      this.ids = ids;
    }

    @Override
    public void accept(long first, int length) {
      if (Ids.block(first) != block) {
        block = Ids.block(first);
        endBeforeBlock = end;
        sizeBeforeBlock = size;
      } else if (end == Ids.nextBlock(first)) {
        return;
      }
      number(length).number(first - end);
      end = first + length;
      if (size - sizeBeforeBlock > MOST_BYTES_A_BLOCK) {
        replaceByBitmap(block << Ids.BLOCK_BITS);
      }
    }

    private void replaceByBitmap(long start) {
      ByteBuffer bits = ByteBuffer.allocate(BLOCK_IDS / Byte.SIZE);
      for (long word = start / Long.SIZE; bits.hasRemaining(); word++) {
        bits.putLong(ids.maskOf(word));
      }
      size = sizeBeforeBlock;
      number(BITMAP).number(start - endBeforeBlock).bytes(bits.array());
      end = Ids.nextBlock(start);
    }
  }
}
