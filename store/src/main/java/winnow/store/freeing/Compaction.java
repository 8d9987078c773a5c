package winnow.store.freeing;

import winnow.replica.Replica;
import winnow.replica.Rows;
import winnow.runtime.Gauge;
import winnow.runtime.Keys;
import winnow.store.Contents;
import winnow.store.Kinds;
import winnow.store.SavedDueTime;
import winnow.store.Totals;
import winnow.store.objects.Headers;

/**
 * Gives back the space of removed rows. Under load the table does that by itself, in time; this
 * covers a burst, and the deaths after which nothing more is written.
 */
public final class Compaction {
  /** Above zero while dead headers are being removed, or a table is about to be compacted. */
  static final String TABLES_TO_SHRINK = "store_tables_to_shrink";

  private static final long PAUSE_MS = 5_000;

  /**
   * Among many partitions sweeps come seconds apart, so it takes longer to tell that all is quiet.
   */
  private static final int PARTITIONS_A_TURN = 64;

  private static final int MOST_QUIET_TURNS = 4;

  /** Once all is quiet, one removed byte in this many is worth rewriting the table. */
  private static final int QUIET_SHARE = 100;

  /** While changes go on, less than this is not worth a compaction, however small the table. */
  private static final long BUSY_BYTES = 100_000L * Totals.HEADER_BYTES;

  private final Replica replica;
  private final Totals totals;
  private final Purge purge;
  private final Gauge tableGauge;
  private final Gauge toShrink;
  private final SavedDueTime due;
  private final Headers headers;
  private long removedBefore;
  private long quietTurns;
  private long tableBytes;
  private long wideBytesMeasured;

  public Compaction(Replica replica, Contents contents, Purge purge) {
    this.replica = replica;
    this.totals = contents.totals();
    this.purge = purge;
    headers = contents.headers();
    due = new SavedDueTime(replica.rows(), Kinds.COMPACTION_DUE);
    tableGauge = new Gauge(replica.counters(), "store_table_bytes");
    toShrink = new Gauge(replica.counters(), TABLES_TO_SHRINK);
  }

  public void start() {
    replica.loop().repeat(PAUSE_MS, this::turn);
  }

  /** When the compaction that is under way fell due, or {@code nowMs} if there is none. */
  public long settledMs(long nowMs) {
    return due.settledMs(nowMs);
  }

  /** About what the rows would take in a new table, with their references and old versions. */
  public long liveRowBytes() {
    return Math.max(
        totals.objects * Totals.HEADER_BYTES,
        tableBytes + headers.wideBytesWritten() - wideBytesMeasured - totals.removedRowBytes);
  }

  public void close() {
    tableGauge.show(0);
    toShrink.show(0);
  }

  private void turn() {
    long wideBytes = headers.wideBytesWritten();
    tableBytes =
        replica.loop().offload(() -> replica.disk().allocatedBytes(replica.rowsFolder())).await();
    wideBytesMeasured = wideBytes;
    tableGauge.show(tableBytes);
    long removed = totals.removedRowBytes;
    quietTurns = removed == removedBefore ? quietTurns + 1 : 0;
    boolean quiet =
        quietTurns >= Math.clamp(replica.partitions() / PARTITIONS_A_TURN, 1, MOST_QUIET_TURNS);
    long enough = quiet ? tableBytes / QUIET_SHARE : Math.max(tableBytes / 2, BUSY_BYTES);
    boolean wanted = due.isDue() || removed > enough;
    toShrink.show(wanted ? 1 : 0);
    // In the middle of a burst it would rewrite the rows that are about to go.
    if (wanted && !purge.isInBurst() && replica.disk().hasRoomToRewrite(tableBytes)) {
      due.set(settledMs(replica.time().clockMs()));
      replica.awaitSaved();
      replica.paceIdly();
      replica.rows().compact(Keys.of(Rows.FIRST_KIND), Keys.after(Rows.LAST_KIND));
      totals.removedRowBytes -= removed;
      toShrink.show(0);
    }
    due.set(SavedDueTime.NOT_DUE);
    removedBefore = totals.removedRowBytes;
  }
}
