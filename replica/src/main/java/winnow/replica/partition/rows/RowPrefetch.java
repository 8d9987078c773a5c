package winnow.replica.partition.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import winnow.runtime.Loop;
import winnow.runtime.NotInMemory;

/**
 * One call of {@link winnow.replica.Rows#readAhead}. It tries the look-ups against memory, has all
 * that they missed read at once, and tries again those that missed. So it need not know which rows
 * a look-up wants, even where one row names the next.
 */
final class RowPrefetch {
  /** Others run between so many ids. */
  private static final int IDS_A_TURN = 256;

  /** After so many, the caches are taken to be too small, and the reader will wait on the loop. */
  private static final int MOST_ROUNDS = 8;

  /** While the table seems warm, one id in so many is looked up, to notice if it is not. */
  private static final int SAMPLE_EVERY = 16;

  private record LookUp(long id, LongConsumer reads) {}

  private RowPrefetch() {}

  /** In a fiber. */
  static void run(Loop loop, Overlay rows, long[] ids, LongConsumer[] lookUps) {
    for (int i = SAMPLE_EVERY - 1; i < ids.length && !rows.isCold(); i += SAMPLE_EVERY) {
      for (LongConsumer lookUp : lookUps) {
        rows.isInMemory(ids[i], lookUp);
      }
    }
    for (int from = 0; from < ids.length && rows.isCold(); from += IDS_A_TURN) {
      if (from > 0) {
        loop.giveWay();
      }
      List<LookUp> left = new ArrayList<>();
      for (LongConsumer lookUp : lookUps) {
        for (int i = from; i < Math.min(ids.length, from + IDS_A_TURN); i++) {
          left.add(new LookUp(ids[i], lookUp));
        }
      }
      for (int round = 0; round < MOST_ROUNDS && !left.isEmpty(); round++) {
        left = round(rows, left);
      }
    }
  }

  /** In a fiber: returns the look-ups that missed. */
  private static List<LookUp> round(Overlay rows, List<LookUp> lookUps) {
    List<LookUp> missed = new ArrayList<>();
    Map<byte[], NotInMemory> misses = new TreeMap<>(Arrays::compareUnsigned);
    for (LookUp lookUp : lookUps) {
      if (!rows.attempt(lookUp.id(), lookUp.reads(), misses)) {
        missed.add(lookUp);
      }
    }
    if (!misses.isEmpty()) {
      rows.fetch(List.copyOf(misses.values()));
    }
    return missed;
  }
}
