package winnow.store.objects;

import java.util.ArrayDeque;
import java.util.List;
import winnow.model.codec.Codec;
import winnow.model.log.FloorHistory;
import winnow.model.log.Notice;
import winnow.model.message.Upkeep;
import winnow.replica.Replica;
import winnow.runtime.Gauge;
import winnow.runtime.Keys;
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

  /** While versions are kept for longer than this, their dates are saved this often. */
  private static final long SAVE_FLOORS_MS = 10_000;

  private static final byte[] FLOORS = Keys.of(Kinds.KEPT_SINCE, 0);
  private static final Codec<FloorHistory.Saved> CODEC = Codec.of(FloorHistory.Saved.class);

  /** Versions were pruned by {@code atMs}, whose windows ended at {@code endedMs} or later. */
  private record Pruned(long endedMs, long atMs) {}

  private final Replica replica;
  private final PruningQueue queue;
  private final DeadRanges deaths;
  private final SavedDueTime saved;
  private final Gauge keeping;
  private final ArrayDeque<Pruned> unerased = new ArrayDeque<>();
  private FloorHistory floors;
  private boolean hasSavedFloors;
  private long floorsSavedMs;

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
    long unseenMs =
        replica.isCatchingUp() ? replica.filling().orElseThrow().sinceMs() : undatedMs();
    floors = since(saved.settledMs(unseenMs));
    byte[] row = replica.rows().get(FLOORS);
    hasSavedFloors = row != null;
    if (row != null) {
      CODEC.decode(row).marks().stream()
          .filter(mark -> mark.floor() > 0)
          .forEach(mark -> floors.learn(mark.floor() + 1, mark.clockMs(), time.clockMs()));
    }
  }

  /** Before a version that the log has just replaced joins the queue. */
  void adding() {
    if (queue.isEmpty()) {
      countFrom(replica.time().clockMs());
    }
  }

  /** The same for one from a peer, with that peer's {@link #dateOf}, or 0 if it gave none. */
  void addingCopied(long replacedAt, long peersDateMs) {
    adding();
    long endedMs = peersDateMs > 0 ? peersDateMs : earliestEndMs(replacedAt);
    if (replacedAt <= replica.time().floor() && endedMs != floors.dueMs(replacedAt)) {
      floors.learn(replacedAt, endedMs, replica.time().clockMs());
      datedTid = 0;
    }
  }

  /** The window of a version in the queue did not end before this time. */
  long dateOf(long replacedAt) {
    return floors.dueMs(replacedAt);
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
    long nowMs = replica.time().clockMs();
    if (nowMs - saved.settledMs(nowMs) < SAVE_FLOORS_MS) {
      if (hasSavedFloors) {
        replica.rows().delete(FLOORS);
        hasSavedFloors = false;
      }
    } else if (nowMs - floorsSavedMs >= SAVE_FLOORS_MS) {
      replica.rows().put(FLOORS, CODEC.encode(floors.save()));
      hasSavedFloors = true;
      floorsSavedMs = nowMs;
    }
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

  /** Release 0.4.0 saved no date for what it kept. */
  private long undatedMs() {
    return saved.isDue() || queue.oldest() > replica.time().floor()
        ? replica.time().clockMs()
        : earliestEndMs(queue.oldest());
  }

  /**
   * For a window whose end nobody has dated: the time of its commit, since TIDs count microseconds.
   * The floor tells nothing better, because it may have stood still.
   */
  private long earliestEndMs(long tid) {
    return Math.max(0, replica.time().clockMs() - (replica.position() - tid) / 1_000);
  }

  private void countFrom(long clockMs) {
    floors = since(clockMs);
    datedTid = 0;
  }

  private static FloorHistory since(long clockMs) {
    return new FloorHistory(new FloorHistory.Saved(List.of(new FloorHistory.Mark(0, clockMs))));
  }
}
