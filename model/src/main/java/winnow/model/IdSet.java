package winnow.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.ContainerPointer;
import org.roaringbitmap.IntConsumer;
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

  /** By the ids' high halves. No bitmap is empty, so work follows what the set holds now. */
  private final NavigableMap<Integer, RoaringBitmap> spans = new TreeMap<>();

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
    } else if (length > 1) {
      lowsOrNew(high(first)).add(first & LOW_MASK, (first & LOW_MASK) + length);
    }
  }

  /** Returns whether the id was in the set. */
  public boolean remove(long id) {
    RoaringBitmap lows = spans.get(high(id));
    if (lows == null || !lows.checkedRemove((int) id)) {
      return false;
    }
    dropIfEmpty(high(id), lows);
    return true;
  }

  public boolean contains(long id) {
    RoaringBitmap lows = spans.get(high(id));
    return lows != null && lows.contains((int) id);
  }

  public void addAll(IdSet other) {
    other.spans.forEach((high, theirs) -> lowsOrNew(high).or(theirs));
  }

  public void removeAll(IdSet other) {
    for (int high : sharedSpans(other)) {
      RoaringBitmap lows = lows(high);
      lows.andNot(other.lows(high));
      dropIfEmpty(high, lows);
    }
  }

  public boolean intersects(IdSet other) {
    for (int high : sharedSpans(other)) {
      if (RoaringBitmap.intersects(lows(high), other.lows(high))) {
        return true;
      }
    }
    return false;
  }

  /** A new set of the ids that are in both. */
  public IdSet and(IdSet other) {
    IdSet both = new IdSet();
    for (int high : sharedSpans(other)) {
      both.put(high, RoaringBitmap.and(lows(high), other.lows(high)));
    }
    return both;
  }

  /** A new set of the ids that are not in {@code other}. */
  public IdSet without(IdSet other) {
    IdSet rest = new IdSet();
    spans.forEach(
        (high, lows) -> {
          RoaringBitmap theirs = other.spans.get(high);
          rest.put(high, theirs == null ? lows.clone() : RoaringBitmap.andNot(lows, theirs));
        });
    return rest;
  }

  public IdSet copy() {
    return without(new IdSet());
  }

  /** Removes and returns the lowest {@code count} ids, or all if there are fewer. */
  public IdSet take(int count) {
    IdSet taken = new IdSet();
    while (count > 0 && !isEmpty()) {
      int high = spans.firstKey();
      RoaringBitmap lows = lows(high);
      RoaringBitmap lowest = lows.limit(count);
      lows.remove(0L, (lowest.last() & LOW_MASK) + 1);
      dropIfEmpty(high, lows);
      count -= lowest.getCardinality();
      taken.put(high, lowest);
    }
    return taken;
  }

  /** The lowest id at or above {@code from}, or -1. */
  public long next(long from) {
    for (var span = spans.ceilingEntry(high(from));
        span != null;
        span = spans.higherEntry(span.getKey())) {
      long low = span.getValue().nextValue(span.getKey() == high(from) ? (int) from : 0);
      if (low >= 0) {
        return base(span.getKey()) | low;
      }
    }
    return -1;
  }

  public boolean isEmpty() {
    return spans.isEmpty();
  }

  public long size() {
    long size = 0;
    for (RoaringBitmap lows : spans.values()) {
      size += lows.getLongCardinality();
    }
    return size;
  }

  /** Visits the ids in ascending order. */
  public void forEach(LongConsumer action) {
    spans.forEach(
        (high, lows) -> {
          long base = base(high);
          lows.forEach((IntConsumer) low -> action.accept(base | (low & LOW_MASK)));
        });
  }

  /** Visits the ids in ascending runs, which end at block boundaries. */
  public void forEachRun(RunConsumer action) {
    spans.forEach(
        (high, lows) -> {
          for (ContainerPointer at = lows.getContainerPointer();
              at.getContainer() != null;
              at.advance()) {
            Runs.visit(at.getContainer(), base(high) | ((long) at.key() << 16), action);
          }
        });
  }

  /** Visits the lowest id in each block that has any, ascending. */
  public void forEachBlock(LongConsumer action) {
    for (long id = next(0); id >= 0; ) {
      action.accept(id);
      long nextBlock = Ids.nextBlock(id);
      id = nextBlock < 0 ? -1 : next(nextBlock);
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

  private static long base(int high) {
    return (long) high << 32;
  }

  private RoaringBitmap lows(int high) {
    return Objects.requireNonNull(spans.get(high));
  }

  private RoaringBitmap lowsOrNew(int high) {
    return spans.computeIfAbsent(high, _ -> new RoaringBitmap());
  }

  private void put(int high, RoaringBitmap lows) {
    if (!lows.isEmpty()) {
      spans.put(high, lows);
    }
  }

  private void dropIfEmpty(int high, RoaringBitmap lows) {
    if (lows.isEmpty()) {
      spans.remove(high);
    }
  }

  /** Takes time by the smaller set. */
  private List<Integer> sharedSpans(IdSet other) {
    if (other.spans.size() < spans.size()) {
      return other.sharedSpans(this);
    }
    List<Integer> shared = new ArrayList<>(spans.keySet());
    shared.removeIf(high -> !other.spans.containsKey(high));
    return shared;
  }
}
