package winnow.collector.index;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.codec.Codec;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.model.log.Notice;
import winnow.replica.Replica;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;
import winnow.runtime.Runs;

/**
 * The possible orphans of one partition, durably.
 *
 * <p>An entry waits under its due TID. Once that TID is judged and the floor has reached it, a tick
 * moves it to the due list, which is in log order; so the cursor is one log position, and only
 * early sweeps, which settle nothing, look at an entry before then. Every copy makes the same
 * moves, because they follow from the log alone.
 */
public final class CandidateQueue {
  /**
   * Candidates that fell due together.
   *
   * @param position the record at which they did
   * @param clockMs the log's clock when they did
   * @param queuedAt the newest of the records that queued them
   * @param sinceMs when the first of their windows ended. It is earlier if other work handed them
   *     on
   */
  public record Due(long position, long clockMs, long queuedAt, IdSet ids, long sinceMs) {}

  /** The first due list after a position. */
  private record Peek(long after, long position, long clockMs) {}

  static final char WAITING = 'w';
  private static final char DUE = 'd';
  private static final byte[] CURSOR = Keys.of('c');
  private static final byte[] BEHIND_SINCE = Keys.of('b');
  private static final Codec<IdSet> IDS = Codec.of(IdSet.class);
  private static final Codec<Due> DUES = Codec.of(Due.class);
  private static final int MOST_OLDER = 256;
  private static final int MOST_PEEKS = 16;

  private static final long NOT_BEHIND = Long.MAX_VALUE;

  private final Replica replica;
  private final Rows stored;
  private final DueTimes dueTimes;
  private final LongSupplier horizon;
  private final int tickEntries;

  /** All that was due at this position is settled. */
  private long cursor;

  /** No waiting entry is below this key. Scans start here, past the tombstones. */
  private byte[] lowestWaiting = Keys.of(WAITING);

  /** No waiting entry is due before this TID. */
  private long nextDue;

  /** The floor at the last tick. What it had reached, and still waits, has waited for the judge. */
  private long lastFloor = Long.MAX_VALUE;

  /** No due list lies after this position. */
  private long lastDuePosition = Long.MAX_VALUE;

  /** Since when entries that the floor has reached have been waiting for a tick to move them. */
  private long behindSinceMs;

  /**
   * By position, lists that were found to come first. Lag is asked for far more often than it
   * changes, from several positions in turn, and one list may hold millions of ids.
   */
  private final NavigableMap<Long, Peek> peeked = new TreeMap<>();

  /**
   * By position, the {@link Due#sinceMs} of lists that were handed on. One that an older one
   * follows is left out, so the first after any position is the oldest.
   */
  private final NavigableMap<Long, Long> older = new TreeMap<>();

  CandidateQueue(Replica replica, CollectorTuning limits, DueTimes dueTimes, LongSupplier horizon) {
    this.dueTimes = dueTimes;
    this.horizon = horizon;
    tickEntries = limits.paging().tickEntries();
    this.replica = replica;
    stored = replica.rows();

    cursor = savedNumber(CURSOR, 0);
    behindSinceMs = savedNumber(BEHIND_SINCE, NOT_BEHIND);
    noteStored(cursor, Keys.after(DUE));
    try (KeyValueReader.Scan scan = stored.scan(lowestWaiting, Keys.after(WAITING))) {
      nextDue = scan.next() ? Keys.number(scan.key(), 0) : Long.MAX_VALUE;
    }
  }

  boolean mayTake(long id) {
    return id != Ids.ROOT && !replica.reclaimed().contains(id);
  }

  /** Whether a cursor at this position would settle anything. */
  public boolean hasDueThrough(long position) {
    Peek first = position > cursor ? firstAfter(cursor) : null;
    return first != null && first.position() <= position;
  }

