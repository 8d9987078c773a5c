package winnow.model;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.ContainerPointer;
import org.roaringbitmap.RoaringBitmap;

/**
 * A set of non-negative ids, as one compressed bitmap for each 2^32 of them.
 *
 * <p>Not thread-safe. A set that has been put in a message or a record must not change again.
 */
public final class IdSet {
  /** Receives consecutive ids that share a block. */
  public interface RunConsumer {
    void accept(long first, int length);
  }

  private static final long LOW_MASK = 0xFFFF_FFFFL;

  private int[] highs = new int[0];
  private RoaringBitmap[] lows = new RoaringBitmap[0];

  public static IdSet of(long... ids) {
    IdSet set = new IdSet();
    for (long id : ids) {
      set.add(id);
    }
    return set;
  }

  /** Returns whether the id is new to the set. */
  public boolean add(long id) {
    return lowsOrNew(high(id)).checkedAdd((int) id);
  }

  /** Adds consecutive ids, which must share a block. */
  public void addRun(long first, int length) {
    if (length == 1) {
      lowsOrNew(high(first)).add((int) first);
    } else {
      lowsOrNew(high(first)).add(first & LOW_MASK, (first & LOW_MASK) + length);
    }
  }

  /** Returns whether the id was in the set. */
  public boolean remove(long id) {
    RoaringBitmap bitmap = lows(high(id));
    return bitmap != null && bitmap.checkedRemove((int) id);
  }

  public boolean contains(long id) {
    RoaringBitmap bitmap = lows(high(id));
    return bitmap != null && bitmap.contains((int) id);
  }

  public void addAll(IdSet other) {
    for (int i = 0; i < other.highs.length; i++) {
      lowsOrNew(other.highs[i]).or(other.lows[i]);
    }
  }

  public void removeAll(IdSet other) {
    for (int i = 0; i < highs.length; i++) {
      RoaringBitmap theirs = other.lows(highs[i]);
      if (theirs != null) {
        lows[i].andNot(theirs);
      }
    }
  }

  public boolean intersects(IdSet other) {
    for (int i = 0; i < highs.length; i++) {
      RoaringBitmap theirs = other.lows(highs[i]);
      if (theirs != null && RoaringBitmap.intersects(lows[i], theirs)) {
        return true;
      }
    }
    return false;
  }

  /** A new set of the ids that are in both. */
  public IdSet and(IdSet other) {
    IdSet both = new IdSet();
    for (int i = 0; i < highs.length; i++) {
      RoaringBitmap theirs = other.lows(highs[i]);
      if (theirs != null) {
        both.insert(highs[i], RoaringBitmap.and(lows[i], theirs));
      }
    }
    return both;
  }

  /** A new set of the ids that are not in {@code other}. */
  public IdSet without(IdSet other) {
    IdSet rest = new IdSet();
    for (int i = 0; i < highs.length; i++) {
      RoaringBitmap theirs = other.lows(highs[i]);
      rest.insert(
          highs[i], theirs == null ? lows[i].clone() : RoaringBitmap.andNot(lows[i], theirs));
    }
    return rest;
  }

  public IdSet copy() {
    return without(new IdSet());
  }

  /** Removes and returns the lowest {@code count} ids, or all if there are fewer. */
  public IdSet take(int count) {
    IdSet taken = new IdSet();
    for (int i = 0; i < highs.length && count > 0; i++) {
      RoaringBitmap lowest = lows[i].limit(count);
      if (!lowest.isEmpty()) {
        lows[i].remove(0L, (lowest.last() & LOW_MASK) + 1);
        count -= lowest.getCardinality();
        taken.insert(highs[i], lowest);
      }
    }
    return taken;
  }

  /** The lowest id at or above {@code from}, or -1. */
  public long next(long from) {
    for (int i = 0; i < highs.length; i++) {
      if (highs[i] >= high(from)) {
        long low = lows[i].nextValue(highs[i] == high(from) ? (int) from : 0);
        if (low >= 0) {
          return ((long) highs[i] << 32) | low;
        }
      }
    }
    return -1;
  }

  public boolean isEmpty() {
    for (RoaringBitmap bitmap : lows) {
      if (!bitmap.isEmpty()) {
        return false;
      }
    }
    return true;
  }

  public long size() {
    long size = 0;
    for (RoaringBitmap bitmap : lows) {
      size += bitmap.getLongCardinality();
    }
    return size;
  }

  /** Visits the ids in ascending order. */
  public void forEach(LongConsumer action) {
    for (int i = 0; i < highs.length; i++) {
      long base = (long) highs[i] << 32;
      lows[i].forEach(
          (org.roaringbitmap.IntConsumer) low -> action.accept(base | (low & LOW_MASK)));
    }
  }

  /** Visits the ids in ascending runs, which end at block boundaries. */
  public void forEachRun(RunConsumer action) {
    for (int i = 0; i < highs.length; i++) {
      for (ContainerPointer at = lows[i].getContainerPointer();
          at.getContainer() != null;
          at.advance()) {
        Runs.visit(at.getContainer(), ((long) highs[i] << 32) | ((long) at.key() << 16), action);
      }
    }
  }

  public long[] toArray() {
    long[] ids = new long[Math.toIntExact(size())];
    int[] filled = {0};
    forEach(id -> ids[filled[0]++] = id);
    return ids;
  }

  /** The non-empty share of each partition. */
  public NavigableMap<Integer, IdSet> byPartition(int partitions) {
    NavigableMap<Integer, IdSet> shares = new TreeMap<>();
    forEachRun(
        (first, length) ->
            shares
                .computeIfAbsent(Ids.partition(first, partitions), _ -> new IdSet())
                .addRun(first, length));
    return shares;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof IdSet set && size() == set.size() && without(set).isEmpty();
  }

  @Override
  public int hashCode() {
    return Long.hashCode(size() * 31 + next(0));
  }

  @Override
  public String toString() {
    return size() <= 32 ? Arrays.toString(toArray()) : size() + " ids from " + next(0);
  }

  private static int high(long id) {
    return (int) (id >>> 32);
  }

  private @Nullable RoaringBitmap lows(int high) {
    int at = Arrays.binarySearch(highs, high);
    return at < 0 ? null : lows[at];
  }

  private RoaringBitmap lowsOrNew(int high) {
    RoaringBitmap bitmap = lows(high);
    return bitmap != null ? bitmap : insert(high, new RoaringBitmap());
  }

  private RoaringBitmap insert(int high, RoaringBitmap bitmap) {
    int at = -Arrays.binarySearch(highs, high) - 1;
    int after = highs.length - at;
    highs = Arrays.copyOf(highs, highs.length + 1);
    lows = Arrays.copyOf(lows, lows.length + 1);
    System.arraycopy(highs, at, highs, at + 1, after);
    System.arraycopy(lows, at, lows, at + 1, after);
    highs[at] = high;
    lows[at] = bitmap;
    return bitmap;
  }

  /** Visits the lowest id in each block that has any, ascending. */
  public void forEachBlock(LongConsumer action) {
    for (long id = next(0); id >= 0; ) {
      action.accept(id);
      long nextBlock = (Ids.block(id) + 1) << Ids.BLOCK_BITS;
      id = nextBlock < 0 ? -1 : next(nextBlock);
    }
  }
}
