package winnow.collector.sweep;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import winnow.collector.index.CandidateQueue;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.limit.Approvals;
import winnow.collector.reading.TrashWalk;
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
 *
 * <p>A candidate's row does not show a later use of garbage above it. A sweep would find that use,
 * so only where none may search does this look for it.
 *
 * <p>Candidates that await approval are not late. They are set aside, and count from the last time
 * that their question was seen to stand.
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
  private final LaterUses laterUses;
  private final Approvals approvals;
  private final LongSupplier settledThrough;

  /** Whether a pause or a hold keeps the sweeps from searching. */
  private final BooleanSupplier isHeldUp;

  /** One for each list through {@link #readThrough} that has a candidate left. */
  private final PriorityQueue<Earliest> waiting =
      new PriorityQueue<>(Comparator.comparingLong(Earliest::due));

  /** For each commit that awaits approval, the positions of the lists that have its candidates. */
  private final SetMultimap<Long, Long> setAside = LinkedHashMultimap.create();

  private long readThrough;
  private long work;

  /** The log's clock when all the questions of {@link #setAside} still stood. */
  private long setAsideAtMs = NEVER;

  OldestCandidate(
      Replica replica,
      Index index,
      LaterUses laterUses,
      Approvals approvals,
      LongSupplier settledThrough,
      BooleanSupplier isHeldUp) {
    this.replica = replica;
    this.index = index;
    this.laterUses = laterUses;
    this.approvals = approvals;
    this.settledThrough = settledThrough;
    this.isHeldUp = isHeldUp;
    queue = index.queue();
    replica.loop().repeat(LATE_MS, this::look);
  }

  /** On the log's clock; the present if nothing is due. */
  long dueMs() {
    long listedMs = queue.oldestDueMs(settledThrough.getAsLong());
    long readMs = Math.min(oldestReadMs(), setAsideAtMs);
    return Math.max(listedMs, Math.min(readMs, queue.oldestDueMs(unreadAfter())));
  }

  private void takeBackTheAnswered() {
    long polledAtMs = approvals.polledAtMs();
    List<Long> answered = setAside.keySet().stream().filter(it -> !approvals.stood(it)).toList();
    for (long commit : answered) {
      for (long position : setAside.removeAll(commit)) {
        listAt(position).flatMap(list -> earliestOf(list, 0, 0)).ifPresent(waiting::add);
      }
    }
    setAsideAtMs = setAside.isEmpty() ? NEVER : polledAtMs;
  }

  /** Empty once the list is settled. */
  private Optional<CandidateQueue.Due> listAt(long position) {
    return queue.dueAfter(position - 1, 1).stream()
        .filter(list -> list.position() == position && position > settledThrough.getAsLong())
        .findAny();
  }

  /** A new index has no marks until its audit has ended. */
  private void look() {
    if (readThrough <= settledThrough.getAsLong()) {
      waiting.clear();
    }
    takeBackTheAnswered();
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
    if (old.position() > settledThrough.getAsLong() && isStillAsOld(old)) {
      return false;
    }
    Optional<Earliest> found =
        listAt(old.position()).flatMap(list -> earliestOf(list, old.id(), old.due()));
    waiting.remove();
    found.ifPresent(waiting::add);
    return found.isEmpty() || found.get().due() > old.due();
  }

  private boolean isStillAsOld(Earliest old) {
    return dueOf(old.id(), old.position()) <= old.due()
        && walkAbove(old.id()).map(TrashWalk::due).orElse(0L) <= old.due();
  }

  /**
   * Goes round the list from an id, and stops early at a due TID that none can be below. At a first
   * reading that is 0, and no walk is made.
   */
  private Optional<Earliest> earliestOf(CandidateQueue.Due list, long from, long leastDue) {
    IdSet ids = list.ids();
    Earliest earliest = new Earliest(list.position(), from, NEVER);
    IdSet noEarlier = new IdSet();
    long id = from;
    spend(list);
    for (long left = ids.size(); left > 0 && earliest.due() > leastDue; left--, id++) {
      id = ids.next(id) < 0 ? ids.next(0) : ids.next(id);
      long due = noEarlier.contains(id) ? NEVER : Math.max(leastDue, dueOf(id, list.position()));
      if (leastDue > 0 && due < earliest.due()) {
        due = putOff(id, due, left - 1, noEarlier);
      }
      earliest = due < earliest.due() ? new Earliest(list.position(), id, due) : earliest;
      spend(list);
    }
    return earliest.due() == NEVER ? Optional.empty() : Optional.of(earliest);
  }

  /**
   * The candidate's due TID, given all that is above it. A later use may well keep the list's other
   * candidates too, so it adds what that keeps to {@code noEarlier}, which spares each a walk.
   */
  private long putOff(long id, long due, long others, IdSet noEarlier) {
    Optional<TrashWalk> later = walkAbove(id).filter(walk -> walk.due() > due);
    if (later.isPresent() && others > 0) {
      long mostRows = later.get().rows() + others * replica.partitions();
      noEarlier.addAll(later.get().keptWithIt(rows -> rows < mostRows && needsWalk(id)));
    }
    return later.map(TrashWalk::due).orElse(due);
  }

  private Optional<TrashWalk> walkAbove(long id) {
    return needsWalk(id) ? Optional.of(laterUses.above(id, () -> needsWalk(id))) : Optional.empty();
  }

  private boolean needsWalk(long id) {
    Row row = replica.leads() && dueOf(id) != NEVER ? index.row(id) : null;
    return row != null
        && row.referrers().count() > 0
        && isHeldUp.getAsBoolean()
        && !approvals.stood(index.marks().of(row).commit());
  }

  /** The same for a candidate of this list, which it sets aside if that awaits approval. */
  private long dueOf(long id, long list) {
    long due = dueOf(id);
    if (due == NEVER || !approvals.hasWaited()) {
      return due;
    }
    long commit = index.marks().of(Objects.requireNonNull(index.row(id))).commit();
    if (approvals.stood(commit)) {
      setAside.put(commit, list);
      setAsideAtMs = Math.min(setAsideAtMs, approvals.polledAtMs());
      return NEVER;
    }
    return Math.max(due, approvals.waitedThrough(commit));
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
