package winnow.database.store;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import winnow.runtime.DataFile;

/**
 * Chooses the bodies to move out of a region, so that the pages which they share with dead bytes
 * can be punched. It moves only where that returns enough for each byte written, and so never
 * rewrites the long live stretches between holes.
 */
final class Evacuation {
  /** The most bytes that may be written for each byte that comes back. */
  private static final int MAX_COST = 8;

  private static final int PAGE = DataFile.PAGE_BYTES;
  private static final int PAGES = Space.REGION_BYTES / PAGE;
  private static final long IMMOVABLE = 1L << 40;

  private final long base;
  private final long[] bounds;
  private final Ranges dead;

  /** For each owner: the bytes that moving it writes. Zero if it is dead. */
  private final long[] costs;

  Evacuation(long region, Space.Owners owners, Ranges dead) {
    this.base = region * Space.REGION_BYTES;
    this.bounds = owners.bounds();
    this.dead = dead;
    costs = new long[owners.ids().length];
    for (int i = 0; i < costs.length; i++) {
      costs[i] = dead.bytesWithin(bounds[i], bounds[i + 1]) > 0 ? 0 : bounds[i + 1] - bounds[i];
    }
  }

  /** False if no choice of bodies can pay, whatever their sizes. */
  static boolean isPromising(long region, Ranges dead) {
    for (int page = 0; page < PAGES; page++) {
      long start = region * Space.REGION_BYTES + (long) page * PAGE;
      long live = PAGE - dead.bytesWithin(start, start + PAGE);
      if (live > 0 && profit(1, live) > 0) {
        return true;
      }
    }
    return false;
  }

  /**
   * Positions among the owners, ascending.
   *
   * @param bytesAPunch the least that each run of pages must return, beyond paying for its moves
   * @param movable asked only about likely ones
   */
  int[] choose(int bytesAPunch, IntPredicate movable) {
    BitSet asked = new BitSet();
    while (true) {
      BitSet chosen = best(bytesAPunch);
      boolean possible = true;
      for (int i = chosen.nextSetBit(0); i >= 0; i = chosen.nextSetBit(i + 1)) {
        if (!asked.get(i) && !movable.test(i)) {
          costs[i] = IMMOVABLE;
          possible = false;
        }
      }
      if (possible) {
        return chosen.stream().toArray();
      }
      asked.or(chosen);
    }
  }

  /** Whether a choice that ignored the cost of punches would have moved more than these. */
  boolean leavesSome(int[] chosen) {
    return best(0).cardinality() > chosen.length;
  }

  /** The live bodies on the most profitable runs of full pages. */
  private BitSet best(int bytesAPunch) {
    int pages = (int) Math.min(PAGES, (bounds[costs.length] - base) / PAGE);
    long[] costBefore = new long[costs.length + 1];
    for (int i = 0; i < costs.length; i++) {
      costBefore[i + 1] = costBefore[i] + costs[i];
    }
    int[] firstOwner = new int[pages];
    int[] inUseBefore = new int[pages + 1];
    long[] bestBefore = new long[pages + 1];
    int[] runStart = new int[pages];
    for (int last = 0; last < pages; last++) {
      long start = base + (long) last * PAGE;
      firstOwner[last] = ownerAt(start);
      inUseBefore[last + 1] =
          inUseBefore[last] + (dead.bytesWithin(start, start + PAGE) < PAGE ? 1 : 0);
      bestBefore[last + 1] = bestBefore[last];
      runStart[last] = -1;
      long costThrough = costBefore[ownerAt(start + PAGE - 1) + 1];
      for (int first = 0; first <= last; first++) {
        int freed = inUseBefore[last + 1] - inUseBefore[first];
        long total =
            bestBefore[first]
                - (long) bytesAPunch * MAX_COST
                + profit(freed, costThrough - costBefore[firstOwner[first]]);
        if (total > bestBefore[last + 1]) {
          bestBefore[last + 1] = total;
          runStart[last] = first;
        }
      }
    }
    BitSet chosen = new BitSet();
    for (int last = pages - 1; last >= 0; last--) {
      if (runStart[last] >= 0) {
        int lastOwner = ownerAt(base + (last + 1L) * PAGE - 1);
        last = runStart[last];
        for (int i = firstOwner[last]; i <= lastOwner; i++) {
          chosen.set(i, costs[i] > 0);
        }
      }
    }
    return chosen;
  }

  private int ownerAt(long address) {
    int at = Arrays.binarySearch(bounds, address);
    return at < 0 ? -at - 2 : at;
  }

  private static long profit(int pagesFreed, long bytesMoved) {
    return ((long) pagesFreed * PAGE - bytesMoved) * MAX_COST - bytesMoved;
  }
}
