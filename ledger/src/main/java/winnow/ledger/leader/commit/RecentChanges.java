package winnow.ledger.leader.commit;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import winnow.ledger.CommitCalls;
import winnow.model.IdSet;
import winnow.model.log.RequestKey;
import winnow.model.log.Write;

/**
 * The leader's memory of what was written and reclaimed lately, which covers the time between a
 * commit's validation and its admission. It has two generations, and drops the older as a whole.
 */
public final class RecentChanges {
  /** A generation's life. The memory reaches back at least this far, if it fits. */
  public static final long GENERATION_MS = 10_000;

  /** A larger set is kept as it is, because merging it would hold up commits. */
  private static final long MERGED_IDS = 500_000;

  private static final long HEAP_PER_WRITE = 1_024;

  /** A gateway asks again sooner, even if it waits for a store meanwhile. */
  private static final long WATCH_MS = 15_000;

  /** Watches get a sixteenth of the heap for their ids, and as much for reclaimed sets. */
  private static final long WATCH_HEAP_PARTS = 16;

  private static final long BYTES_A_WATCH = 1_024;
  private static final long BYTES_A_WATCHED_ID = 40;

  private record Generation(
      long after,
      Long2LongOpenHashMap written,
      NavigableMap<Long, IdSet> writtenInParts,
      IdSet reclaimed,
      List<IdSet> bursts) {
    Generation(long after, int expectedWrites) {
      this(
          after,
          new Long2LongOpenHashMap(expectedWrites),
          new TreeMap<>(),
          new IdSet(),
          new ArrayList<>());
    }

    /** 0 if there was none. */
    long lastWrite(long id) {
      long tid = written.get(id);
      if (!writtenInParts.isEmpty()) {
        for (Map.Entry<Long, IdSet> commit : writtenInParts.tailMap(tid, false).entrySet()) {
          tid = commit.getValue().contains(id) ? commit.getKey() : tid;
        }
      }
      return tid;
    }

    boolean hasReclaimed(long id) {
      for (IdSet burst : bursts) {
        if (burst.contains(id)) {
          return true;
        }
      }
      return reclaimed.contains(id);
    }
  }

  private final Map<RequestKey, WatchedChanges> watches = new HashMap<>();
  private final RecentEdits edits = new RecentEdits();
  private long watchBytes;
  private Generation older;
  private Generation newer;

  /** Knows nothing up to {@code tid}. */
  public RecentChanges(long tid) {
    older = new Generation(tid, 0);
    newer = new Generation(tid, 0);
  }

  public void age(long tid) {
    if (!watches.isEmpty()) {
      List<IdSet> sets = new ArrayList<>(older.bursts());
      sets.add(older.reclaimed());
      long bytes = sets.stream().mapToLong(IdSet::bytes).sum();
      watches.values().forEach(watch -> watch.keep(older::lastWrite, sets, bytes));
    }
    edits.age();
    older = newer;
    newer = new Generation(tid, older.written().size());
  }

  /**
   * Ends a generation early once it is large for the heap, if all that this forgets has been
   * applied. Slow commits then validate again.
   */
  public void ageIfLarge(long tid, long applied, long heapBytes) {
    if (newer.written().size() + edits.weight() > heapBytes / HEAP_PER_WRITE
        && newer.after() <= applied) {
      age(tid);
    }
  }

  /** Keeps what a slow commit needs beyond the two generations, if there is room. */
  void watch(CommitCalls.Watch request, long nowMs, long heapBytes) {
    WatchedChanges watch = watches.get(request.request());
    if (watch == null) {
      watch = new WatchedChanges(older.after(), request.expected());
      if (watchBytes + bytesOf(watch) > heapBytes / WATCH_HEAP_PARTS) {
        return;
      }
      watchBytes += bytesOf(watch);
      watches.put(request.request(), watch);
    }
    watch.wantedAt(nowMs);
  }

  public void endWatches(long nowMs, long heapBytes) {
    watches
        .values()
        .removeIf(
            watch ->
                watch.unwantedMs(nowMs) > WATCH_MS
                    || watch.reclaimedBytes() > heapBytes / WATCH_HEAP_PARTS);
    watchBytes = watches.values().stream().mapToLong(RecentChanges::bytesOf).sum();
  }

  private static long bytesOf(WatchedChanges watch) {
    return BYTES_A_WATCH + BYTES_A_WATCHED_ID * watch.ids();
  }

  void written(Write write, long tid) {
    if (write.isEdit()) {
      edits.admitted(write, tid, lastWrite(write.id()));
    }
    written(write.id(), tid);
  }

  void written(long id, long tid) {
    newer.written().put(id, tid);
  }

  /** For a commit in parts. The set must not change afterwards. */
  void written(IdSet ids, long tid) {
    newer.writtenInParts().put(tid, ids);
  }

  /** The set must not change afterwards. */
  public void reclaimed(IdSet ids) {
    if (ids.size() > MERGED_IDS) {
      newer.bursts().add(ids);
    } else {
      newer.reclaimed().addAll(ids);
    }
  }

  /** Whether nothing that the validation relied on can have changed since. */
  boolean stillValid(CommitCalls.Propose proposal) {
    if (proposal.validatedAt() < older.after()) {
      return watchedAndUnchanged(proposal);
    }
    return unchanged(proposal, this::lastWrite, this::wasReclaimed);
  }

  private boolean watchedAndUnchanged(CommitCalls.Propose proposal) {
    WatchedChanges watch = watches.get(proposal.commit().request());
    return watch != null
        && proposal.validatedAt() >= watch.after()
        && unchanged(
            proposal,
            id -> Math.max(lastWrite(id), watch.lastWrite(id)),
            id -> wasReclaimed(id) || watch.wasReclaimed(id));
  }

  private boolean unchanged(
      CommitCalls.Propose proposal, LongUnaryOperator lastWrite, LongPredicate wasReclaimed) {
    for (int i = 0; i < proposal.expected().length; i++) {
      long id = proposal.expected()[i];
      long written = lastWrite.applyAsLong(id);
      // Another partition's answer may be older than the very write that this commit builds on.
      if ((written > proposal.validatedAt()
              && written != proposal.versions()[i]
              && !isEditThatHolds(proposal, i))
          || wasReclaimed.test(id)) {
        return false;
      }
    }
    for (long id : proposal.linked()) {
      if (wasReclaimed.test(id)) {
        return false;
      }
    }
    return true;
  }

  private boolean isEditThatHolds(CommitCalls.Propose proposal, int index) {
    int edit = index - (proposal.commit().writes().size() - proposal.edits().size());
    long id = proposal.expected()[index];
    long since = Math.max(proposal.validatedAt(), proposal.versions()[index]);
    return edit >= 0
        && edit < proposal.edits().size()
        && reachesBackTo(since)
        && edits.holds(proposal.edits().get(edit), id, since, lastWrite(id));
  }

  /**
   * A position after which the object was neither written, up to {@code end}, nor reclaimed, up to
   * {@code appended}. A copy can show an Execute before the leader has applied it, and no later
   * read may take that back.
   */
  public long settled(long id, long end, long appended) {
    return wasReclaimed(id) ? appended : Math.min(end, Math.max(lastWrite(id), older.after()));
  }

  public boolean reachesBackTo(long tid) {
    return tid >= older.after();
  }

  private long lastWrite(long id) {
    long tid = newer.lastWrite(id);
    return tid != 0 ? tid : older.lastWrite(id);
  }

  public boolean wasReclaimed(long id) {
    return newer.hasReclaimed(id) || older.hasReclaimed(id);
  }
}
