package winnow.store.freeing;

import winnow.model.IdSet;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.model.message.Heartbeat;
import winnow.model.message.Upkeep;
import winnow.replica.Replica;
import winnow.replica.RowsAhead;
import winnow.replica.pacing.RowRoom;
import winnow.replica.pacing.Slice;
import winnow.runtime.Gauge;
import winnow.runtime.Keys;
import winnow.store.Backlog;
import winnow.store.Contents;
import winnow.store.Kinds;
import winnow.store.StoreTuning;
import winnow.store.Totals;
import winnow.store.objects.HeaderPage;
import winnow.store.objects.Headers;

/**
 * The headers that the {@link Purge} has left in the table. Their bodies are freed, they count as
 * purged, and the reclaimed ids hide them.
 *
 * <p>Removing them writes their neighbours again, and the table grows until it is compacted. So
 * each goes when its page is written anyway, and a pass removes the others once they are a third of
 * the table, once they are a week old, or when the disk runs short.
 */
final class DeadHeaders {
  private static final long POLL_MS = 1_000;

  /** So that no dead object's references stay for ever. */
  private static final long LONGEST_STAY_MS = 7 * 24 * 3_600_000L;

  private static final byte[] KEY = Keys.of(Kinds.DEAD_HEADERS);

  private final Replica replica;
  private final Contents contents;
  private final StoreTuning.Purging tuning;
  private final Backlog<IdSet> backlog;
  private final Gauge countGauge;
  private final Gauge waitingBytes;
  private final Gauge passes;

  /** It only times the passes. Earlier releases left headers without counting them. */
  private long count;

  /** How many items of the backlog the pass that is under way has left. */
  private long itemsInPass;

  /** Counted at the end of a pass, so that they call for one compaction and not for many. */
  private long removedInPass;

  DeadHeaders(Replica replica, Contents contents) {
    this.replica = replica;
    this.contents = contents;
    tuning = contents.tuning().purging();
    backlog = new Backlog<>(replica.rows(), Kinds.TO_PURGE_AT_LEISURE, IdSet.class);
    byte[] row = replica.rows().get(KEY);
    if (row == null) {
      itemsInPass = backlog.size();
    } else {
      Decoder in = new Decoder(row);
      count = in.number();
      itemsInPass = in.number();
      removedInPass = in.number();
    }
    countGauge = new Gauge(replica.counters(), "store_dead_headers");
    waitingBytes = new Gauge(replica.counters(), Upkeep.WAITING_BYTES);
    passes = new Gauge(replica.counters(), Compaction.TABLES_TO_SHRINK);
  }

  void start() {
    show();
    backlog.workOff(replica.loop(), this::turn);
  }

  void close() {
    countGauge.show(0);
    waitingBytes.show(0);
    passes.show(0);
  }

  boolean isEmpty() {
    return count == 0;
  }

  /** {@code mayStay} is false for headers that were left only for lack of room. */
  void add(long dueMs, IdSet ids, boolean mayStay) {
    backlog.add(dueMs, ids);
    count += ids.size();
    if (!mayStay || areAThird()) {
      itemsInPass = backlog.size();
    }
    save();
  }

  /** So many have gone with a page that was written anyway. */
  void dropped(int headers) {
    count = Math.max(0, count - headers);
    save();
  }

  private boolean areAThird() {
    return 2 * count >= contents.totals().objects;
  }

  private void turn() {
    if (itemsInPass == 0) {
      awaitReasonForAPass();
      itemsInPass = backlog.size();
      save();
    }
    IdSet item = backlog.get(0).work();
    long[] ids = item.toArray();
    RowsAhead ahead = contents.headers().ahead(item);
    for (int next = 0; next < ids.length; ) {
      ahead.reach(ids[next]);
      next = removeSome(ids, next, ahead, awaitSlice());
    }
    backlog.removeOldest(1);
    count = backlog.size() == 0 ? 0 : count;
    if (--itemsInPass == 0) {
      callForCompaction();
    }
    save();
  }

  private void awaitReasonForAPass() {
    long latestMs = backlog.settledMs(Long.MAX_VALUE) + LONGEST_STAY_MS;
    while (itemsInPass == 0
        && !areAThird()
        && replica.time().clockMs() < latestMs
        && replica.disk().space() == Heartbeat.Space.AMPLE) {
      replica.loop().sleep(10 * POLL_MS);
    }
  }

  /** It stops resting while these headers outnumber the living. */
  private Slice awaitSlice() {
    if (count < contents.totals().objects) {
      replica.loop().sleep(tuning.leisureMs());
    }
    Slice slice = lazySlice();
    while (RowRoom.forRewriting(replica) <= 0) {
      callForCompaction();
      replica.loop().sleep(POLL_MS);
      slice = lazySlice();
    }
    return slice;
  }

  private Slice lazySlice() {
    return Slice.await(replica, replica.time().clockMs() + Replica.LAZY_MS, tuning.pagesASlice());
  }

  /**
   * Returns where to go on. Each page is read first, even one that had no survivor: an object may
   * have been created there since.
   */
  private int removeSome(long[] ids, int first, RowsAhead ahead, Slice slice) {
    Headers headers = contents.headers();
    long room = RowRoom.forRewriting(replica);
    int next = first;
    int removed = 0;
    do {
      headers.expect(ids, next);
      long page = HeaderPage.numberOf(ids[next]);
      for (; next < ids.length && HeaderPage.numberOf(ids[next]) == page; next++) {
        removed += headers.remove(ids[next]) == null ? 0 : 1;
      }
      room -= HeaderPage.MAX_ROW_BYTES;
    } while (next < ids.length && ahead.covers(ids[next]) && slice.hasRoom() && room > 0);
    if (room < Headers.MAX_CACHED_BYTES) {
      headers.flush();
    }
    removedInPass += removed;
    dropped(removed);
    return next;
  }

  private void callForCompaction() {
    if (removedInPass > 0) {
      contents.totals().removedRowBytes += removedInPass * Totals.HEADER_BYTES;
      removedInPass = 0;
      save();
    }
  }

  private void save() {
    Encoder out = new Encoder().number(count).number(itemsInPass).number(removedInPass);
    replica.rows().put(KEY, out.toArray());
    show();
  }

  private void show() {
    countGauge.show(count);
    waitingBytes.show(count * Totals.HEADER_BYTES);
    passes.show(itemsInPass > 0 ? 1 : 0);
  }
}
