package winnow.model;

import java.util.Arrays;

/**
 * The words of an {@link IdSet}, as a sorted array of {@link WordLeaf leaves}. No leaf is empty.
 */
final class Words {
  private static final WordLeaf[] NO_LEAVES = {};
  private static final long[] NO_STARTS = {};

  private WordLeaf[] leaves = NO_LEAVES;

  /**
   * Leaf {@code i} holds the words from {@code starts[i]} up to the next start, and leaf 0 all
   * below.
   */
  private long[] starts = NO_STARTS;

  private int count;
  private long ids;

  long ids() {
    return ids;
  }

  int leaves() {
    return count;
  }

  long lastId() {
    if (count == 0) {
      return -1;
    }
    WordLeaf last = leaves[count - 1];
    return last.word(last.size() - 1) * 64
        + 63
        - Long.numberOfLeadingZeros(last.mask(last.size() - 1));
  }

  long bytes() {
    long bytes = 0;
    for (int i = 0; i < count; i++) {
      bytes += leaves[i].bytes();
    }
    return bytes;
  }

  Words copy() {
    Words copy = new Words();
    copy.leaves = new WordLeaf[count];
    Arrays.setAll(copy.leaves, i -> leaves[i].slice(0, leaves[i].size()));
    copy.starts = Arrays.copyOf(starts, count);
    copy.count = count;
    copy.ids = ids;
    return copy;
  }

  /** Removes every word below this one, in one step. They hold so many ids. */
  void dropBelow(long word, long dropped) {
    Cursor end = new Cursor();
    end.seek(word);
    if (end.leaf < count) {
      leaves[end.leaf].remove(0, end.at);
      removeLeaves(0, leaves[end.leaf].size() == 0 ? end.leaf + 1 : end.leaf);
    }
    ids -= dropped;
  }

  /**
   * Moves upward through the words, and changes them. Each move costs by its distance, so a pass
   * over two sets takes time by the smaller. Only one cursor may be in use while words change.
   */
  final class Cursor {
    private int leaf;
    private int at;

    /** Moves to the first word that it has not passed. False at the end. */
    boolean isValid() {
      if (leaf < count && at == leaves[leaf].size()) {
        leaf++;
        at = 0;
      }
      return leaf < count;
    }

    long word() {
      return leaves[leaf].word(at);
    }

    long mask() {
      return leaves[leaf].mask(at);
    }

    void advance() {
      at++;
    }

    /** Moves to where this word is or belongs, and returns its mask, or 0. */
    long seek(long word) {
      if (leaf >= count) {
        return 0;
      }
      if (leaf + 1 < count && starts[leaf + 1] <= word) {
        leaf = starts[count - 1] <= word ? count - 1 : leafOf(word, leaf + 1);
        at = 0;
      }
      WordLeaf here = leaves[leaf];
      at = here.find(word, at);
      return at < here.size() && here.word(at) == word ? here.mask(at) : 0;
    }

    /** Adds the mask's ids, and returns those that are new. */
    long add(long word, long mask) {
      long old = seek(word);
      long added = mask & ~old;
      if (added != 0) {
        ids += Long.bitCount(added);
        if (old != 0) {
          leaves[leaf].set(at, word, old | mask);
        } else {
          makeRoom(word);
          leaves[leaf].insert(at, word, mask);
        }
      }
      return added;
    }

    /** Removes the mask's ids, and returns those that were there. */
    long remove(long word, long mask) {
      long old = seek(word);
      long removed = old & mask;
      ids -= Long.bitCount(removed);
      if (removed == 0) {
        return 0;
      }
      if (removed != old) {
        leaves[leaf].set(at, word, old & ~mask);
      } else if (leaves[leaf].size() > 1) {
        leaves[leaf].remove(at, at + 1);
      } else {
        removeLeaves(leaf, leaf + 1);
      }
      return removed;
    }

    /** A set that grows at its end leaves full leaves behind. Elsewhere a full leaf is halved. */
    private void makeRoom(long word) {
      if (count == 0) {
        insertLeaf(0, word, new WordLeaf());
        return;
      }
      WordLeaf full = leaves[leaf];
      if (full.size() < WordLeaf.CAPACITY) {
        return;
      }
      if (at == WordLeaf.CAPACITY && leaf == count - 1) {
        insertLeaf(++leaf, word, new WordLeaf());
        at = 0;
        return;
      }
      int half = WordLeaf.CAPACITY / 2;
      leaves[leaf] = full.slice(0, half);
      insertLeaf(leaf + 1, full.word(half), full.slice(half, WordLeaf.CAPACITY));
      if (at > half) {
        leaf++;
        at -= half;
      }
    }
  }

  private int leafOf(long word, int from) {
    int low = from;
    // The compiler makes this free of branches, which the JDK's own search would mispredict.
    for (int left = count - from; left > 1; left -= left / 2) {
      low += starts[low + left / 2] <= word ? left / 2 : 0;
    }
    return low;
  }

  private void insertLeaf(int at, long start, WordLeaf leaf) {
    if (count == leaves.length) {
      leaves = Arrays.copyOf(leaves, count + 1 + count / 2);
      starts = Arrays.copyOf(starts, leaves.length);
    }
    System.arraycopy(leaves, at, leaves, at + 1, count - at);
    System.arraycopy(starts, at, starts, at + 1, count - at);
    leaves[at] = leaf;
    starts[at] = start;
    count++;
  }

  private void removeLeaves(int from, int to) {
    if (from < to) {
      System.arraycopy(leaves, to, leaves, from, count - to);
      System.arraycopy(starts, to, starts, from, count - to);
      Arrays.fill(leaves, count - (to - from), count, null);
      count -= to - from;
    }
  }
}
