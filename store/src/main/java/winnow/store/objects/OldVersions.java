package winnow.store.objects;

import static winnow.store.objects.OldRow.key;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.model.log.DroppedLinks;
import winnow.model.log.Notice;
import winnow.model.log.Write;
import winnow.replica.Replica;
import winnow.replica.Rows;
import winnow.replica.pacing.RowRoom;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;
import winnow.store.Kinds;
import winnow.store.ListTuning;
import winnow.store.SavedDueTime;
import winnow.store.StoreTuning;
import winnow.store.Totals;
import winnow.store.freeing.DeadRanges;
import winnow.store.freeing.Wakeup;
import winnow.store.objects.runs.RunTuning;
import winnow.store.objects.runs.VersionRuns;
import winnow.store.segments.Ranges;

/**
 * Replaced versions, for as long as a snapshot may read them.
 *
 * <p>A wide object's old references share what they can with the next version's, so a hot folder
 * costs its edits, not its width.
 *
 * <p>A version goes when its window ends, if the commit that replaced it was plain: it dropped no
 * reference. Any other waits for the pruning floor, since an undo may want it. Later versions of
 * its object may go first, so past the window its row gives all its references only if the object
 * has not been written again.
 */
public final class OldVersions {
  private static final long POLL_MS = 200;

  /** The cache of rows is so many times the memory that the runs may take beside it. */
  private static final int CACHE_TO_RUNS = 4;

  /**
   * A version to prune when the window has passed the TID that replaced it.
   *
   * @param size its body's. The bits are inverted if the version is in a run
   */
  record Replaced(long id, long tid, long address, int size) {
    boolean isInRun() {
      return size < 0;
    }

    long end() {
      return address + (isInRun() ? ~size : size);
    }
  }

  /** A version, the TID that replaced it, and its references as its row has them. */
  public record Listed(Header header, long replacedAt, OldList refs, boolean isPlain) {}

  /** Consecutive rows. Unless they reach the end, {@code next} is the key at which to go on. */
  public record Page(List<OldRow> rows, Optional<byte[]> next) {}

  private final Replica replica;
  private final Rows rows;
  private final VersionRuns versions;
  private final VersionRuns.Editor runs;
  private final Totals totals;
  private final DeadRanges deaths;
  private final StoreTuning.Purging tuning;
  private final ListTuning lists;
  private final PruningQueue plain;
  private final PruningQueue undoable;
  private final UndoLag undoLag;
  private final Wakeup wakeup = new Wakeup();
  private final LongAdder pruned;
  private final SavedDueTime saved;
  private final OldBodyBytes bodyBytes;

  /** All that was due at this time, on the log's clock, is pruned. */
  private long prunedThroughMs;

  private long lastPlainCommit;

  public OldVersions(
      Replica replica, Totals totals, DeadRanges deaths, StoreTuning.Purging tuning) {
    this.tuning = tuning;
    lists = replica.tuning(ListTuning.STANDARD);
    this.replica = replica;
    this.rows = replica.rows();
    versions = new VersionRuns(rows);
    runs =
        versions
        .new Editor(
            rows, replica.tuning(RunTuning.STANDARD), () -> rows.cacheBytes() / CACHE_TO_RUNS);
    this.totals = totals;
    bodyBytes = new OldBodyBytes(replica, totals);
    this.deaths = deaths;
    int group = tuning.versionsAnItem();
    plain = new PruningQueue(replica, group, Kinds.PLAIN_TO_PRUNE, Kinds.PLAIN_TO_PRUNE_COPIED);
    undoable = new PruningQueue(replica, group, Kinds.TO_PRUNE, Kinds.TO_PRUNE_COPIED, Kinds.KEPT);
    undoLag = new UndoLag(replica, undoable, deaths);
    pruned = replica.counters().get("store_pruned_versions");
    saved = new SavedDueTime(rows, Kinds.PRUNING_DUE);
    prunedThroughMs = saved.settledMs(replica.time().clockMs());
    deaths.comeFrom(this::settledMs);
  }

  public void start() {
    replica
        .loop()
        .repeat(
            1,
            () -> {
              while (!isEmpty()) {
                prune();
              }
              wakeup.await();
            });
  }

  /** Before the writes of a commit that drops no reference. */
  public void notePlain(long commit) {
    lastPlainCommit = commit;
  }

  /** Keeps {@code previous}, which {@code write} replaced at {@code tid}. */
  public void keep(Header previous, long tid, Write write) {
    OldList refs =
        previous.inlineRefs() != null
            ? new OldList(write.previousRefs(), List.of(), DroppedLinks.of(write), List.of())
            : OldList.replacedBy(write, lists.leastRun());
    keep(previous, tid, refs, write.refs().length, write::refs);
  }

