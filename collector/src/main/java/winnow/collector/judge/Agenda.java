package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.Long2LongRBTreeMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The commits of one batch, with the objects to look at for each. */
final class Agenda {
  private final NavigableMap<Long, LongSet> objects = new TreeMap<>();
  private final Long2LongRBTreeMap created = new Long2LongRBTreeMap();
  private long through;
  private long large;
  private long everListed;
  private boolean orphansInUse;

  Agenda(long through) {
    this.through = through;
  }

  /** The batch's last TID. */
  long through() {
    return through;
  }

  /** The commit just after the batch if that must be judged by itself, or 0. */
  long large() {
    return large == through + 1 ? large : 0;
  }

  /** A view, from which commits may be removed. */
  NavigableMap<Long, LongSet> commitsThrough(long tid) {
    return objects.headMap(tid, true);
  }

  boolean orphansInUse() {
    return orphansInUse;
  }

  void add(JudgeCalls.Events events) {
    orphansInUse |= events.orphansInUse();
    endAt(events.through());
    if (events.large() != 0) {
      endBeforeLarge(events.large());
    }
    for (int i = 0; i < events.tids().length; i++) {
      lookAt(events.tids()[i], events.ids()[i]);
    }
    for (int i = 0; i < events.creators().length; i++) {
      created.addTo(events.creators()[i], events.created()[i]);
    }
  }

  void lookAt(long tid, long id) {
    if (objects.computeIfAbsent(tid, _ -> new LongLinkedOpenHashSet(1)).add(id)) {
      everListed++;
    }
  }

  /** How many objects it has been told to look at, counting each once for a commit. */
  long everListed() {
    return everListed;
  }

  void endAt(long tid) {
    through = Math.min(through, tid);
  }

  void endBeforeLarge(long tid) {
    if (tid <= through + 1) {
      through = tid - 1;
      large = tid;
    }
  }

  long createdBy(long tid) {
    return created.get(tid);
  }

  /**
   * How many objects the commits through a TID created, of those that it has not counted before.
   */
  long takeCreatedThrough(long tid) {
    long sum = 0;
    while (!created.isEmpty() && created.firstLongKey() <= tid) {
      sum += created.remove(created.firstLongKey());
    }
    return sum;
  }
}
