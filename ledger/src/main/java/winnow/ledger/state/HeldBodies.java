package winnow.ledger.state;

import com.google.common.primitives.Longs;
import java.util.ArrayDeque;
import winnow.model.log.Batch;
import winnow.model.log.FloorHistory;
import winnow.model.log.Notice;

/**
 * Tells since when a member's files may have held something that should be erased.
 *
 * <p>No body dies before the floor has passed its TID. So this remembers when the floor passed each
 * TID, which the window's present length would not tell.
 */
final class HeldBodies {
  private final LedgerState state;
  private final FloorHistory floors;

  /** Where the log has been cut, and its files are not yet seen to be gone. Oldest first. */
  private final ArrayDeque<RetainedLog.Mark> released = new ArrayDeque<>();

  private long heldAfter;

  HeldBodies(LedgerState state, long heldAfter, FloorHistory.Saved saved) {
    this.state = state;
    this.heldAfter = heldAfter;
    floors = new FloorHistory(saved);
    floors.tick(state.clock().time());
  }

  void apply(Batch batch) {
    for (var entry : batch.entries()) {
      if (entry.record() instanceof Notice.Tick tick) {
        floors.tick(tick);
      }
    }
  }

  /** The log's files that come before this mark are to be deleted. */
  void release(RetainedLog.Mark first) {
    if (!first.equals(released.peekLast())) {
      released.add(first);
    }
  }

  /** No file has a body from before this index of the consensus log. */
  void deletedBefore(long index) {
    while (!released.isEmpty() && released.getFirst().index() <= index) {
      heldAfter = released.remove().tid();
    }
  }

  /** The files hold no body up to this TID. */
  long heldAfter() {
    return heldAfter;
  }

  /** The files hold nothing that died before this time, on the log's clock. */
  long erasedMs() {
    long nowMs = state.clockMs();
    long removedMs = Math.min(state.prepared().unerasedSinceMs(), state.staged().unerasedSinceMs());
    return Longs.min(
        nowMs,
        state.lastBodies() <= heldAfter ? nowMs : firstDeathMs(heldAfter),
        removedMs > nowMs ? nowMs : firstDeathMs(state.history().at(removedMs).position()),
        state.metadata().unerasedSinceMs());
  }

  FloorHistory.Saved save() {
    return state.topology().clusterVersion() >= 6 ? floors.save() : new FloorHistory().save();
  }

  /** Where the floor's past is not known, a body after this TID may have died at once. */
  private long firstDeathMs(long afterTid) {
    return Math.max(floors.dueMs(afterTid + 1), state.history().notBeforeMs(afterTid));
  }
}
