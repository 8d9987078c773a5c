package winnow.ledger.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import winnow.model.codec.Codec;
import winnow.model.codec.Since;
import winnow.model.log.LedgerRecord.Prepared;
import winnow.model.log.LedgerRecord.Renewed;
import winnow.model.log.RequestKey;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Loop;

/**
 * The prepared transactions, as a function of the log.
 *
 * <p>The log is cut without regard to them, so each has a row with its bodies in the member's
 * table. One that begins and ends between two saves is never written. A removed row stays in the
 * table's files until they are compacted, which {@link #erase} sees to.
 */
public final class PreparedRecords {
  private static final char RECORDS = 'p';
  private static final byte[] SUMMARY_KEY = Keys.of('q');
  private static final Codec<Prepared> RECORD = Codec.of(Prepared.class);
  private static final Codec<Summary> SUMMARY = Codec.of(Summary.class);

  /** A transaction that was prepared at {@code tid}, and where its lease now ends. */
  public record Open(long tid, Prepared record, long untilMs, long pausedMs) {}

  /**
   * What changes while the records do not. The arrays are in the order of their rows, and {@code
   * pausedMs} is empty if no lease has stood still.
   */
  private record Summary(
      long newest, long[] untilMs, long unerasedSinceMs, @Since(5) long[] pausedMs) {}

  private final RowErasure erasure;

  /** By request id, oldest first. */
  private final Map<RequestKey, Open> open = new LinkedHashMap<>();

  private final LongArrayList obsoleteTids = new LongArrayList();
  private long newest;
  private long savedThrough;
  private boolean changed;

  PreparedRecords(KeyValues table) {
    erasure = new RowErasure(table);
    byte[] row = table.get(SUMMARY_KEY);
    if (row == null) {
      return;
    }
    Summary summary = SUMMARY.decodeVersioned(row, "the prepared transactions");
    newest = summary.newest();
    savedThrough = newest;
    erasure.removedAt(summary.unerasedSinceMs());
    try (KeyValueReader.Scan scan = table.scan(Keys.of(RECORDS), Keys.after(RECORDS))) {
      while (scan.next()) {
        Prepared record = RECORD.decodeVersioned(scan.value(), "a prepared transaction");
        long pausedMs = summary.pausedMs().length == 0 ? 0 : summary.pausedMs()[open.size()];
        put(new Open(Keys.number(scan.key(), 0), record, summary.untilMs()[open.size()], pausedMs));
      }
    }
  }

  /** Oldest first. */
  public Collection<Open> all() {
    return Collections.unmodifiableCollection(open.values());
  }

  /** What is prepared under this request's id, with any content. */
  public Optional<Open> find(RequestKey request) {
    return Optional.ofNullable(open.get(request.withoutContent()));
  }

  /** The TID of the last transaction that was prepared, or 0. */
  long newest() {
    return newest;
  }

  /** The log's clock since when the table's files may hold an ended transaction, if they may. */
  long unerasedSinceMs() {
    return erasure.sinceMs();
  }

  void add(long tid, Prepared record) {
    newest = tid;
    changed = true;
    put(new Open(tid, record, record.untilMs(), 0));
  }

  void renew(Renewed lease) {
    changed = true;
    find(lease.request())
        .map(
            old ->
                new Open(
                    old.tid(), old.record(), lease.untilMs(), old.pausedMs() + lease.pausedMs()))
        .ifPresent(this::put);
  }

  /** For a commit or an abort. It does nothing unless the request was prepared. */
  void end(RequestKey request) {
    Open ended = open.isEmpty() ? null : open.remove(request.withoutContent());
    if (ended != null && ended.tid() <= savedThrough) {
      obsoleteTids.add(ended.tid());
      changed = true;
    }
  }

  /** Hands over the changes to the rows since the last call. */
  void save(long clockMs, Consumer<KeyValues.Change> rows) {
    if (!changed) {
      return;
    }
    for (long tid : obsoleteTids.toLongArray()) {
      rows.accept(new KeyValues.Change(Keys.of(RECORDS, tid), null));
      erasure.removedAt(clockMs);
    }
    obsoleteTids.clear();
    for (Open each : open.values()) {
      if (each.tid() > savedThrough) {
        rows.accept(
            new KeyValues.Change(
                Keys.of(RECORDS, each.tid()), RECORD.encodeVersioned(each.record())));
      }
    }
    long[] untilMs = open.values().stream().mapToLong(Open::untilMs).toArray();
    long[] pausedMs = open.values().stream().mapToLong(Open::pausedMs).toArray();
    boolean anyPaused = Arrays.stream(pausedMs).anyMatch(ms -> ms != 0);
    var summary =
        new Summary(newest, untilMs, erasure.sinceMs(), anyPaused ? pausedMs : new long[0]);
    rows.accept(new KeyValues.Change(SUMMARY_KEY, SUMMARY.encodeVersioned(summary)));
    savedThrough = newest;
    changed = false;
  }

  /**
   * In a fiber, between two saves and while no snapshot of the table is held: takes the removed
   * rows out of its files, if that is due.
   */
  void erase(Loop loop, long clockMs) {
    if (erasure.runIfDue(loop, clockMs, Keys.of(RECORDS), Keys.after(RECORDS))) {
      changed = true;
    }
  }

  private void put(Open transaction) {
    open.put(transaction.record().commit().request().withoutContent(), transaction);
  }
}