  /**
   * Now and then a version keeps all its references, which ends the chain that a read follows. The
   * more pieces it would be in, the likelier that is.
   *
   * @param next the references of the version that replaced it, which are {@code width}
   */
  void keep(Header previous, long tid, OldList refs, int width, Supplier<long[]> next) {
    int pieces = refs.shared().size();
    boolean endsChain =
        pieces > 0
            && HashCommon.murmurHash3(tid)
                    % Math.max(tuning.chain(), lists.changesKeptApart(width) / pieces)
                == 0;
    var version =
        new Listed(
            previous, tid, endsChain ? refs.alone(next.get()) : refs, tid == lastPlainCommit);
    if (!version.isPlain()) {
      undoLag.adding();
    }
    queueFor(version).add(put(version, mayUseRuns()));
  }

  /**
   * Keeps a version that came from a peer. It is older than any of its object's from the log.
   *
   * @param endedMs the peer's {@link #windowEndMs}, or 0 if it gave none
   */
  public void keepCopied(Listed version, long endedMs) {
    if (!version.isPlain()) {
      undoLag.addingCopied(version.replacedAt(), endedMs);
    }
    queueFor(version).addCopied(put(version, false));
  }

  /** For a version that is not plain: a time of the log's clock before which it was not due. */
  public long windowEndMs(long replacedAt) {
    return undoLag.dateOf(replacedAt);
  }

  public boolean has(long id, long replacedAt) {
    return versions.get(key(id, replacedAt)) != null;
  }

  /** The row of the version that a commit replaced, unless it is pruned or there was none. */
  public Optional<OldRow> replacedAt(long id, long tid) {
    return replacedAt(versions, id, tid);
  }

  public static Optional<OldRow> replacedAt(VersionRuns rows, long id, long tid) {
    try (KeyValueReader.Scan scan = rows.scan(key(id, tid), key(id, tid + 1))) {
      return scan.next() ? Optional.of(new OldRow(scan)) : Optional.empty();
    }
  }

  /**
   * The object at a snapshot, or null if it was created later or that version is pruned. It reads
   * one row, and decodes no references.
   */
  public @Nullable Header at(Header newest, long snapshot) {
    return newest.version() <= snapshot ? newest : before(versions, newest, snapshot);
  }

  /** The same in saved rows, whose runs are opened only if the newest version will not do. */
  public static @Nullable Header at(Supplier<VersionRuns> saved, Header newest, long snapshot) {
    return newest.version() <= snapshot ? newest : before(saved.get(), newest, snapshot);
  }

  private static @Nullable Header before(VersionRuns rows, Header newest, long snapshot) {
    try (KeyValueReader.Scan scan = OldRow.scan(rows, newest.id(), snapshot + 1)) {
      OldRow row = scan.next() ? new OldRow(scan) : null;
      if (row == null || row.header().version() > snapshot) {
        return null;
      }
      boolean inline =
          row.middleLength() <= Headers.MAX_INLINE_REFS && row.refCount() == row.middleLength();
      return new Header(
          newest.id(),
          row.header().version(),
          row.header().originalVersion(),
          row.header().body(),
          inline ? row.list().own() : null,
          false,
          new Header.Replaced(row.replacedAt(), newest, rows));
    }
  }

  /** The first write of the object after a TID, which must be below that of its newest version. */
  public static long nextWrite(VersionRuns rows, Header newest, long after) {
    try (KeyValueReader.Scan scan = OldRow.scan(rows, newest.id(), after + 1)) {
      if (!scan.next()) {
        return newest.version();
      }
      OldRow row = new OldRow(scan);
      return row.header().version() > after ? row.header().version() : row.replacedAt();
    }
  }

  /**
   * The rows of wanted ids, in the order of their keys. It ends once it has passed so many rows, or
   * so many bytes of them, wanted or not.
   */
  public Page list(byte[] from, LongPredicate wanted, int maxRows, long maxBytes) {
    List<OldRow> found = new ArrayList<>();
    try (KeyValueReader.Scan scan = versions.scan(from, Keys.after(Kinds.OLD_VERSIONS))) {
      for (long passed = 1, bytes = 0; scan.next(); passed++) {
        OldRow row = new OldRow(scan);
        long id = row.header().id();
        boolean taken = wanted.test(id);
        if (taken) {
          found.add(row);
        }
        bytes += row.rowBytes();
        if (passed == maxRows || bytes >= maxBytes) {
          return new Page(found, Optional.of(taken ? row.nextKey() : key(id, Long.MAX_VALUE)));
        }
      }
    }
    return new Page(found, Optional.empty());
  }

  /** The first TIDs in a range at which versions of the object that are kept were replaced. */
  public long[] replacements(long id, long after, long through, int most) {
    LongArrayList tids = new LongArrayList();
    try (KeyValueReader.Scan scan = versions.scan(key(id, after + 1), key(id, through + 1))) {
      while (tids.size() < most && scan.next()) {
        tids.add(Keys.number(scan.key(), 1));
      }
    }
    return tids.toLongArray();
  }

