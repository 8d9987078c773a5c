package winnow.collector.analyser;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import winnow.model.ReferenceDiff;

/**
 * What one commit did to the objects of one partition. A commit may touch eight million, and this
 * runs on the ledger, so it keeps two numbers for each touch and makes a {@link Use} only when that
 * is asked for.
 */
final class Touches {
  private static final ReferenceDiff UNCHANGED =
      new ReferenceDiff(LongArrays.EMPTY_ARRAY, LongArrays.EMPTY_ARRAY);

  /** What a write did to an object. */
  enum Touch {
    WROTE,
    LINKED,
    UNLINKED
  }

  private static final List<Touch> TOUCHES = List.of(Touch.values());

  private final List<Written> writes;
  private final LongArrayList ids = new LongArrayList();

  /** For each of {@link #ids}: the write's place in the commit, and then the touch. */
  private final LongArrayList causes = new LongArrayList();

  Touches(List<Written> writes) {
    this.writes = writes;
  }

  void add(long id, Touch touch, int write) {
    ids.add(id);
    causes.add((long) write * TOUCHES.size() + TOUCHES.indexOf(touch));
  }

  /** One for each object, ascending. */
  List<Use> uses() {
    LongArrays.radixSort(ids.elements(), causes.elements(), 0, ids.size());
    IntArrayList starts = new IntArrayList();
    for (int i = 0; i < ids.size(); i++) {
      if (i == 0 || ids.getLong(i) != ids.getLong(i - 1)) {
        starts.add(i);
      }
    }
    starts.add(ids.size());
    return new AbstractList<>() {
      @Override
      public Use get(int index) {
        return use(starts.getInt(index), starts.getInt(index + 1));
      }

      @Override
      public int size() {
        return starts.size() - 1;
      }
    };
  }

  private Use use(int from, int to) {
    long id = ids.getLong(from);
    Written own = null;
    Written via = null;
    LongArrayList gained = new LongArrayList();
    LongArrayList lost = new LongArrayList();
    for (int i = from; i < to; i++) {
      Written source = writes.get((int) (causes.getLong(i) / TOUCHES.size()));
      switch (TOUCHES.get((int) (causes.getLong(i) % TOUCHES.size()))) {
        case WROTE -> own = source;
        case UNLINKED -> lost.add(source.id);
        case LINKED -> {
          gained.add(source.id);
          // An older referrer is likelier to lead to the root than one that was just created.
          via = via == null || via.isCreated() ? source : via;
        }
      }
    }
    ReferenceDiff referrers = new ReferenceDiff(sorted(gained), sorted(lost));
    if (own != null && own.isCreated()) {
      return new Use(
          id, own.kind, own.size, own.referents, referrers, own.parent, false, own.depth);
    }
    long viaId = via == null ? id : via.id;
    boolean newborn = via != null && via.isCreated();
    return own == null
        ? new Use(id, Use.Kind.REFERRED, 0, UNCHANGED, referrers, viaId, newborn, 0)
        : new Use(id, own.kind, own.size, own.referents, referrers, viaId, newborn, 0);
  }

  private static long[] sorted(LongArrayList ids) {
    long[] array = ids.isEmpty() ? LongArrays.EMPTY_ARRAY : ids.toLongArray();
    Arrays.sort(array);
    return array;
  }
}