  /** The first due lists after a position, until they hold {@code enough} ids. */
  public List<Due> dueAfter(long position, int enough) {
    List<Due> found = new ArrayList<>();
    long after = Math.max(position, cursor);
    if (after >= lastDuePosition) {
      return found;
    }
    try (KeyValueReader.Scan scan = stored.scan(Keys.of(DUE, after + 1), Keys.after(DUE))) {
      for (long ids = 0;
          ids < enough && scan.next();
          ids += Math.max(1, found.getLast().ids().size())) {
        found.add(DUES.decode(scan.value()));
      }
    }
    if (found.isEmpty()) {
      lastDuePosition = after;
    }
    return found;
  }

  /** When the first window of a candidate after a position ended; the present if there is none. */
  public long oldestDueMs(long position) {
    Map.Entry<Long, Long> handedOn = older.higherEntry(position);
    long listedMs = firstListedMs(position);
    boolean awaitsTheJudge = nextDue <= replica.time().floor();
    return Math.min(
        awaitsTheJudge ? dueTimes.dueMs(nextDue, listedMs) : listedMs,
        handedOn == null ? Long.MAX_VALUE : handedOn.getValue());
  }

  /** When the first due list after a position was made; the present if there is none. */
  public long firstListedMs(long position) {
    Peek first = firstAfter(Math.max(position, cursor));
    return Math.min(behindSinceMs, first == null ? replica.time().clockMs() : first.clockMs());
  }

  /**
   * Queues one record's candidates, each under its own due TID. None was due before {@code
   * sinceMs}.
   */
  void addAll(long tid, NavigableMap<Long, IdSet> byDue, long sinceMs) {
    long last = horizon.getAsLong();
    byDue.tailMap(last, false).forEach((due, ids) -> add(tid, due, ids));
    IdSet all = new IdSet();
    byDue.headMap(last, true).values().forEach(all::addAll);
    if (!all.isEmpty()) {
      dueAtOnce(tid, all, sinceMs);
    }
  }

  /** A record may add once for each due TID above the floor, and once for all the others. */
  void add(long tid, long due, IdSet ids) {
    if (ids.isEmpty()) {
      return;
    }
    if (due > horizon.getAsLong()) {
      stored.put(Keys.of(WAITING, due, tid), IDS.encode(ids));
      nextDue = Math.min(nextDue, due);

    } else {
      dueAtOnce(tid, ids, replica.time().clockMs());
    }
  }

  /**
   * Copies know of different supports, so they may queue different survivors. Each keeps a list
   * even if it is empty, so that whichever leads moves the cursor past the lists of all.
   */
  void addReleased(long tid, IdSet survivors, long sinceMs) {
    dueAtOnce(tid, survivors, sinceMs);
  }

  /** No list's clock may be later than that of one that follows it. */
  private void dueAtOnce(long tid, IdSet ids, long sinceMs) {
    long clockMs = Math.min(behindSinceMs, replica.time().clockMs());
    fallDue(new Due(tid, clockMs, tid, ids, Math.min(clockMs, sinceMs)));
  }

  void tick(long tid, Notice.Tick tick) {
    long floorBefore = lastFloor;
    lastFloor = tick.floor();
    long through = horizon.getAsLong();
    if (through < nextDue) {
      return;
    }
    nextDue = Long.MAX_VALUE;
    List<byte[]> moved = new ArrayList<>();

    IdSet ids = new IdSet();
    long queuedAt = 0;
    try (KeyValueReader.Scan scan = stored.scan(lowestWaiting, Keys.after(WAITING))) {
      while (scan.next()) {
        byte[] key = scan.key();
        if (Keys.number(key, 0) > through || moved.size() == tickEntries) {
          nextDue = Keys.number(key, 0);
          break;
        }
        moved.add(key);
        queuedAt = Math.max(queuedAt, Keys.number(key, 1));
        ids.addAll(IDS.decode(scan.value()));
      }
    }

    moved.forEach(stored::delete);
    long dueMs = Math.min(behindSinceMs, tick.clockMs());
    boolean behind = nextDue <= through;
    setBehindSince(behind ? dueMs : NOT_BEHIND);
    lowestWaiting = behind ? moved.getLast() : Keys.of(WAITING, through + 1);
    if (!moved.isEmpty()) {
      long first = Keys.number(moved.getFirst(), 0);
      long sinceMs = first <= floorBefore ? dueTimes.dueMs(first, dueMs) : dueMs;
      fallDue(new Due(tid, dueMs, queuedAt, ids, sinceMs));
    }
  }

