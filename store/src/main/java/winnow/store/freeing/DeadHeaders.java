package winnow.store.freeing;

import java.util.function.BooleanSupplier;
import winnow.model.IdSet;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.model.message.Upkeep;
import winnow.replica.Replica;
import winnow.replica.RowsAhead;
import winnow.replica.pacing.RowRoom;
import winnow.replica.pacing.Slice;
import winnow.runtime.Disk;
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

  /** A pass is worth compactions of its own if it takes one header in so many. */
  private static final int LARGE_SHARE = 20;

  /** It then compacts in about so many ranges, unless those would have more than so many ids. */
  private static final int RANGES = 4;

  private static final long MOST_RANGE_IDS = 1 << 19;

  private static final byte[] KEY = Keys.of(Kinds.DEAD_HEADERS);

  private final Replica replica;
  private final Contents contents;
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

  /** Counted at the end of a pass, so that they call for one compaction and not for many. */
  private long removedInPass;

  DeadHeaders(Replica replica, Contents contents, BooleanSupplier purgeIsBusy) {
    this.purgeIsBusy = purgeIsBusy;
    openedMs = replica.time().clockMs();
    this.replica = replica;
    this.contents = contents;
    tuning = contents.tuning().purging();
    backlog = new Backlog<>(replica.rows(), Kinds.TO_PURGE_AT_LEISURE, IdSet.class);
    byte[] row = replica.rows().get(KEY);
    if (row != null) {
      Decoder in = new Decoder(row);
      count = in.number();
      var _ = in.number();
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
    if (count * LARGE_SHARE >= contents.totals().objects && count > tuning.idsAnItem()) {
      replica.rewriteAlone(this::removeAndCompact);
    } else {
      removeOldest(Long.MAX_VALUE);
    }
    callForCompaction();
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

  /** A page is on the disk twice until it is compacted, so the pass waits for each range. */
  private void removeAndCompact() {
    long rangeIds = Math.clamp(count / RANGES, 1, MOST_RANGE_IDS);
    Disk disk = replica.disk();
    String table = replica.rowsFolder();
    while (backlog.size() > 0) {
      IdSet ends = removeOldest(rangeIds);
      if (disk.hasRoomToRewrite(replica.loop().offload(() -> disk.allocatedBytes(table)).await())) {
        replica.awaitSaved();
        contents.headers().compact(ends.next(0), ends.last());
        removedInPass = 0;
        save();
      }
    }
  }

  /** Takes the items that are there now, until it has enough ids. Returns each one's ends. */
  private IdSet removeOldest(long enoughIds) {
    IdSet ends = new IdSet();
    for (long items = backlog.size(), taken = 0; items > 0 && taken < enoughIds; items--) {
      IdSet item = backlog.get(0).work();
      long[] ids = item.toArray();
      RowsAhead ahead = contents.headers().ahead(item);
      for (int next = 0; next < ids.length; ) {
        ahead.reach(ids[next]);
        next = removeSome(ids, next, ahead, awaitSlice());
      }
      backlog.removeOldest(1);
      count = backlog.size() == 0 ? 0 : count;
      save();
      ends.addAll(IdSet.of(item.next(0), item.last()));
      taken += ids.length;
    }
    return ends;
  }

  /** It stops resting while these headers outnumber the living. */
  private Slice awaitSlice() {
    if (count < contents.totals().objects && !isLate()) {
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
    removedInPass += removed;
    count = Math.max(0, count - removed);
    save();
    return next;
  }

  private void callForCompaction() {
    if (removedInPass > 0) {
      contents.totals().removedRowBytes += removedInPass * Totals.HEADER_BYTES;
      removedInPass = 0;
      save();
    }
  }

  /** The second number tells release 0.4.0 how many items to take at once. */
  private void save() {
    Encoder out = new Encoder().number(count).number(backlog.size()).number(removedInPass);
    replica.rows().put(KEY, out.toArray());
    show();
  }

  private void show() {
    countGauge.show(count);
    waitingBytes.show(count * Totals.HEADER_BYTES);
    passes.show(passing || backlog.size() > 0 ? 1 : 0);
  }
}