  /** Gives a version the references that a peer has for it, unless it is pruned. */
  public void mend(long id, long replacedAt, OldList refs) {
    replacedAt(id, replacedAt)
        .ifPresent(
            old -> {
              byte[] row = OldRow.encode(old.header(), refs, old.isPlain());
              totals.oldVersionRowBytes += row.length - old.rowBytes();
              rows.put(old.key(), row);
            });
  }

  /** Hides a version that a peer has pruned. Its body goes when its turn comes. */
  public void forget(long id, long replacedAt) {
    rows.delete(key(id, replacedAt));
  }

  /** Adds the addresses of all versions of an object that are kept. */
  public void addAddresses(long id, Ranges.Builder addresses) {
    try (KeyValueReader.Scan scan = OldRow.scan(versions, id, 0)) {
      while (scan.next()) {
        Body body = new OldRow(scan).header().body();
        addresses.add(body.address(), body.end());
      }
    }
  }

  /** The lowest id in a range of which a version is kept, or the range's end if there is none. */
  public long firstWithVersions(long from, long end) {
    try (KeyValueReader.Scan scan = versions.scan(key(from, 0), key(end, 0))) {
      return scan.next() ? Keys.number(scan.key(), 0) : end;
    }
  }

  /**
   * The log's clock when the oldest window ended whose body is still here because of the pruning
   * floor; {@code otherwise} if that is earlier, or there is none.
   */
  public long keptSinceMs(long otherwise) {
    return undoLag.endedMs(otherwise);
  }

  public void flush() {
    runs.flush();
    plain.flush();
    undoable.flush();
    saved.set(settledMs(SavedDueTime.NOT_DUE));
    undoLag.flush();
    bodyBytes.flush();
  }

  public void close() {
    undoLag.close();
    bodyBytes.close();
  }

  /** A copy that is being filled may have to {@link #mend} or {@link #forget} a version. */
  private boolean mayUseRuns() {
    return replica.filling().isEmpty();
  }

  private Replaced put(Listed version, boolean mayUseRuns) {
    Header header = version.header();
    byte[] row = OldRow.encode(header, version.refs(), version.isPlain());
    boolean isInRun =
        mayUseRuns && runs.tryAdd(header.id(), version.replacedAt(), version.isPlain(), row);
    if (!isInRun) {
      rows.put(key(header.id(), version.replacedAt()), row);
    }
    totals.oldVersions++;
    totals.oldVersionRowBytes += row.length;
    totals.shrinkage.added(row.length + Totals.HEADER_BYTES);
    int size = header.body().size();
    bodyBytes.add(version.replacedAt(), size);
    return new Replaced(
        header.id(), version.replacedAt(), header.body().address(), isInRun ? ~size : size);
  }

  private boolean isEmpty() {
    return plain.isEmpty() && undoable.isEmpty();
  }

  /** Before the version is added. */
  private PruningQueue queueFor(Listed version) {
    if (isEmpty()) {
      prunedThroughMs = replica.time().clockMs();
      wakeup.signal();
    }
    return version.isPlain() ? plain : undoable;
  }

  private long settledMs(long nowMs) {
    return isDue(replica.time()) ? prunedThroughMs : nowMs;
  }

  private void prune() {
    Notice.Tick start = replica.time();
    undoLag.observe();
    while (isDue(start)) {
      replica.paceBriefly(replica.time().clockMs() - prunedThroughMs);
      if (RowRoom.forFreeing(replica) <= 0) {
        replica.loop().sleep(POLL_MS);
        continue;
      }
      undoLag.observe();
      if (plain.oldest() <= start.oldestSnapshot()) {
        free(plain.take(start.oldestSnapshot()), true);
      } else {
        undoLag.pruning();
        free(undoable.take(start.pruningFloor()), false);
      }
    }
    prunedThroughMs = Math.max(prunedThroughMs, start.clockMs());
    replica.loop().sleep(POLL_MS);
  }

  private void free(List<Replaced> due, boolean arePlain) {
    Ranges.Builder bodies = new Ranges.Builder();
    for (Replaced version : due) {
      if (version.isInRun()) {
        runs.prune(version.tid(), arePlain);
      } else {
        rows.delete(key(version.id(), version.tid()));
      }
      bodies.add(version.address(), version.end());
      bodyBytes.add(version.tid(), version.address() - version.end());
    }
    deaths.add(bodies.build(), prunedThroughMs);
    countRemoved(due.size());
    pruned.add(due.size());
  }

  /**
   * Looking up each row's size would double the work, so they count at the mean of all that are
   * kept. The sum is exact once the last has gone.
   */
  private void countRemoved(int versions) {
    long kept = Math.max(totals.oldVersions, versions);
    long bytes = (long) ((double) totals.oldVersionRowBytes * versions / kept);
    totals.oldVersions = kept - versions;
    totals.oldVersionRowBytes -= bytes;
    totals.shrinkage.removed(bytes + (long) versions * Totals.HEADER_BYTES);
  }

  private boolean isDue(Notice.Tick time) {
    return plain.oldest() <= time.oldestSnapshot() || undoable.oldest() <= time.pruningFloor();
  }
}
