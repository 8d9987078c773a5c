package winnow.store.objects;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Rules out nearly every id that is not in a set, several times as fast as the set does. A pass
 * over a wide list asks it first.
 */
final class IdFilter {
  private static final int LEAST_WORDS = 64;
  private static final int MOST_BITS = 21;
  private static final int MOST_WORDS = (1 << MOST_BITS) / Long.SIZE;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private final long[] words;

  IdFilter(LongSet ids) {
    words =
        new long[HashCommon.nextPowerOfTwo(Math.clamp(2L * ids.size(), LEAST_WORDS, MOST_WORDS))];
    ids.forEach(
        (long id) -> {
          int bit = bitOf(id);
          words[(bit >>> 6) & (words.length - 1)] |= 1L << bit;
        });
  }

  boolean mayHave(long id) {
    int bit = bitOf(id);
    return (words[(bit >>> 6) & (words.length - 1)] & (1L << bit)) != 0;
  }

  /** The first place in a range whose id may be in the set, or the range's end. */
  int nextIn(long[] ids, int from, int to) {
    for (int at = from; at < to; at++) {
      if (mayHave(ids[at])) {
        return at;
      }
    }
    return to;
  }

  private static int bitOf(long id) {
    return (int) ((id * GOLDEN_RATIO) >>> (Long.SIZE - MOST_BITS));
  }
}
