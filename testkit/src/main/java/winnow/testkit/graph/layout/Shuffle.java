package winnow.testkit.graph.layout;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * A random permutation of the numbers below a size, which takes no memory. It scrambles a number's
 * bits by steps that can be undone, and repeats that until the result is below the size again.
 */
final class Shuffle implements Placement {
  private static final int ROUNDS = 4;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** The product of this and the multiplier is 1, in any number of low bits. */
  private static final long INVERSE = 0xF1DE83E19937733DL;

  private final long size;
  private final long mask;
  private final int shift;
  private final long[] keys = new long[ROUNDS];

  Shuffle(long seed, long size) {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(Math.max(1, size - 1));
    this.size = size;
    mask = (1L << bits) - 1;
    // A shift by at least half of the bits undoes itself.
    shift = Math.ceilDiv(bits, 2);
    for (int round = 0; round < ROUNDS; round++) {
      keys[round] = HashCommon.murmurHash3(HashCommon.murmurHash3(seed) + round + 1);
    }
  }

  @Override
  public long position(long slot) {
    long value = slot;
    do {
      for (long key : keys) {
        value = (value * MULTIPLIER + key) & mask;
        value ^= value >>> shift;
      }
    } while (value >= size);
    return value;
  }

  @Override
  public long slot(long position) {
    long value = position;
    do {
      for (int round = ROUNDS - 1; round >= 0; round--) {
        value ^= value >>> shift;
        value = ((value - keys[round]) * INVERSE) & mask;
      }
    } while (value >= size);
    return value;
  }
}
