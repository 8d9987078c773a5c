package winnow.testkit.graph;

import java.util.function.LongConsumer;

/** A tree whose places are numbered level by level, from 0. */
final class Heap {
  static final int FANOUT = 8;

  private Heap() {}

  static long above(long place) {
    return (place - 1) / FANOUT;
  }

  static void forEachBelow(long place, long size, LongConsumer action) {
    for (long child = place * FANOUT + 1; child <= (place + 1) * FANOUT && child < size; child++) {
      action.accept(child);
    }
  }
}
