package winnow.collector.analyser;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.ObjectHeapPriorityQueue;
import java.util.Arrays;
import java.util.List;
import winnow.model.ReferenceDiff;

/**
 * What one commit did to each object, by ascending id. A commit may touch eight million, and this
 * runs on the ledger, so it merges the writes' own sorted lists and keeps nothing for an object.
 */
final class Touches {
  /** What a write did to an object. */
  private enum Touch {
    WROTE,
    LINKED,
    UNLINKED
  }

  /**
   * The objects to which one write did the same. Of two at one object, the earlier write is first.
   */
  private static final class Run implements Comparable<Run> {
    final Written source;
    final int write;
    final Touch touch;
    final long[] ids;
    int at;

    Run(Written source, int write, Touch touch, long[] ids) {
      this.source = source;
      this.write = write;
      this.touch = touch;
      this.ids = ids;
    }

    long id() {
      return ids[at];
    }

    @Override
    public int compareTo(Run other) {
      return id() != other.id()
          ? Long.compare(id(), other.id())
          : Integer.compare(write, other.write);
    }
  }

  private final ObjectHeapPriorityQueue<Run> runs = new ObjectHeapPriorityQueue<>();
  private final LongArrayList gained = new LongArrayList();
  private final LongArrayList lost = new LongArrayList();

  Touches(List<Written> writes) {
    for (int i = 0; i < writes.size(); i++) {
      Written source = writes.get(i);
      add(new Run(source, i, Touch.WROTE, new long[] {source.id}));
      add(new Run(source, i, Touch.LINKED, source.referents.added()));
      add(new Run(source, i, Touch.UNLINKED, source.referents.dropped()));
    }
  }

  boolean hasNext() {
    return !runs.isEmpty();
  }

  Use next() {
    long id = runs.first().id();
    Written own = null;
    Written via = null;
    while (hasNext() && runs.first().id() == id) {
      Run run = runs.first();
      switch (run.touch) {
        case WROTE -> own = run.source;
        case UNLINKED -> lost.add(run.source.id);
        case LINKED -> {
          gained.add(run.source.id);
          // An older referrer is likelier to lead to the root than one that was just created.
          via = via == null || via.isCreated() ? run.source : via;
        }
      }
      if (++run.at < run.ids.length) {
        runs.changed();
      } else {
        runs.dequeue();
      }
    }
    ReferenceDiff referrers = new ReferenceDiff(takeSorted(gained), takeSorted(lost));
    if (own != null && own.isCreated()) {
      return new Use(
          id, own.kind, own.size, own.referents, referrers, own.parent, false, own.depth);
    }
    long viaId = via == null ? id : via.id;
    boolean newborn = via != null && via.isCreated();
    return own == null
        ? Use.referred(id, referrers, viaId, newborn)
        : new Use(id, own.kind, own.size, own.referents, referrers, viaId, newborn, 0);
  }

  private void add(Run run) {
    if (run.ids.length > 0) {
      runs.enqueue(run);
    }
  }

  private static long[] takeSorted(LongArrayList ids) {
    long[] array = ids.isEmpty() ? LongArrays.EMPTY_ARRAY : ids.toLongArray();
    Arrays.sort(array);
    ids.clear();
    return array;
  }
}
