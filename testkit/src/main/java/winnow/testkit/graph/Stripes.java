package winnow.testkit.graph;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Interleaves two graphs in one range of positions: the subject in runs of 10 to 50, each followed
 * by {@code gap} positions of its neighbour. Either position is computed in constant time, because
 * each two runs add up to {@link #PAIR}.
 */
record Stripes(long seed, int gap) {
  static final int PAIR = 60;

  int width() {
    return PAIR + 2 * gap;
  }

  long subject(long index) {
    long stripe = index / PAIR;
    long offset = index % PAIR;
    return stripe * width() + offset + (offset < firstRun(stripe) ? 0 : gap);
  }

  long neighbour(long index) {
    long stripe = index / (2L * gap);
    long offset = index % (2L * gap);
    return stripe * width() + offset + (offset < gap ? firstRun(stripe) : PAIR);
  }

  private int firstRun(long stripe) {
    return 10 + Math.floorMod(HashCommon.murmurHash3(seed + stripe), 41);
  }
}
