package winnow.model.log;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import winnow.model.SortedIds;

/**
 * Where the references stood that a write dropped, so that they can be put back after the object
 * has been edited again. The ids themselves are in the write's {@link Write.Splice}.
 *
 * @param known false for a write that an earlier release stored
 */
public record DroppedLinks(boolean known, List<Run> runs) {
  public static final DroppedLinks UNKNOWN = new DroppedLinks(false, List.of());
  private static final DroppedLinks NONE = new DroppedLinks(true, List.of());

  /**
   * Neighbours in the earlier list, none of which the new list has anywhere.
   *
   * @param after the reference just before them, unless their {@code place} is 0
   */
  public record Run(int place, int length, long after) {}

  /** For so many references whose places have been forgotten. */
  public static DroppedLinks atTheEnd(int count) {
    return new DroppedLinks(true, List.of(new Run(Integer.MAX_VALUE, count, Long.MAX_VALUE)));
  }

  /** It costs one pass over the new list, and nothing if the write only adds references. */
  public static DroppedLinks of(Write write) {
    int head = write.undo().head();
    long[] middle = write.undo().middle();
    if (middle.length == 0) {
      return NONE;
    }
    long[] sorted = SortedIds.of(middle);
    BitSet stays = new BitSet();
    for (long ref : write.refs()) {
      int at = Arrays.binarySearch(sorted, ref);
      if (at >= 0) {
        stays.set(at);
      }
    }
    List<Run> runs = new ArrayList<>();
    long after = head == 0 ? 0 : write.refs()[head - 1];
    for (int start = 0, i = 0; i <= middle.length; i++) {
      if (i == middle.length || stays.get(Arrays.binarySearch(sorted, middle[i]))) {
        if (start < i) {
          runs.add(new Run(head + start, i - start, start == 0 ? after : middle[start - 1]));
        }
        start = i + 1;
      }
    }
    return new DroppedLinks(true, runs);
  }

  /** The dropped ids, in their earlier order. */
  public LongStream ids(Write.Splice earlier) {
    return runs.stream().flatMapToLong(run -> idsOf(run, earlier));
  }

  /**
   * The list with the dropped references that it lacks. Each follows its earlier neighbour or, if
   * that has gone too, stands at its earlier place.
   *
   * @param ids the dropped ids, in their earlier order
   */
  public long[] putBack(long[] ids, long[] refs) {
    Long2IntOpenHashMap places = new Long2IntOpenHashMap(refs.length);
    for (int i = refs.length - 1; i >= 0; i--) {
      places.put(refs[i], i);
    }
    Map<Integer, LongArrayList> insertions = new TreeMap<>();
    int droppedBefore = 0;
    for (Run run : runs) {
      int place = Math.min(run.place() - droppedBefore, refs.length);
      if (run.place() > 0 && (place == 0 || refs[place - 1] != run.after())) {
        place = places.getOrDefault(run.after(), place - 1) + 1;
      }
      LongArrayList inserted = insertions.computeIfAbsent(place, _ -> new LongArrayList());
      Arrays.stream(ids, droppedBefore, droppedBefore + run.length())
          .filter(id -> !places.containsKey(id))
          .forEach(inserted::add);
      droppedBefore += run.length();
    }
    LongArrayList result = new LongArrayList();
    int copied = 0;
    for (Map.Entry<Integer, LongArrayList> insertion : insertions.entrySet()) {
      result.addElements(result.size(), refs, copied, insertion.getKey() - copied);
      result.addAll(insertion.getValue());
      copied = insertion.getKey();
    }
    result.addElements(result.size(), refs, copied, refs.length - copied);
    return result.toLongArray();
  }

  private static LongStream idsOf(Run run, Write.Splice earlier) {
    int from = run.place() - earlier.head();
    return Arrays.stream(earlier.middle(), from, from + run.length());
  }
}
