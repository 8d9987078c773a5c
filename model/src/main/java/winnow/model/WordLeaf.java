package winnow.model;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Up to {@link #CAPACITY} of a set's words, ascending. A word is 64 consecutive ids, as a number
 * ({@code id >>> 6}) and a mask that is never zero.
 *
 * <p>Scattered ids have a word each. While all of a leaf's do, it stores no masks.
 */
final class WordLeaf {
  static final int CAPACITY = 256;

  /** The lowest id of each word. */
  private long[] ids;

  private long @Nullable [] masks;
  private int size;

  WordLeaf() {
    this(new long[2], null, 0);
  }

  private WordLeaf(long[] ids, long @Nullable [] masks, int size) {
    this.ids = ids;
    this.masks = masks;
    this.size = size;
  }

  int size() {
    return size;
  }

  long word(int at) {
    return ids[at] >>> 6;
  }

  long mask(int at) {
    return masks == null ? 1L << ids[at] : masks[at];
  }

  /** The place of the first word at or above this one, looking only from {@code from} on. */
  int find(long word, int from) {
    if (from == size || word(from) >= word) {
      return from;
    }
    long last = word(size - 1);
    if (last <= word) {
      return last == word ? size - 1 : size;
    }
    if (word(from + 1) >= word) {
      return from + 1;
    }
    // A search from an even guess touches a line or two of the cache, and a binary one five.
    double part = (double) (word - word(from)) / (last - word(from));
    int low = from + (int) (part * (size - 1 - from));
    int high = low;
    for (int step = 2; word(low) > word; step *= 2) {
      high = low;
      low = Math.max(from, low - step);
    }
    for (int step = 2; word(high) < word; step *= 2) {
      low = high;
      high = Math.min(size - 1, high + step);
    }
    int found = Arrays.binarySearch(ids, low, high, word << 6);
    return found < 0 ? -found - 1 : found;
  }

  void set(int at, long word, long mask) {
    if (masks == null && Long.bitCount(mask) > 1) {
      masks = new long[ids.length];
      for (int i = 0; i < size; i++) {
        masks[i] = 1L << ids[i];
      }
    }
    ids[at] = word << 6 | Long.numberOfTrailingZeros(mask);
    if (masks != null) {
      masks[at] = mask;
    }
  }

  /** The leaf must not be full. */
  void insert(int at, long word, long mask) {
    if (size == ids.length) {
      int room = Math.min(CAPACITY, size + Math.max(2, size / 2));
      ids = Arrays.copyOf(ids, room);
      masks = masks == null ? null : Arrays.copyOf(masks, room);
    }
    move(at, at + 1);
    set(at, word, mask);
  }

  void remove(int from, int to) {
    move(to, from);
  }

  /** A new leaf of the words in this range. */
  WordLeaf slice(int from, int to) {
    return new WordLeaf(
        Arrays.copyOfRange(ids, from, to),
        masks == null ? null : Arrays.copyOfRange(masks, from, to),
        to - from);
  }

  long bytes() {
    return 64 + (long) Long.BYTES * ids.length * (masks == null ? 1 : 2);
  }

  /** Moves the words from {@code from} on to {@code to}. */
  private void move(int from, int to) {
    if (from < size) {
      System.arraycopy(ids, from, ids, to, size - from);
      if (masks != null) {
        System.arraycopy(masks, from, masks, to, size - from);
      }
    }
    size += to - from;
  }
}
