package winnow.store.freeing;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import winnow.model.IdSet;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.model.message.Upkeep;
import winnow.replica.Replica;
import winnow.replica.RowsAhead;
import winnow.replica.compacting.Compactor;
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
 * <p>Removing them writes their neighbours again, and the table grows until it is compacted. So it
 * waits until the purge is done, and takes a tenth of a lane. A large pass compacts behind itself.
 */
final class DeadHeaders {
  private static final long POLL_MS = 1_000;

  /** Older headers wait for nothing and get no rests, so that they go within the ten minutes. */
  private static final long LATE_MS = 240_000;

  /** The index is purged meanwhile, and what that gives back covers the table's growth. */
  private static final long LONGEST_WAIT_MS = 120_000;

  private static final int IDS_A_MS_OF_WAIT = 5;

  /** A large pass merges items, until their ids take so much memory. */
  private static final long MOST_ID_BYTES = 4 << 20;

  private static final byte[] KEY = Keys.of(Kinds.DEAD_HEADERS);

  private final Replica replica;
  private final Contents contents;
  private final Compactor compactor;
  private final StoreTuning.Purging tuning;
  private final Backlog<IdSet> backlog;
  private final BooleanSupplier purgeIsBusy;
  private final long openedMs;
  private final Gauge countGauge;
  private final Gauge waitingBytes;
  private final Gauge passes;

  /** Releases before 0.3.0 left headers without counting them. */
  private long count;

  private boolean passing;

  DeadHeaders(
      Replica replica, Contents contents, Compactor compactor, BooleanSupplier purgeIsBusy) {
    this.compactor = compactor;
    this.purgeIsBusy = purgeIsBusy;
    openedMs = replica.time().clockMs();
    this.replica = replica;
    this.contents = contents;
    tuning = contents.tuning().purging();
    backlog = new Backlog<>(replica.rows(), Kinds.TO_PURGE_AT_LEISURE, IdSet.class);
    byte[] row = replica.rows().get(KEY);
    if (row != null) {
      count = new Decoder(row).number();
    }
    countGauge = new Gauge(replica.counters(), "store_dead_headers");
    waitingBytes = new Gauge(replica.counters(), Upkeep.WAITING_BYTES);
    passes = new Gauge(replica.counters(), "store_tables_to_shrink");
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

  void add(long dueMs, IdSet ids) {
    backlog.add(dueMs, ids);
    count += ids.size();
    save();
  }

  private void turn() {
    long ageMs = replica.time().clockMs() - backlog.settledMs(replica.time().clockMs());
    if ((ageMs < waitMs() || purgeIsBusy.getAsBoolean()) && !isLate()) {
      replica.loop().sleep(POLL_MS);
      return;
    }
    passing = true;
    if (compactor.isLarge(count * Totals.HEADER_BYTES)) {
      compactor.follow(Kinds.HEADERS, this::removeMerged);
    } else {
      for (long items = backlog.size(); items > 0; items--) {
        remove(backlog.get(0).work(), null);
        forgetOldest(1);
      }
    }
    passing = false;
    show();
  }

  /** Passes begin one after another, so that what the first return covers the others' growth. */
  private long waitMs() {
    long halfMs = Math.min(LONGEST_WAIT_MS, count / IDS_A_MS_OF_WAIT) / 2;
    return halfMs + replica.stagger().offsetMs(halfMs);
  }

  private boolean isLate() {
    return replica.time().clockMs() - sinceMs() > LATE_MS;
  }

  /** What is found at a start may be days old, and must not take the lane from the commits. */
  private long sinceMs() {
    return Math.max(openedMs, backlog.settledMs(replica.time().clockMs()));
  }

  /** Several sets may lie on the same pages, which are then written and compacted only once. */
  private void removeMerged(Compactor.Trail trail) {
    for (long left = backlog.size(); left > 0; ) {
      IdSet merged = new IdSet();
      int items = 0;
      for (; items < left && merged.bytes() < MOST_ID_BYTES; replica.loop().giveWay()) {
        merged.addAll(backlog.get(items++).work());
      }
      trail.expect(merged.size());
      while (!merged.isEmpty()) {
        remove(merged.take(tuning.idsAnItem()), trail);
      }
      forgetOldest(items);
      left -= items;
    }
  }

  private void remove(IdSet some, Compactor.@Nullable Trail trail) {
    long[] ids = some.toArray();
    RowsAhead ahead = contents.headers().ahead(some);
    for (int next = 0; next < ids.length; ) {
      int first = next;
      ahead.reach(ids[first]);
      next = removeSome(ids, first, ahead, awaitSlice());
      if (trail != null) {
        trail.passed(
            next - first, HeaderPage.numberOf(ids[first]), HeaderPage.numberOf(ids[next - 1]));
      }
    }
  }

  private void forgetOldest(int items) {
    backlog.removeOldest(items);
    count = backlog.size() == 0 ? 0 : count;
    save();
  }

  /** It stops resting while these headers outnumber the living. */
  private Slice awaitSlice() {
    if (count < contents.totals().objects && !isLate()) {
      replica.loop().sleep(tuning.leisureMs());
    }
    Slice slice = lazySlice();
    while (RowRoom.forRewriting(replica) <= 0) {
      replica.loop().sleep(POLL_MS);
      slice = lazySlice();
    }
    return slice;
  }

  private Slice lazySlice() {
    return Slice.await(replica, sinceMs() + 2 * LATE_MS, tuning.pagesASlice());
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
      headers.expectBlock(ids, next);
      long page = HeaderPage.numberOf(ids[next]);
      for (; next < ids.length && HeaderPage.numberOf(ids[next]) == page; next++) {
        removed += headers.remove(ids[next]) == null ? 0 : 1;
      }
      room -= HeaderPage.MAX_ROW_BYTES;
    } while (next < ids.length
        && ahead.covers(ids[next])
        && slice.hasRoom(ids[next - 1], ids[next])
        && room > 0);
    if (room < Headers.MAX_CACHED_BYTES) {
      headers.flush();
    }
    contents.totals().shrinkage.removed((long) removed * Totals.HEADER_BYTES);
    count = Math.max(0, count - removed);
    save();
    return next;
  }

  /** Earlier releases read two more numbers: how many items to take at once, and a tally. */
  private void save() {
    Encoder out = new Encoder().number(count).number(backlog.size()).number(0);
    replica.rows().put(KEY, out.toArray());
    show();
  }

  private void show() {
    countGauge.show(count);
    waitingBytes.show(count * Totals.HEADER_BYTES);
    passes.show(passing || backlog.size() > 0 ? 1 : 0);
  }
}
