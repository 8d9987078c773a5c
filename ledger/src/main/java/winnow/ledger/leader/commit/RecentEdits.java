package winnow.ledger.leader.commit;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import winnow.ledger.CommitCalls;
import winnow.model.log.Write;

/**
 * Which ids the recent edits of each object added or dropped. With it the leader can tell that an
 * edit does to the newest version just what it did to the older one on which it was validated. It
 * has the same two generations as {@link RecentChanges}.
 */
final class RecentEdits {
  /** A larger edit is remembered like a write of the whole list. */
  private static final int MOST_IDS = 1_024;

  /** An object's record takes as much memory as this many plain writes. */
  private static final int OBJECT_WEIGHT = 8;

  /** The edits of one object in one generation. */
  private static final class Edits {
    final Long2LongOpenHashMap changedAt = new Long2LongOpenHashMap(1);

    /** Ascending: a TID for each id that was added. */
    final LongArrayList addedAt = new LongArrayList(1);

    long lastAt;

    /** The last write of the whole object before {@link #lastAt}, or 0 if that is forgotten. */
    long wholeAt;

    int addedAfter(long tid) {
      int earlier = addedAt.size();
      while (earlier > 0 && addedAt.getLong(earlier - 1) > tid) {
        earlier--;
      }
      return addedAt.size() - earlier;
    }
  }

  private static final Edits NONE = new Edits();

  private Long2ObjectOpenHashMap<Edits> older = new Long2ObjectOpenHashMap<>();
  private Long2ObjectOpenHashMap<Edits> newer = new Long2ObjectOpenHashMap<>();
  private long weight;

  void age() {
    older = newer;
    newer = new Long2ObjectOpenHashMap<>();
    weight = 0;
  }

  /** The newer generation's memory, counted in plain writes. */
  long weight() {
    return weight;
  }

  /** {@code lastWrite} is the TID of the object's previous write or edit, if that is remembered. */
  void admitted(Write edit, long tid, long lastWrite) {
    long[] changed = Longs.concat(edit.refs(), edit.previousRefs());
    if (changed.length > MOST_IDS) {
      return;
    }
    long wholeAt = writtenWholeAt(edit.id(), lastWrite);
    Edits edits = newer.computeIfAbsent(edit.id(), _ -> new Edits());
    weight += (edits.lastAt == 0 ? OBJECT_WEIGHT : 0) + 2L * changed.length;
    edits.wholeAt = wholeAt;
    edits.lastAt = tid;
    for (long id : changed) {
      edits.changedAt.put(id, tid);
    }
    for (int i = 0; i < edit.refs().length; i++) {
      edits.addedAt.add(tid);
    }
  }

  /** Whether what was found at {@code since} still holds. The memory must reach back that far. */
  boolean holds(CommitCalls.Premise premise, long id, long since, long lastWrite) {
    if (writtenWholeAt(id, lastWrite) > since) {
      return false;
    }
    int room = premise.room();
    for (Edits edits : List.of(older.getOrDefault(id, NONE), newer.getOrDefault(id, NONE))) {
      for (long named : premise.named()) {
        if (edits.changedAt.get(named) > since) {
          return false;
        }
      }
      room -= edits.addedAfter(since);
    }
    return room >= 0;
  }

  private long writtenWholeAt(long id, long lastWrite) {
    Edits last = newer.getOrDefault(id, older.getOrDefault(id, NONE));
    return last.lastAt == lastWrite ? last.wholeAt : lastWrite;
  }
}
