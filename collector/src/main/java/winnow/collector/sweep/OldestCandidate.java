package winnow.collector.sweep;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.LongSupplier;
import winnow.collector.index.CandidateQueue;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.model.IdSet;
import winnow.replica.Replica;

/**
 * Tells since when the oldest candidate has been due that may still lead to an orphan.
 *
 * <p>The queue dates whole lists, until the cursor passes them. That is too early if a list has to
 * wait, and its oldest candidates are alive, reclaimed or used again. So once the queue is late,
 * the leading copy reads the rows of its first lists, until it meets a candidate that does wait.
 * What it learns stays true, because due TIDs only rise, and an object that is cut off again or
 * loses its support is queued again.
 */
final class OldestCandidate {
  private static final long LATE_MS = 1_000;
  private static final int ROWS_A_SLICE = 64;
  private static final long NEVER = Long.MAX_VALUE;

  /** No candidate of the list at this position has an earlier due TID than this one had. */
  private record Earliest(long position, long id, long due) {}

  private final Replica replica;
  private final Index index;
  private final CandidateQueue queue;
  private final LongSupplier settledThrough;

  /** One for each list through {@link #readThrough} that has a candidate left. */
  private final PriorityQueue<Earliest> waiting =
      new PriorityQueue<>(Comparator.comparingLong(Earliest::due));

  private long readThrough;
  private long work;

  OldestCandidate(Replica replica, Index index, LongSupplier settledThrough) {
    this.replica = replica;
    this.index = index;
    this.settledThrough = settledThrough;
    queue = index.queue();
    replica.loop().repeat(LATE_MS, this::look);
  }

  /** On the log's clock; the present if nothing is due. */
  long dueMs() {
    long listedMs = queue.oldestDueMs(settledThrough.getAsLong());
    return Math.max(listedMs, Math.min(oldestReadMs(), queue.oldestDueMs(unreadAfter())));
  }

  /** A new index has no marks until its audit has ended. */
  private void look() {
    if (readThrough <= settledThrough.getAsLong()) {
      waiting.clear();
    }
    boolean more = true;
    while (more && replica.leads() && !index.marks().awaitsOldGarbage()) {
      long lateMs = replica.time().clockMs() - LATE_MS;
      boolean nextIsOlder = queue.oldestDueMs(unreadAfter()) < Math.min(lateMs, oldestReadMs());
      more = (nextIsOlder && readNext()) || (oldestReadMs() < lateMs && readOldestAgain());
    }
  }

  /** Returns false if there is no further list. */
  private boolean readNext() {
    List<CandidateQueue.Due> next = queue.dueAfter(unreadAfter(), 1);
    for (CandidateQueue.Due list : next) {
      earliestOf(list, 0, 0).ifPresent(waiting::add);
      readThrough = list.position();
    }
    return !next.isEmpty();
  }

  /** Returns false if its list is as old as it was. */
  private boolean readOldestAgain() {
    Earliest old = waiting.element();
    if (old.position() > settledThrough.getAsLong() && dueOf(old.id()) <= old.due()) {
      return false;
    }
    Optional<Earliest> found =
        queue.dueAfter(old.position() - 1, 1).stream()
            .filter(list -> list.position() == old.position())
            .filter(list -> list.position() > settledThrough.getAsLong())
            .findAny()
            .flatMap(list -> earliestOf(list, old.id(), old.due()));
    waiting.remove();
    found.ifPresent(waiting::add);
    return found.isEmpty() || found.get().due() > old.due();
  }

  /** Goes round the list from an id, and stops early at a due TID that none can be below. */
  private Optional<Earliest> earliestOf(CandidateQueue.Due list, long from, long leastDue) {
    IdSet ids = list.ids();
    Earliest earliest = new Earliest(list.position(), from, NEVER);
    long id = from;
    spend(list);
    for (long left = ids.size(); left > 0 && earliest.due() > leastDue; left--, id++) {
      id = ids.next(id) < 0 ? ids.next(0) : ids.next(id);
      long due = dueOf(id);
      earliest = due < earliest.due() ? new Earliest(list.position(), id, due) : earliest;
      spend(list);
    }
    return earliest.due() == NEVER ? Optional.empty() : Optional.of(earliest);
  }

  /** A sweep would settle a candidate at once that has a support, or no mark. */
  private long dueOf(long id) {
    Row stored = replica.reclaimed().contains(id) ? null : index.row(id);
    if (stored == null || stored.isSupported()) {
      return NEVER;
    }
    Row row = stored.withMark(index.marks().of(stored));
    return row.mark().isNone() ? NEVER : row.due();
  }

  private void spend(CandidateQueue.Due list) {
    if (++work % ROWS_A_SLICE == 0) {
      replica.paceBriefly(replica.time().clockMs() - list.sinceMs());
    }
  }

  private long unreadAfter() {
    return Math.max(readThrough, settledThrough.getAsLong());
  }

  private long oldestReadMs() {
    long nowMs = replica.time().clockMs();
    return waiting.isEmpty() ? nowMs : index.dueTimes().dueMs(waiting.element().due(), nowMs);
  }
}
