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
import winnow.store.Backlog;
import winnow.store.Kinds;
import winnow.store.ListTuning;
import winnow.store.SavedDueTime;
import winnow.store.StoreTuning;
import winnow.store.Totals;
import winnow.store.freeing.DeadRanges;
import winnow.store.freeing.Wakeup;
import winnow.store.segments.Ranges;

/**
 * Replaced versions, for as long as a snapshot may read them.
 *
 * <p>A wide object's old references share what they can with the next version's, so a hot folder
 * costs its edits, not its width. Versions go oldest first, which never breaks such a chain. The
 * exceptions are {@link KeptVersions}.
 */
public final class OldVersions {
  private static final long POLL_MS = 200;

  /** A version to prune when the window has passed the TID that replaced it. */
  record Replaced(long id, long tid, long address, int size) {}

  /** In TID order. */
  record Group(List<Replaced> versions) {}

  /** A version, the TID that replaced it, and its references as its row has them. */
  public record Listed(Header header, long replacedAt, OldList refs) {}

  /** Consecutive rows. Unless they reach the end, {@code next} is the key at which to go on. */
  public record Page(List<OldRow> rows, Optional<byte[]> next) {}

  private final Replica replica;
  private final Rows rows;
  private final Totals totals;
  private final DeadRanges deaths;
  private final StoreTuning.Purging tuning;
  private final ListTuning lists;
  private final Backlog<Group> toPrune;
  private final List<Replaced> recent = new ArrayList<>();

  /**
   * Those from a peer arrive by id, so they cannot join {@link #toPrune}, which is in TID order.
   */
  private final VersionQueue copied;

  private final KeptVersions kept;
  private final Wakeup wakeup = new Wakeup();
  private final LongAdder pruned;
  private final SavedDueTime saved;

  /** All that was due at this time, on the log's clock, is pruned. */
  private long prunedThroughMs;

  /** The last TID in the oldest group, or 0 if it has not been read. */
  private long oldestDueAt;

  public OldVersions(
      Replica replica, Totals totals, DeadRanges deaths, StoreTuning.Purging tuning) {
    this.tuning = tuning;
    lists = replica.tuning(ListTuning.STANDARD);
    this.replica = replica;
    this.rows = replica.rows();
    this.totals = totals;
    this.deaths = deaths;
    toPrune = new Backlog<>(rows, Kinds.TO_PRUNE, Group.class);
    copied = new VersionQueue(rows, Kinds.TO_PRUNE_COPIED);
    pruned = replica.counters().get("store_pruned_versions");
    saved = new SavedDueTime(rows, Kinds.PRUNING_DUE);
    prunedThroughMs = saved.settledMs(replica.time().clockMs());
    kept = new KeptVersions(replica, tuning.versionsAnItem(), this::free);
    deaths.comeFrom(this::settledMs);
    deaths.comeFrom(kept::settledMs);
  }

  public KeptVersions kept() {
    return kept;
  }

  public void start() {
    kept.start();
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
    recent.add(put(new Listed(previous, tid, endsChain ? refs.alone(next.get()) : refs)));
    if (recent.size() == tuning.versionsAnItem()) {
      queueRecent();
    }
  }

  /** Keeps a version that came from a peer. It is older than any of its object's from the log. */
  public void keepCopied(Listed version) {
    wake();
    copied.add(put(version));
  }

  public boolean has(long id, long replacedAt) {
    return rows.get(key(id, replacedAt)) != null;
  }

  /** The row of the version that a commit replaced, unless it is pruned or there was none. */
  public Optional<OldRow> replacedAt(long id, long tid) {
    return replacedAt(rows, id, tid);
  }

  public static Optional<OldRow> replacedAt(KeyValueReader rows, long id, long tid) {
    try (KeyValueReader.Scan scan = rows.scan(key(id, tid), key(id, tid + 1))) {
      return scan.next() ? Optional.of(new OldRow(scan)) : Optional.empty();
    }
  }

