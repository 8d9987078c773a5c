package winnow.model;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/**
 * A set of ids for a walk that adds and tests them one at a time, as a hash table of 64-bit words.
 * An {@link IdSet} is smaller, and is the form for messages, but costs two searches for each id.
 */
public final class IdBits {
  private static final int WORD_BITS = 6;

  private final Long2LongOpenHashMap words = new Long2LongOpenHashMap();
  private long size;

  public static IdBits of(IdSet ids) {
    IdBits bits = new IdBits();
    ids.forEachWord(bits.words::put);
    bits.size = ids.size();
    return bits;
  }

  /** Returns whether the id is new to the set. */
  public boolean add(long id) {
    if (contains(id)) {
      return false;
    }
    words.addTo(id >>> WORD_BITS, 1L << id);
    size++;
    return true;
  }

  /** Returns whether the id was in the set. */
  public boolean remove(long id) {
    if (!contains(id)) {
      return false;
    }
    words.addTo(id >>> WORD_BITS, -(1L << id));
    size--;
    return true;
  }

  public boolean contains(long id) {
    return (words.get(id >>> WORD_BITS) & (1L << id)) != 0;
  }

  public long size() {
    return size;
  }

  /** About how much of the heap it takes, with its table half full. */
  public long bytes() {
    return 4L * Long.BYTES * words.size();
  }

  public IdSet toSet() {
    return collect(words::get);
  }

  /** The ids that are not in {@code other}. It costs nothing that {@code other} is large. */
  public IdSet without(IdBits other) {
    return collect(word -> words.get(word) & ~other.words.get(word));
  }

  /** The ids that are in both. It costs nothing that {@code other} is large. */
  public IdSet and(IdBits other) {
    return collect(word -> words.get(word) & other.words.get(word));
  }

  private IdSet collect(LongUnaryOperator bitsOf) {
    long[] ascending = words.keySet().toLongArray();
    Arrays.sort(ascending);
    IdSet ids = new IdSet();
    for (long word : ascending) {
      ids.addWord(word, bitsOf.applyAsLong(word));
    }
    return ids;
  }
}