  void settle(long position) {
    if (position <= cursor) {
      return;
    }
    removeDue(cursor, position);
    cursor = position;
    stored.put(CURSOR, new Encoder().number(cursor).toArray());
  }

  /** Forgets the due lists after one position and through a later one. */
  void removeDue(long after, long through) {
    List<byte[]> settled = new ArrayList<>();
    try (KeyValueReader.Scan scan =
        stored.scan(Keys.of(DUE, after + 1), Keys.of(DUE, through + 1))) {
      while (scan.next()) {
        settled.add(scan.key());
      }
    }
    settled.forEach(stored::delete);

    peeked.values().removeIf(list -> list.position() > after && list.position() <= through);
    forgetOlder(after, through);
  }

  /** The entries that go may have displaced those of earlier lists, which are noted again. */
  private void forgetOlder(long after, long through) {
    Long first = older.higherKey(after);
    if (first == null || first > through) {
      return;
    }
    Map<Long, Long> later = new TreeMap<>(older.tailMap(through, false));
    older.tailMap(after, false).clear();
    long kept = older.isEmpty() ? cursor : older.lastKey();
    if (kept < after) {
      noteStored(kept, Keys.of(DUE, after + 1));
    }
    later.forEach(this::noteOlder);
  }

  private void noteStored(long after, byte[] end) {
    try (KeyValueReader.Scan scan = stored.scan(Keys.of(DUE, after + 1), end)) {
      while (scan.next()) {
        noteIfOlder(DUES.decode(scan.value()));
      }
    }
  }

  /** Every id that is waiting or due. */
  static IdSet queued(KeyValueReader stored) {
    IdSet ids = new IdSet();
    try (KeyValueReader.Scan waiting =
            new Runs(stored).scan(Keys.of(WAITING), Keys.after(WAITING));
        KeyValueReader.Scan due = stored.scan(Keys.of(DUE), Keys.after(DUE))) {
      while (waiting.next()) {
        ids.addAll(IDS.decode(waiting.value()));
      }
      while (due.next()) {
        ids.addAll(DUES.decode(due.value()).ids());
      }
    }
    return ids;
  }

  private @Nullable Peek firstAfter(long position) {
    Map.Entry<Long, Peek> known = peeked.higherEntry(position);
    if (known != null && known.getValue().after() <= position) {
      return known.getValue();
    }
    List<Due> next = dueAfter(position, 1);
    if (next.isEmpty()) {
      return null;
    }
    if (peeked.size() == MOST_PEEKS) {
      peeked.clear();
    }
    Peek first = new Peek(position, next.getFirst().position(), next.getFirst().clockMs());
    peeked.put(first.position(), first);
    return first;
  }

  private long savedNumber(byte[] key, long otherwise) {
    byte[] saved = stored.get(key);
    return saved == null ? otherwise : new Decoder(saved).number();
  }

  private void setBehindSince(long clockMs) {
    if (clockMs != behindSinceMs) {
      behindSinceMs = clockMs;
      stored.put(BEHIND_SINCE, new Encoder().number(clockMs).toArray());
    }
  }

  private void fallDue(Due due) {
    lastDuePosition = due.position();
    noteIfOlder(due);
    stored.put(Keys.of(DUE, due.position()), DUES.encode(due));
  }

  private void noteIfOlder(Due due) {
    if (due.sinceMs() < due.clockMs()) {
      noteOlder(due.position(), due.sinceMs());
    }
  }

  /** With too many, the last two become one, which has the later position and the earlier time. */
  private void noteOlder(long position, long sinceMs) {
    long oldestMs = sinceMs;
    while (!older.isEmpty()
        && (older.lastEntry().getValue() >= oldestMs || older.size() >= MOST_OLDER)) {
      oldestMs = Math.min(oldestMs, older.pollLastEntry().getValue());
    }
    older.put(position, oldestMs);
  }
}
