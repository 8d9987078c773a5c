package winnow.runtime;

import java.nio.ByteBuffer;

/** Keys that sort by a one-byte kind, then by non-negative numbers. */
public final class Keys {
  private Keys() {}

  public static byte[] of(char kind, long... numbers) {
    ByteBuffer key = ByteBuffer.allocate(1 + Long.BYTES * numbers.length).put((byte) kind);
    for (long number : numbers) {
      key.putLong(number);
    }
    return key.array();
  }

  /** The lowest key above all of this kind. */
  public static byte[] after(char kind) {
    return new byte[] {(byte) (kind + 1)};
  }

  public static long number(byte[] key, int index) {
    return ByteBuffer.wrap(key).getLong(1 + Long.BYTES * index);
  }
}
