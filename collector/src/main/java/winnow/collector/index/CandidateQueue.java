package winnow.collector.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import winnow.model.IdSet;
import winnow.model.codec.Codec;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.model.log.Notice;
import winnow.replica.Replica;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/**
 * The possible orphans of one partition, durably.
 *
 * <p>An entry waits under its due TID. The tick whose floor reaches that TID moves it to the due
 * list, which is in log order; so the cursor is one log position, and nobody looks at an entry
 * early. Every copy makes the same moves, because they follow from the log alone.
 */
public final class CandidateQueue {
  /**
   * Candidates that fell due together.
   *
   * @param position the record at which they did
   * @param clockMs the log's clock when they did
   * @param queuedAt the newest of the records that queued them
   */
  public record Due(long position, long clockMs, long queuedAt, IdSet ids) {}

  private static final char WAITING = 'w';
  private static final char DUE = 'd';
  private static final byte[] CURSOR = Keys.of('c');
  private static final Codec<IdSet> IDS = Codec.of(IdSet.class);
  private static final Codec<Due> DUES = Codec.of(Due.class);

  /** Keeps a tick short when a long hold is released. */
  private static final int MOST_MOVED = 4_096;

  private static final long NOT_BEHIND = Long.MAX_VALUE;

  private final Replica replica;
  private final Rows stored;

  /** All that was due at this position is settled. */
  private long cursor;

  /** No waiting entry is below this key. Scans start here, past the tombstones. */
  private byte[] lowestWaiting = Keys.of(WAITING);

  private long behindSinceMs = NOT_BEHIND;

  CandidateQueue(Replica replica) {
    this.replica = replica;
    stored = replica.rows();
    byte[] saved = stored.get(CURSOR);
    cursor = saved == null ? 0 : new Decoder(saved).number();
  }

  /** Whether a cursor at this position would settle anything. */
  public boolean hasDueThrough(long position) {
    return position > cursor
        && dueAfter(cursor, 1).stream().anyMatch(first -> first.position() <= position);
  }

  /** The first due lists after a position, until they hold {@code enough} ids. */
  public List<Due> dueAfter(long position, int enough) {
    List<Due> found = new ArrayList<>();
    byte[] from = Keys.of(DUE, Math.max(position, cursor) + 1);
    try (KeyValueReader.Scan scan = stored.scan(from, Keys.after(DUE))) {
      for (long ids = 0; ids < enough && scan.next(); ids += found.getLast().ids().size()) {
        found.add(DUES.decode(scan.value()));
      }
    }
    return found;
  }

  /** The first candidates that are not yet due and have a later due TID, until {@code enough}. */
  public IdSet waitingAfter(long due, int enough) {
    IdSet ids = new IdSet();
    byte[] from = Keys.of(WAITING, due + 1);
    from = Arrays.compareUnsigned(from, lowestWaiting) > 0 ? from : lowestWaiting;
    try (KeyValueReader.Scan scan = stored.scan(from, Keys.after(WAITING))) {
      for (long found = 0; found < enough && scan.next(); ) {
        found += Arrays.stream(IDS.decode(scan.value()).toArray()).filter(ids::add).count();
      }
    }
    return ids;
  }

  /** When the oldest candidate after a position fell due; the present if there is none. */
  public long oldestDueMs(long position) {
    List<Due> first = dueAfter(position, 1);
    return first.isEmpty() ? replica.time().clockMs() : first.getFirst().clockMs();
  }

  /** A record may add once for each due TID above the floor, and once for all the others. */
  void add(long tid, long due, IdSet ids) {
    if (ids.isEmpty()) {
      return;
    }
    if (due > replica.time().floor()) {
      stored.put(Keys.of(WAITING, due, tid), IDS.encode(ids));
    } else {
      fallDue(new Due(tid, replica.time().clockMs(), tid, ids));
    }
  }

  void tick(long tid, Notice.Tick tick) {
    byte[] end = Keys.of(WAITING, tick.floor() + 1);
    List<byte[]> moved = new ArrayList<>();
    IdSet ids = new IdSet();
    long queuedAt = 0;
    try (KeyValueReader.Scan scan = stored.scan(lowestWaiting, end)) {
      while (moved.size() < MOST_MOVED && scan.next()) {
        moved.add(scan.key());
        queuedAt = Math.max(queuedAt, Keys.number(moved.getLast(), 1));
        ids.addAll(IDS.decode(scan.value()));
      }
    }
    moved.forEach(stored::delete);
    long dueMs = Math.min(behindSinceMs, tick.clockMs());
    boolean behind = moved.size() == MOST_MOVED;
    behindSinceMs = behind ? dueMs : NOT_BEHIND;
    lowestWaiting = behind ? moved.getLast() : end;
    if (!moved.isEmpty()) {
      fallDue(new Due(tid, dueMs, queuedAt, ids));
    }
  }

  void settle(long position) {
    if (position <= cursor) {
      return;
    }
    List<byte[]> settled = new ArrayList<>();
    try (KeyValueReader.Scan scan =
        stored.scan(Keys.of(DUE, cursor + 1), Keys.of(DUE, position + 1))) {
      while (scan.next()) {
        settled.add(scan.key());
      }
    }
    settled.forEach(stored::delete);
    cursor = position;
    stored.put(CURSOR, new Encoder().number(cursor).toArray());
  }

  /** Every id that is waiting or due. */
  static IdSet queued(KeyValueReader stored) {
    IdSet ids = new IdSet();
    try (KeyValueReader.Scan waiting = stored.scan(Keys.of(WAITING), Keys.after(WAITING));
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

  private void fallDue(Due due) {
    stored.put(Keys.of(DUE, due.position()), DUES.encode(due));
  }
}
