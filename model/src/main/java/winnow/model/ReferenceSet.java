package winnow.model;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Some references, each from a parent to an object.
 *
 * @param ids the objects, ascending
 * @param parents one for each id. If there are none, the set has every reference to the objects
 */
public record ReferenceSet(long[] ids, long[] parents) {
  public static final ReferenceSet NONE = new Builder().build();

  /** In the place of a parent, it stands for them all. Known from cluster version 6 on. */
  public static final long ANY_PARENT = -1;

  /** A test of one reference. */
  public interface Test {
    boolean passes(long parent, long id);
  }

  /** Collects references in any order. */
  public static final class Builder {
    private final LongArrayList ids = new LongArrayList();
    private final LongArrayList parents = new LongArrayList();

    public void add(long parent, long... referents) {
      for (long id : referents) {
        ids.add(id);
        parents.add(parent);
      }
    }

    private Builder addAll(ReferenceSet set) {
      ids.addElements(ids.size(), set.ids);
      parents.addElements(parents.size(), set.parents);
      return this;
    }

    public ReferenceSet build() {
      ReferenceSet set = new ReferenceSet(ids.toLongArray(), parents.toLongArray());
      LongArrays.radixSort(set.ids, set.parents);
      return set;
    }
  }

  public static ReferenceSet allTo(long[] ids) {
    return new ReferenceSet(SortedIds.of(ids), new long[0]);
  }

  public ReferenceSet slice(int from, int to) {
    return new ReferenceSet(
        Arrays.copyOfRange(ids, from, to),
        parents.length == 0 ? parents : Arrays.copyOfRange(parents, from, to));
  }

  /** Only for a set that names parents. */
  public ReferenceSet onlyTo(LongPredicate isWanted) {
    return where((_, id) -> isWanted.test(id));
  }

  /** Only for a set that names parents. It keeps one of each reference that passes. */
  public ReferenceSet where(Test test) {
    Builder some = new Builder();
    for (int at = 0; at < ids.length; at++) {
      boolean isRepeat = at > 0 && ids[at] == ids[at - 1] && parents[at] == parents[at - 1];
      if (!isRepeat && test.passes(parents[at], ids[at])) {
        some.add(parents[at], ids[at]);
      }
    }
    return some.build();
  }

  /** Only for sets that name parents. */
  public ReferenceSet plus(ReferenceSet other) {
    return new Builder().addAll(this).addAll(other).build().where((_, _) -> true);
  }

  /** Only for a set that names parents. */
  public boolean has(long parent, long id) {
    int low = 0;
    int high = ids.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (ids[middle] < id || (ids[middle] == id && parents[middle] < parent)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < ids.length && ids[low] == id && parents[low] == parent;
  }

  public boolean isEmpty() {
    return ids.length == 0;
  }

  /** The places in this set of the references to an object. */
  public IntStream placesOf(long id) {
    int first = Arrays.binarySearch(ids, id);
    while (first > 0 && ids[first - 1] == id) {
      first--;
    }
    return first < 0
        ? IntStream.empty()
        : IntStream.range(first, ids.length).takeWhile(at -> ids[at] == id);
  }

  @Override
  public String toString() {
    return Arrays.toString(parents) + "->" + Arrays.toString(ids);
  }

  public boolean mayBeFrom(int place, LongPredicate isParent) {
    return parents.length == 0 || parents[place] == ANY_PARENT || isParent.test(parents[place]);
  }

  /** Only for a set that names parents. They are ascending. */
  public long[] parentsOf(long id) {
    return placesOf(id).mapToLong(place -> parents[place]).toArray();
  }
}
