package winnow.database.store.objects;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import winnow.database.store.Backlog;
import winnow.database.store.Kinds;
import winnow.database.store.StoreTuning;
import winnow.database.store.Totals;
import winnow.database.store.freeing.Deaths;
import winnow.database.store.segments.Ranges;
import winnow.model.codec.Codec;
import winnow.model.log.Notice;
import winnow.model.log.Write;
import winnow.replica.Replica;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/**
 * Replaced versions, for as long as a snapshot may read them.
 *
 * <p>A wide object's old references are kept as a splice of the next version's, so a hot folder
 * costs its edits, not its width. Versions go oldest first, which never breaks such a chain.
 */
public final class OldVersions {
  private static final long POLL_MS = 200;

  /** {@code refs} turns the references of the version that replaced this one into its own. */
  record Row(long version, Body body, Write.Splice refs) {}

  /** A version to prune when the window has passed the TID that replaced it. */
  record Replaced(long id, long tid, long address, int size) {}

  /** In TID order. */
  record Group(List<Replaced> versions) {}

  /** A version without its references, and the TID that replaced it. */
  public record Listed(Header header, long replacedAt) {
    public byte[] nextKey() {
      return key(header.id(), replacedAt + 1);
    }
  }

  private static final Codec<Row> ROW = Codec.of(Row.class);

  private final Replica replica;
  private final Rows rows;
  private final Totals totals;
  private final Deaths deaths;
  private final StoreTuning.Purging tuning;
  private final Backlog<Group> toPrune;
  private final List<Replaced> recent = new ArrayList<>();
  private final LongAdder pruned;

  /** All that was due at this time, on the log's clock, is pruned. */
  private long prunedThroughMs;

  /** The last TID in the oldest group, or 0 if it has not been read. */
  private long oldestDueAt;

  public OldVersions(Replica replica, Totals totals, Deaths deaths, StoreTuning.Purging tuning) {
    this.tuning = tuning;
    this.replica = replica;
    this.rows = replica.rows();
    this.totals = totals;
    this.deaths = deaths;
    toPrune = new Backlog<>(rows, Kinds.TO_PRUNE, Group.class);
    pruned = replica.counters().get("store_pruned_versions");
    prunedThroughMs = deaths.newestDueMs(replica.time().clockMs());
    deaths.comeFrom(this::settledMs);
  }

  public void start() {
    toPrune.workOff(replica.loop(), this::prune);
  }

  /** Keeps {@code previous}, which {@code write} replaced at {@code tid}. */
  public void keep(Header previous, long tid, Write write) {
    boolean whole =
        previous.inlineRefs() != null || HashCommon.murmurHash3(tid) % tuning.chain() == 0;
    Write.Splice refs = whole ? new Write.Splice(0, write.previousRefs(), 0) : write.undo();
    Body body = previous.body();
    byte[] row = ROW.encode(new Row(previous.version(), body, refs));
    rows.put(key(write.id(), tid), row);
    totals.oldVersions++;
    totals.oldVersionRowBytes += row.length;
    recent.add(new Replaced(write.id(), tid, body.address(), body.size()));
    if (recent.size() == tuning.versionsAnItem()) {
      flush();
    }
  }

  /** The object at a snapshot, or null if it was created later or that version is pruned. */
  public static @Nullable Header at(KeyValueReader rows, Header newest, long snapshot) {
    if (newest.version() <= snapshot) {
      return newest;
    }
    long id = newest.id();
    List<Row> chain = new ArrayList<>();
    boolean whole = false;
    try (KeyValueReader.Scan scan = rows.scan(key(id, snapshot + 1), key(id, Long.MAX_VALUE))) {
      while (!whole && scan.next()) {
        Row row = ROW.decode(scan.value());
        chain.add(row);
        whole = row.refs().head() == 0 && row.refs().tail() == 0;
      }
    }
    if (chain.isEmpty() || chain.getFirst().version() > snapshot) {
      return null;
    }
    long[] refs = whole ? new long[0] : newest.refs(rows);
    for (Row row : chain.reversed()) {
      refs = row.refs().applyTo(refs);
    }
    return new Header(id, chain.getFirst().version(), chain.getFirst().body(), refs);
  }

  /** Up to {@code limit} versions, in the order of their keys. */
  public List<Listed> list(byte[] from, int limit) {
    List<Listed> found = new ArrayList<>();
    try (KeyValueReader.Scan scan = rows.scan(from, Keys.after(Kinds.OLD_VERSIONS))) {
      while (found.size() < limit && scan.next()) {
        Row row = ROW.decode(scan.value());
        var header = new Header(Keys.number(scan.key(), 0), row.version(), row.body(), null);
        found.add(new Listed(header, Keys.number(scan.key(), 1)));
      }
    }
    return found;
  }

  /** Adds the addresses of all versions of an object that are kept. */
  public void addAddresses(long id, Ranges.Builder addresses) {
    try (KeyValueReader.Scan scan = rows.scan(key(id, 0), key(id, Long.MAX_VALUE))) {
      while (scan.next()) {
        Body body = ROW.decode(scan.value()).body();
        addresses.add(body.address(), body.end());
      }
    }
  }

  public void flush() {
    if (!recent.isEmpty()) {
      if (toPrune.size() == 0) {
        prunedThroughMs = replica.time().clockMs();
      }
      toPrune.add(replica.time().clockMs(), new Group(recent));
      recent.clear();
    }
  }

  private long settledMs(long nowMs) {
    return isDue(replica.time()) ? prunedThroughMs : nowMs;
  }

  private void prune() {
    Notice.Tick start = replica.time();
    while (isDue(start)) {
      Group group = toPrune.get(0).work();
      replica.paceBriefly(replica.time().clockMs() - prunedThroughMs);
      Ranges.Builder bodies = new Ranges.Builder();
      for (Replaced version : group.versions()) {
        rows.delete(key(version.id(), version.tid()));
        bodies.add(version.address(), version.address() + version.size());
      }
      deaths.add(bodies.build());
      toPrune.removeOldest(1);
      oldestDueAt = 0;
      countRemoved(group.versions().size());
      pruned.add(group.versions().size());
    }
    prunedThroughMs = Math.max(prunedThroughMs, start.clockMs());
    replica.loop().sleep(POLL_MS);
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
    return oldestDueAt != 0 && oldestDueAt <= time.oldestSnapshot();
  }

  private static byte[] key(long id, long replacedAt) {
    return Keys.of(Kinds.OLD_VERSIONS, id, replacedAt);
  }
}
