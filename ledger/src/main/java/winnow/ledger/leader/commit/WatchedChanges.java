package winnow.ledger.leader.commit;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import winnow.model.IdSet;

/**
 * What {@link RecentChanges} has forgotten and one slow commit still needs: the writes to its own
 * objects, and all that was reclaimed.
 */
final class WatchedChanges {
  private final long after;
  private final long[] ids;
  private final Long2LongOpenHashMap written = new Long2LongOpenHashMap(0);
  private final List<IdSet> reclaimed = new ArrayList<>();
  private long reclaimedBytes;
  private long wantedMs;

  /** Nothing that came after the TID has been forgotten yet. */
  WatchedChanges(long after, long[] ids) {
    this.after = after;
    this.ids = ids;
  }

  /** The sets are shared with other watches, and no longer change. */
  void keep(LongUnaryOperator lastWrite, List<IdSet> sets, long bytesOfSets) {
    for (long id : ids) {
      long tid = lastWrite.applyAsLong(id);
      if (tid != 0) {
        written.put(id, tid);
      }
    }
    reclaimed.addAll(sets);
    reclaimedBytes += bytesOfSets;
  }

  long after() {
    return after;
  }

  /** 0 if there was none. */
  long lastWrite(long id) {
    return written.get(id);
  }

  boolean wasReclaimed(long id) {
    for (IdSet set : reclaimed) {
      if (set.contains(id)) {
        return true;
      }
    }
    return false;
  }

  int ids() {
    return ids.length;
  }

  long reclaimedBytes() {
    return reclaimedBytes;
  }

  void wantedAt(long nowMs) {
    wantedMs = nowMs;
  }

  long unwantedMs(long nowMs) {
    return nowMs - wantedMs;
  }
}
