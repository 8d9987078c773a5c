package winnow.store.objects;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import winnow.model.log.DroppedLinks;
import winnow.model.log.Write;

/**
 * The references of a replaced version: the runs that it shares with the next version, and its own
 * between them.
 *
 * @param shared ascending by place
 * @param edit the edit that replaced it. There is none for a whole write or a large edit
 */
public record OldList(long[] own, List<Shared> shared, DroppedLinks dropped, List<Change> edit) {
  /**
   * References that the next version has too.
   *
   * @param place where they are in this version
   * @param from where they are in the next. A negative place counts from its end
   */
  public record Shared(int place, int from, int length) {
    int end() {
      return place + length;
    }
  }

  /** What an edit did. The list had all of {@code dropped}, and none of {@code added}. */
  public record Change(long[] added, long[] dropped) {
    public static Change of(Write edit) {
      return new Change(edit.refs(), edit.previousRefs());
    }

    public int size() {
      return added.length + dropped.length;
    }

    /** The list after all these changes, which are in order. It costs one pass over the list. */
    public static long[] applyAll(long[] refs, List<Change> changes) {
      Net net = Net.of(changes);
      IdFilter filter = new IdFilter(net.removed());
      LongArrayList result = new LongArrayList(refs.length + net.appended().size());
      for (long id : refs) {
        if (!filter.mayHave(id) || !net.removed().contains(id)) {
          result.add(id);
        }
      }
      result.addAll(net.appended());
      result.trim();
      return result.elements();
    }
  }

  /** What a series of changes comes to: it removes ids from a list, and then appends others. */
  record Net(LongSet removed, LongSet appended) {
    static Net of(List<Change> changes) {
      Net net = new Net(new LongOpenHashSet(), new LongLinkedOpenHashSet());
      for (Change change : changes) {
        for (long id : change.dropped()) {
          if (!net.appended.remove(id)) {
            net.removed.add(id);
          }
        }
        for (long id : change.added()) {
          net.appended.add(id);
        }
      }
      return net;
    }
  }

  /** As earlier releases kept it, with only a head and a tail shared. */
  static OldList of(Write.Splice splice, DroppedLinks dropped) {
    int tailAt = splice.head() + splice.middle().length;
    List<Shared> ends =
        List.of(new Shared(0, 0, splice.head()), new Shared(tailAt, -splice.tail(), splice.tail()));
    return new OldList(
        splice.middle(), ends.stream().filter(it -> it.length() > 0).toList(), dropped, List.of());
  }

  /** The version that a whole write replaced. It finds the runs that have only moved. */
  static OldList replacedBy(Write write, int leastRun) {
    long[] before = write.undo().middle();
    long[] after = write.refs();
    int end = after.length - write.undo().tail();
    // Any run that is long enough has one of these.
    Long2IntOpenHashMap samples = new Long2IntOpenHashMap();
    for (int i = write.undo().head(); i < end && before.length >= leastRun; i += leastRun) {
      samples.putIfAbsent(after[i], i);
    }
    Builder list = new Builder();
    list.share(0, write.undo().head());
    int done = 0;
    for (int at = 0; at < before.length; at = Math.max(at + 1, done)) {
      int match = samples.getOrDefault(before[at], -1);
      if (match < 0) {
        continue;
      }
      int back = 0;
      while (at - back > done && match > back && before[at - back - 1] == after[match - back - 1]) {
        back++;
      }
      int ahead = Arrays.mismatch(before, at, before.length, after, match, after.length);
      int length = back + (ahead < 0 ? before.length - at : ahead);
      if (length >= leastRun) {
        list.own(before, done, at - back - done);
        list.share(match - back, length);
        done = at - back + length;
      }
    }
    list.own(before, done, before.length - done);
    list.share(end, write.undo().tail());
    return list.build(DroppedLinks.of(write), List.of());
  }

  /** The same version, no longer depending on the next. */
  public OldList alone(long[] next) {
    LongArrayList all = new LongArrayList();
    int taken = 0;
    for (Shared run : shared) {
      int between = run.place() - all.size();
      all.addElements(all.size(), own, taken, between);
      taken += between;
      all.addElements(all.size(), next, Math.floorMod(run.from(), next.length), run.length());
    }
    all.addElements(all.size(), own, taken, own.length - taken);
    return new OldList(all.toLongArray(), List.of(), dropped, edit);
  }

  /** Whether a list has this version's length, and its own references in their places. */
  public boolean agreesWith(long[] refs) {
    int taken = 0;
    int at = 0;
    if (refs.length != own.length + shared.stream().mapToInt(Shared::length).sum()) {
      return false;
    }
    for (Shared run : shared) {
      int between = run.place() - at;
      if (!Arrays.equals(own, taken, taken + between, refs, at, run.place())) {
        return false;
      }
      taken += between;
      at = run.end();
    }
    return Arrays.equals(own, taken, own.length, refs, at, refs.length);
  }

  /** The ids that the next version lacks, in their order here. It needs no other version. */
  public long[] droppedIds() {
    LongArrayList ids = new LongArrayList();
    int passed = 0;
    int sharedBefore = 0;
    for (DroppedLinks.Run run : dropped.runs()) {
      while (passed < shared.size() && shared.get(passed).place() < run.place()) {
        sharedBefore += shared.get(passed++).length();
      }
      ids.addElements(ids.size(), own, run.place() - sharedBefore, run.length());
    }
    return ids.toLongArray();
  }

  /** Takes the references in their order. */
  static final class Builder {
    private final LongArrayList own = new LongArrayList();
    private final List<Shared> shared = new ArrayList<>();
    private int place;

    void own(long[] refs, int from, int length) {
      own.addElements(own.size(), refs, from, length);
      place += length;
    }

    void share(int from, int length) {
      if (length > 0) {
        shared.add(new Shared(place, from, length));
        place += length;
      }
    }

    OldList build(DroppedLinks dropped, List<Change> edit) {
      own.trim();
      return new OldList(own.elements(), shared, dropped, edit);
    }
  }
}
