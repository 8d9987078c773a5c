package winnow.store.objects;

import java.util.ArrayDeque;
import java.util.List;
import winnow.model.log.FloorHistory;
import winnow.model.log.Notice;
import winnow.model.message.Upkeep;
import winnow.replica.Replica;
import winnow.runtime.Gauge;
import winnow.store.Kinds;
import winnow.store.SavedDueTime;
import winnow.store.freeing.DeadRanges;

/**
 * Tells for how long the pruning floor has kept a body on the disk after its window. The answer
 * errs only toward longer, and counts until that body is erased. All times are on the log's clock.
 */
final class UndoLag {
  /** The floor always waits a moment for the collectors, which is no news. */
  private static final long NOTEWORTHY_MS = 60_000;

  private static final int MOST_UNERASED = 64;

  /** Versions were pruned by {@code atMs}, whose windows ended at {@code endedMs} or later. */
  private record Pruned(long endedMs, long atMs) {}

  private final Replica replica;
  private final PruningQueue queue;
  private final DeadRanges deaths;
  private final SavedDueTime saved;
  private final Gauge keeping;
  private final ArrayDeque<Pruned> unerased = new ArrayDeque<>();
  private FloorHistory floors;

  /** The last TID that was looked up there, and the answer, which it would blur within a day. */
  private long datedTid;

  private long datedMs;

  UndoLag(Replica replica, PruningQueue queue, DeadRanges deaths) {
    this.replica = replica;
    this.queue = queue;
    this.deaths = deaths;
    saved = new SavedDueTime(replica.rows(), Kinds.KEPT_SINCE);
    keeping = new Gauge(replica.counters(), Upkeep.COPIES_KEEPING_VERSIONS);
    Notice.Tick time = replica.time();
    if (saved.isDue()) {
      unerased.add(new Pruned(saved.settledMs(time.clockMs()), time.clockMs()));
    }
    // Release 0.4.0 did not date what it kept.
    floors =
        since(saved.settledMs(saved.isDue() ? time.clockMs() : endedMsBy(queue.oldest(), time)));
  }

  /** Before a version joins the queue. The window of one from a peer may have ended long ago. */
  void adding(long replacedAt) {
    Notice.Tick time = replica.time();
    long endedMs = endedMsBy(replacedAt, time);
    if (queue.isEmpty() || (replacedAt <= time.floor() && endedMs < floors.dueMs(replacedAt))) {
      floors = since(endedMs);
      datedTid = 0;
    }
  }

  /** Called often, as long as the queue has something. */
  void observe() {
    Notice.Tick time = replica.time();
    floors.tick(time);
    boolean keeps = queue.oldest() > time.pruningFloor();
    keeping.show(keeps && time.clockMs() - oldestEndedMs(time.clockMs()) > NOTEWORTHY_MS ? 1 : 0);
  }

  /** Before some versions are taken from the queue. */
  void pruning() {
    long nowMs = replica.time().clockMs();
    long endedMs = oldestEndedMs(nowMs);
    while (!unerased.isEmpty()
        && (unerased.size() == MOST_UNERASED || unerased.getLast().endedMs() >= endedMs)) {
      endedMs = Math.min(endedMs, unerased.removeLast().endedMs());
    }
    unerased.add(new Pruned(endedMs, nowMs));
  }

  /** When the oldest of those windows ended; {@code otherwise} if that is earlier, or none has. */
  long endedMs(long otherwise) {
    long erasedMs = unerased.isEmpty() ? 0 : deaths.settledMs(Long.MAX_VALUE);
    while (!unerased.isEmpty() && unerased.getFirst().atMs() < erasedMs) {
      unerased.remove();
    }
    return oldestEndedMs(
        unerased.isEmpty() ? otherwise : Math.min(otherwise, unerased.getFirst().endedMs()));
  }

  void flush() {
    saved.set(endedMs(SavedDueTime.NOT_DUE));
  }

  void close() {
    keeping.show(0);
  }

  /** The same, of those that are still in the queue. */
  long oldestEndedMs(long otherwise) {
    long oldest = queue.oldest();
    if (oldest > replica.time().oldestSnapshot()) {
      return otherwise;
    }
    if (oldest != datedTid) {
      datedTid = oldest;
      datedMs = floors.dueMs(oldest);
    }
    return Math.min(otherwise, datedMs);
  }

  /** For a window whose end this copy has not seen. TIDs count microseconds. */
  private static long endedMsBy(long tid, Notice.Tick time) {
    return Math.max(0, time.clockMs() - Math.max(0, time.floor() - tid) / 1_000);
  }

  private static FloorHistory since(long clockMs) {
    return new FloorHistory(new FloorHistory.Saved(List.of(new FloorHistory.Mark(0, clockMs))));
  }
}