  /**
   * The object at a snapshot, or null if it was created later or that version is pruned. It reads
   * one row, and decodes no references.
   */
  public static @Nullable Header at(KeyValueReader rows, Header newest, long snapshot) {
    if (newest.version() <= snapshot) {
      return newest;
    }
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
          new Header.Replaced(row.replacedAt(), newest));
    }
  }

  /** The first write of the object after a TID, which must be below that of its newest version. */
  public static long nextWrite(KeyValueReader rows, Header newest, long after) {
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
    try (KeyValueReader.Scan scan = rows.scan(from, Keys.after(Kinds.OLD_VERSIONS))) {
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
    try (KeyValueReader.Scan scan = rows.scan(key(id, after + 1), key(id, through + 1))) {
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
              byte[] row = OldRow.encode(old.header(), refs);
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
    try (KeyValueReader.Scan scan = OldRow.scan(rows, id, 0)) {
      while (scan.next()) {
        Body body = new OldRow(scan).header().body();
        addresses.add(body.address(), body.end());
      }
    }
  }

  public void flush() {
    queueRecent();
    saved.set(settledMs(SavedDueTime.NOT_DUE));
    kept.flush();
  }

  private void queueRecent() {
    if (!recent.isEmpty()) {
      wake();
      toPrune.add(replica.time().clockMs(), new Group(recent));
      recent.clear();
    }
  }

  private Replaced put(Listed version) {
    Header header = version.header();
    byte[] row = OldRow.encode(header, version.refs());
    rows.put(key(header.id(), version.replacedAt()), row);
    totals.oldVersions++;
    totals.oldVersionRowBytes += row.length;
    return new Replaced(
        header.id(), version.replacedAt(), header.body().address(), header.body().size());
  }

  private boolean isEmpty() {
    return toPrune.size() == 0 && copied.oldest() == VersionQueue.NONE;
  }

  /** Before something is added. */
  private void wake() {
    if (isEmpty()) {
      prunedThroughMs = replica.time().clockMs();
      wakeup.signal();
    }
  }

  private long settledMs(long nowMs) {
    return isDue(replica.time()) ? prunedThroughMs : nowMs;
  }

  private void prune() {
    Notice.Tick start = replica.time();
    while (isDue(start)) {
      replica.paceBriefly(replica.time().clockMs() - prunedThroughMs);
      if (RowRoom.forFreeing(replica) <= 0) {
        replica.loop().sleep(POLL_MS);
        continue;
      }
      List<Replaced> unwanted = new ArrayList<>();
      for (Replaced version : takeOldest(start)) {
        if (replica.time().keeping().mayKeep(version.tid())) {
          kept.add(version);
        } else {
          unwanted.add(version);
        }
      }
      if (!unwanted.isEmpty()) {
        free(unwanted, prunedThroughMs);
      }
    }
    prunedThroughMs = Math.max(prunedThroughMs, start.clockMs());
    replica.loop().sleep(POLL_MS);
  }

  private void free(List<Replaced> versions, long dueMs) {
    Ranges.Builder bodies = new Ranges.Builder();
    for (Replaced version : versions) {
      rows.delete(key(version.id(), version.tid()));
      bodies.add(version.address(), version.address() + version.size());
    }
    deaths.add(bodies.build(), dueMs);
    countRemoved(versions.size());
    pruned.add(versions.size());
  }

  private List<Replaced> takeOldest(Notice.Tick time) {
    if (copied.oldest() <= time.oldestSnapshot()) {
      return copied.take(time.oldestSnapshot(), tuning.versionsAnItem());
    }
    Group group = toPrune.get(0).work();
    toPrune.removeOldest(1);
    oldestDueAt = 0;
    return group.versions();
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
    totals.removedRowBytes += bytes + (long) versions * Totals.HEADER_BYTES;
  }

  private boolean isDue(Notice.Tick time) {
    if (oldestDueAt == 0 && toPrune.size() > 0) {
      oldestDueAt = toPrune.get(0).work().versions().getLast().tid();
    }
    return (oldestDueAt != 0 && oldestDueAt <= time.oldestSnapshot())
        || copied.oldest() <= time.oldestSnapshot();
  }
}
