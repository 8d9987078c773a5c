package winnow.model;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A set of non-negative ids, as sorted 64-bit words. It takes a quarter of a byte for each id where
 * they are dense, and eight to twelve where they are far apart.
 *
 * <p>Not thread-safe. A set that has been put in a message or a record must not change again.
 */
public final class IdSet {
  /** Receives consecutive ids that share a block. */
  public interface RunConsumer {
    void accept(long first, int length);
  }

  /** Receives the ids {@code 64 * word + i}, for each bit {@code i} of a mask that is not zero. */
  public interface WordConsumer {
    void accept(long word, long mask);
  }

  private static final int FAR_SMALLER = 8;

  private Words words;

  public IdSet() {
    this(new Words());
  }

  private IdSet(Words words) {
    this.words = words;
  }

  public static IdSet of(long... ids) {
    long[] sorted = ids.clone();
    Arrays.sort(sorted);
    IdSet set = new IdSet();
    Words.Cursor end = set.cursor();
    for (long id : sorted) {
      end.add(id >>> 6, 1L << id);
    }
    return set;
  }

  /** Returns whether the id is new to the set. */
  public boolean add(long id) {
    return cursor().add(id >>> 6, 1L << id) != 0;
  }

  /** Adds consecutive ids, which must share a block. */
  public void addRun(long first, int length) {
    Words.Cursor cursor = cursor();
    for (long id = first, left = length; left > 0; ) {
      long inWord = Math.min(left, 64 - (id & 63));
      cursor.add(id >>> 6, -1L >>> -inWord << id);
      id += inWord;
      left -= inWord;
    }
  }

  public void addWord(long word, long mask) {
    cursor().add(word, mask);
  }

  /** Returns whether the id was in the set. */
  public boolean remove(long id) {
    return cursor().remove(id >>> 6, 1L << id) != 0;
  }

  public boolean contains(long id) {
    return (maskOf(id >>> 6) & 1L << id) != 0;
  }

  /** Which of the ids from {@code 64 * word} on are in the set. */
  public long maskOf(long word) {
    return cursor().seek(word);
  }

  public void addAll(IdSet other) {
    if (isEmpty() || isFarSmallerThan(other)) {
      IdSet own = new IdSet(words);
      words = other.words.copy();
      own.forEachWord(cursor()::add);
    } else {
      other.forEachWord(cursor()::add);
    }
  }

  /** Adds the other's ids, and returns a new set of those that it lacked. */
  public IdSet addNew(IdSet other) {
    IdSet fresh = new IdSet();
    Words.Cursor end = fresh.cursor();
    Words.Cursor own = cursor();
    other.forEachWord((word, mask) -> end.add(word, own.add(word, mask)));
    return fresh;
  }

  public void removeAll(IdSet other) {
    if (words.leaves() <= other.words.leaves()) {
      words = without(other).words;
    } else {
      other.forEachWord(cursor()::remove);
    }
  }

  public boolean intersects(IdSet other) {
    if (other.words.leaves() < words.leaves()) {
      return other.intersects(this);
    }
    Words.Cursor theirs = other.cursor();
    for (Words.Cursor own = cursor(); own.isValid(); own.advance()) {
      if ((own.mask() & theirs.seek(own.word())) != 0) {
        return true;
      }
    }
    return false;
  }

  /** A new set of the ids that are in both. It takes time by the smaller. */
  public IdSet and(IdSet other) {
    return other.words.leaves() < words.leaves() ? other.filter(this, 0) : filter(other, 0);
  }

  /**
   * A new set of the ids that are not in {@code other}. It costs little that {@code other} is
   * large.
   */
  public IdSet without(IdSet other) {
    if (!other.isEmpty() && !other.isFarSmallerThan(this)) {
      return filter(other, -1L);
    }
    IdSet rest = copy();
    other.forEachWord(rest.cursor()::remove);
    return rest;
  }

  public IdSet copy() {
    return new IdSet(words.copy());
  }

  /** Removes and returns the lowest {@code count} ids, or all if there are fewer. */
  public IdSet take(int count) {
    if (size() <= count) {
      IdSet all = new IdSet(words);
      words = new Words();
      return all;
    }
    IdSet taken = new IdSet();
    Words.Cursor end = taken.cursor();
    Words.Cursor own = cursor();
    for (; own.isValid() && taken.size() + Long.bitCount(own.mask()) <= count; own.advance()) {
      end.add(own.word(), own.mask());
    }
    long word = own.word();
    long part = Long.expand((1L << (count - taken.size())) - 1, own.mask());
    words.dropBelow(word, taken.size());
    end.add(word, cursor().remove(word, part));
    return taken;
  }

  /** Removes and returns the ids up to and including {@code last}. */
  public IdSet takeThrough(long last) {
    long count = 0;
    for (Words.Cursor own = cursor(); own.isValid() && own.word() <= last >>> 6; own.advance()) {
      count += Long.bitCount(own.word() < last >>> 6 ? own.mask() : own.mask() & -1L >>> ~last);
    }
    return take(Math.toIntExact(count));
  }

