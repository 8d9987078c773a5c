package winnow.store.objects;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A list of ids that finds, appends and removes an id at the same cost at any width.
 *
 * <p>An id keeps the <em>slot</em> that it was appended to, and a removed one leaves a gap. Its
 * <em>place</em> in the list is its slot less the gaps before it. The slots of one hash are
 * chained, so a list that repeats an id a million times is indexed as quickly as any other.
 *
 * <p>It may hold only some of the slots, as a {@link ListExcerpt} finds them.
 */
final class ListIndex {
  private static final int SLOTS_A_CHAIN = 8;
  private static final int END = -1;

  private final LongArrayList ids;

  /** The slot of each of the ids, or null if it has all slots. */
  private final @Nullable IntArrayList heldSlots;

  private int slotCount;
  private final IntArrayList nextInChain;
  private final int[] firstInChain;

  /** Ascending. They stay few unless the list repeats ids, since it is soon indexed anew. */
  private final IntArrayList gaps = new IntArrayList();

  ListIndex(long[] list) {
    this(list, null, list.length);
  }

  ListIndex(long[] list, @Nullable IntArrayList heldSlots, int width) {
    this.heldSlots = heldSlots;
    slotCount = width;
    int room = list.length + list.length / 32;
    ids = new LongArrayList(room);
    nextInChain = new IntArrayList(room);
    firstInChain = new int[HashCommon.nextPowerOfTwo(1 + list.length / SLOTS_A_CHAIN)];
    Arrays.fill(firstInChain, END);
    chain(list);
  }

  int width() {
    return slotCount - gaps.size();
  }

  int bytes() {
    return Long.BYTES * ids.elements().length
        + Integer.BYTES * (nextInChain.elements().length + firstInChain.length + gaps.size())
        + (heldSlots == null ? 0 : Integer.BYTES * heldSlots.elements().length);
  }

  /** Only if it has all slots. */
  long[] toArray() {
    long[] list = new long[width()];
    for (int gap = 0, from = 0; gap <= gaps.size(); gap++) {
      int to = gap < gaps.size() ? gaps.getInt(gap) : ids.size();
      ids.getElements(from, list, from - gap, to - from);
      from = to + 1;
    }
    return list;
  }

  long get(int place) {
    // The gaps before a place are those with at most so many ids before them.
    int low = 0;
    for (int high = gaps.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (gaps.getInt(middle) - middle <= place) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    int slot = place + low;
    return ids.getLong(
        heldSlots == null
            ? slot
            : Arrays.binarySearch(heldSlots.elements(), 0, heldSlots.size(), slot));
  }

  /** Visits every place that holds the id, in no order. */
  void forEachPlaceOf(long id, IntConsumer visitor) {
    for (int at = firstInChain[chainOf(id)]; at != END; at = nextInChain.getInt(at)) {
      if (ids.getLong(at) == id) {
        visitor.accept(slotOf(at) - gapsBefore(slotOf(at)));
      }
    }
  }

  /** How many places hold the id. */
  int count(long id) {
    int count = 0;
    for (int at = firstInChain[chainOf(id)]; at != END; at = nextInChain.getInt(at)) {
      count += ids.getLong(at) == id ? 1 : 0;
    }
    return count;
  }

  void append(long[] added) {
    for (int i = 0; heldSlots != null && i < added.length; i++) {
      heldSlots.add(slotCount + i);
    }
    slotCount += added.length;
    chain(added);
  }

  private void chain(long[] added) {
    for (long id : added) {
      int chain = chainOf(id);
      nextInChain.add(firstInChain[chain]);
      firstInChain[chain] = ids.size();
      ids.add(id);
    }
  }

  private int slotOf(int at) {
    return heldSlots == null ? at : heldSlots.getInt(at);
  }

  /** Removes these ids wherever they are. */
  void remove(long[] removed) {
    IntArrayList slots = new IntArrayList();
    for (long id : removed) {
      unchain(id, slots);
    }
    slots.unstableSort(null);
    addGaps(slots);
  }

  /** Merges them in from the end, so that no gap moves twice. */
  private void addGaps(IntArrayList ascending) {
    int unmoved = gaps.size();
    gaps.addAll(ascending);
    int[] all = gaps.elements();
    for (int i = ascending.size() - 1; i >= 0; i--) {
      int slot = ascending.getInt(i);
      int at = -Arrays.binarySearch(all, 0, unmoved, slot) - 1;
      System.arraycopy(all, at, all, at + i + 1, unmoved - at);
      all[at + i] = slot;
      unmoved = at;
    }
  }

  private void unchain(long id, IntArrayList slots) {
    int chain = chainOf(id);
    int previous = END;
    for (int at = firstInChain[chain]; at != END; at = nextInChain.getInt(at)) {
      if (ids.getLong(at) != id) {
        previous = at;
        continue;
      }
      slots.add(slotOf(at));
      if (previous == END) {
        firstInChain[chain] = nextInChain.getInt(at);
      } else {
        nextInChain.set(previous, nextInChain.getInt(at));
      }
    }
  }

  /** For a slot that is no gap. */
  private int gapsBefore(int slot) {
    return -Arrays.binarySearch(gaps.elements(), 0, gaps.size(), slot) - 1;
  }

  private int chainOf(long id) {
    return (int) HashCommon.murmurHash3(id) & (firstInChain.length - 1);
  }
}