  /** The lowest id at or above {@code from}, or -1. */
  public long next(long from) {
    Words.Cursor cursor = cursor();
    long here = cursor.seek(from >>> 6);
    if ((here & -1L << from) != 0) {
      return (from & -64) | Long.numberOfTrailingZeros(here & -1L << from);
    }
    if (here != 0) {
      cursor.advance();
    }
    return cursor.isValid() ? cursor.word() << 6 | Long.numberOfTrailingZeros(cursor.mask()) : -1;
  }

  /**
   * A new set of the ids from {@code from} on, in whole blocks, until it has enough ids or enough
   * blocks.
   */
  public IdSet slice(long from, int enoughIds, int enoughBlocks) {
    IdSet slice = new IdSet();
    Words.Cursor end = slice.cursor();
    Words.Cursor own = cursor();
    own.seek(from >>> 6);
    for (int blocks = 0; own.isValid() && blocks < enoughBlocks && slice.size() < enoughIds; ) {
      long block = Ids.block(own.word() << 6);
      long before = slice.size();
      for (; own.isValid() && Ids.block(own.word() << 6) == block; own.advance()) {
        end.add(own.word(), own.word() == from >>> 6 ? own.mask() & -1L << from : own.mask());
      }
      blocks += slice.size() > before ? 1 : 0;
    }
    return slice;
  }

  /** The highest id in the block of this one, which must be in the set. */
  public long lastInBlockOf(long id) {
    long last = id;
    Words.Cursor own = cursor();
    for (own.seek(id >>> 6);
        own.isValid() && Ids.block(own.word() << 6) == Ids.block(id);
        own.advance()) {
      last = own.word() << 6 | (63 - Long.numberOfLeadingZeros(own.mask()));
    }
    return last;
  }

  /** The highest id, or -1. */
  public long last() {
    return words.lastId();
  }

  public boolean isEmpty() {
    return size() == 0;
  }

  public long size() {
    return words.ids();
  }

  /** About how much of the heap it takes. */
  public long bytes() {
    return words.bytes();
  }

  /** Visits the words in ascending order. */
  public void forEachWord(WordConsumer action) {
    for (Words.Cursor own = cursor(); own.isValid(); own.advance()) {
      action.accept(own.word(), own.mask());
    }
  }

  /** Visits the ids in ascending order. */
  public void forEach(LongConsumer action) {
    for (Words.Cursor own = cursor(); own.isValid(); own.advance()) {
      long base = own.word() << 6;
      for (long mask = own.mask(); mask != 0; mask &= mask - 1) {
        action.accept(base | Long.numberOfTrailingZeros(mask));
      }
    }
  }

  /** Visits the ids in ascending runs, which end at block boundaries. */
  public void forEachRun(RunConsumer action) {
    long first = 0;
    int length = 0;
    for (Words.Cursor own = cursor(); own.isValid(); own.advance()) {
      for (long mask = own.mask(); mask != 0; mask &= mask + Long.lowestOneBit(mask)) {
        int bit = Long.numberOfTrailingZeros(mask);
        long id = own.word() << 6 | bit;
        if (length > 0 && (id != first + length || Ids.block(id) != Ids.block(first))) {
          action.accept(first, length);
          length = 0;
        }
        first = length == 0 ? id : first;
        length += Long.numberOfTrailingZeros(~(mask >>> bit));
      }
    }
    if (length > 0) {
      action.accept(first, length);
    }
  }

  /** Visits the lowest id in each block that has any, ascending. */
  public void forEachBlock(LongConsumer action) {
    for (Words.Cursor own = cursor(); own.isValid(); ) {
      long id = own.word() << 6 | Long.numberOfTrailingZeros(own.mask());
      action.accept(id);
      own.seek(Ids.nextBlock(id) >>> 6);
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
    for (Words.Cursor own = cursor(); own.isValid(); ) {
      long first = own.word() << 6;
      Words.Cursor end =
          shares.computeIfAbsent(Ids.partition(first, partitions), _ -> new IdSet()).cursor();
      for (; own.isValid() && Ids.block(own.word() << 6) == Ids.block(first); own.advance()) {
        end.add(own.word(), own.mask());
      }
    }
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

  /** If so, it is quicker to copy the other's leaves whole, and then to edit them. */
  private boolean isFarSmallerThan(IdSet other) {
    return (long) FAR_SMALLER * words.leaves() < other.words.leaves();
  }

  private Words.Cursor cursor() {
    return words.new Cursor();
  }

  /** The ids whose bit in {@code other}, flipped by {@code flip}, is set. */
  private IdSet filter(IdSet other, long flip) {
    IdSet kept = new IdSet();
    Words.Cursor end = kept.cursor();
    Words.Cursor theirs = other.cursor();
    for (Words.Cursor own = cursor(); own.isValid(); own.advance()) {
      long mask = own.mask() & (theirs.seek(own.word()) ^ flip);
      if (mask != 0) {
        end.add(own.word(), mask);
      }
    }
    return kept;
  }
}
