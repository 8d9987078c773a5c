package winnow.replica.compacting;

import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import winnow.replica.Replica;
import winnow.replica.Rows;
import winnow.replica.pacing.RowRoom;
import winnow.runtime.Disk;
import winnow.runtime.Gauge;
import winnow.runtime.Keys;

/**
 * Gives back the space of a copy's removed rows. Left alone, a table does that only as new writes
 * push on it.
 *
 * <p>There is one rule: a table is worth rewriting once it loses one byte in a hundred. A pass that
 * will remove so much has a {@link Trail}, which compacts behind it. Smaller removals add up in the
 * table's {@link Shrinkage}.
 */
public final class Compactor {
  /**
   * @param leastPassBytes a pass that removes no more than this is everyday work in any table
   */
  public record Tuning(long leastPassBytes) {
    public static final Tuning STANDARD = new Tuning(160 << 10);
  }

  /** The most bytes that are rewritten for each that comes back. */
  private static final int SHARE = 100;

  private static final long PAUSE_MS = 5_000;

  /** A table has about so many files, and a compaction rewrites whole ones. */
  private static final int RANGES = 16;

  private static final long MOST_RANGE_BYTES = 16 << 20;

  private final Replica replica;
  private final Shrinkage shrinkage;
  private final long leastRangeBytes;
  private final long leastPassBytes;
  private final LongAdder compactions;
  private final Gauge tableGauge;
  private final Gauge toShrink;
  private long tableBytes;
  private long addedWhenMeasured;
  private boolean hasTrail;

  /**
   * @param name begins the names of its counters
   * @param leastRangeBytes less of a table is not worth the save and the fsyncs of a compaction
   */
  public Compactor(Replica replica, String name, Shrinkage shrinkage, long leastRangeBytes) {
    this.replica = replica;
    this.shrinkage = shrinkage;
    this.leastRangeBytes = leastRangeBytes;
    leastPassBytes = replica.tuning(Tuning.STANDARD).leastPassBytes();
    compactions = replica.counters().get(name + "_compactions");
    tableGauge = new Gauge(replica.counters(), name + "_table_bytes");
    toShrink = new Gauge(replica.counters(), name + "_tables_to_shrink");
  }

  /**
   * Starts to compact the whole table whenever it has shrunk enough.
   *
   * @param isInBurst while many more rows are about to go, which a compaction would only copy
   * @param underWay is told true before such a compaction, and false whenever none is under way
   */
  public void start(BooleanSupplier isInBurst, Consumer<Boolean> underWay) {
    replica.loop().repeat(PAUSE_MS, () -> turn(isInBurst, underWay));
  }

  /** Whether a pass that removes so many bytes of rows should be run by {@link #follow}. */
  public boolean isLarge(long rowBytes) {
    return rowBytes > leastPassBytes && isWorthIt(rowBytes);
  }

  /**
   * In a fiber: runs a pass that rewrites rows of one kind in the order of their keys, and compacts
   * behind it. A lane's copies take turns at that.
   */
  public void follow(char kind, Consumer<Trail> pass) {
    replica.rewriteAlone(
        () -> {
          hasTrail = true;
          try {
            Trail trail = new Trail(kind);
            pass.accept(trail);
            trail.finish();
          } finally {
            hasTrail = false;
          }
        });
  }

  /** About what the rows would take in a new table. */
  public long liveBytes() {
    return tableBytes + shrinkage.everAdded() - addedWhenMeasured - shrinkage.bytes();
  }

  public void close() {
    tableGauge.show(0);
    toShrink.show(0);
  }

  private boolean isWorthIt(long removedBytes) {
    return removedBytes > tableBytes / SHARE;
  }

  private void turn(BooleanSupplier isInBurst, Consumer<Boolean> underWay) {
    measure();
    boolean wanted = isWorthIt(shrinkage.takeLasting());
    toShrink.show(wanted ? 1 : 0);
    if (wanted && !mayWait(isInBurst) && hasRoom()) {
      underWay.accept(true);
      long removed = shrinkage.bytes();
      replica.awaitSaved();
      replica.paceIdly();
      replica.rows().compact(Keys.of(Rows.FIRST_KIND), Keys.after(Rows.LAST_KIND));
      shrinkage.lower(removed);
      compactions.increment();
      toShrink.show(0);
    }
    underWay.accept(false);
  }

  /** A removal that has run out of room goes on only after a compaction. */
  private boolean mayWait(BooleanSupplier isInBurst) {
    return (hasTrail || isInBurst.getAsBoolean()) && RowRoom.forRewriting(replica) > 0;
  }

  private boolean hasRoom() {
    return replica.disk().hasRoomToRewrite(tableBytes);
  }

  private void measure() {
    long added = shrinkage.everAdded();
    Disk disk = replica.disk();
    String table = replica.rowsFolder();
    tableBytes = replica.loop().offload(() -> disk.allocatedBytes(table)).await();
    addedWhenMeasured = added;
    tableGauge.show(tableBytes);
  }

  /**
   * Compacts behind a pass, range by range. A rewritten row is on the disk up to three times until
   * then, so the pass waits for each range, and a range is about one of the table's files.
   */
  public final class Trail {
    private final char kind;
    private final long shrunkBefore = shrinkage.bytes();
    private final long ranges;
    private long idsARange = Long.MAX_VALUE;
    private long ids;
    private long first = Long.MAX_VALUE;
    private long last = -1;

    private Trail(char kind) {
      this.kind = kind;
      measure();
      long rangeBytes = Math.min(Math.max(tableBytes / RANGES, leastRangeBytes), MOST_RANGE_BYTES);
      ranges = Math.max(1, tableBytes / rangeBytes);
    }

    /** The pass is about to go through so many ids. Each range gets an equal part of them. */
    public void expect(long allIds) {
      idsARange = Math.ceilDiv(allIds, ranges);
    }

    /** Whether a pass that has done so many more ids should tell {@link #passed} now. */
    public boolean isFullWith(long moreIds) {
      return ids + moreIds >= idsARange;
    }

    /** In a fiber: the pass has done more ids, in the rows of these numbers and those between. */
    public void passed(long moreIds, long firstRow, long lastRow) {
      first = Math.min(first, firstRow);
      last = Math.max(last, lastRow);
      ids += moreIds;
      if (isFullWith(0)) {
        ids = 0;
        var _ = tryCompactRange();
      }
    }

    /** The rows of other kinds that went with the dead are compacted last. */
    private void finish() {
      long removed = shrinkage.bytes() - shrunkBefore;
      if (tryCompactRange()) {
        replica.rows().compact(Keys.of(Rows.FIRST_KIND), Keys.of(kind));
        replica.rows().compact(Keys.after(kind), Keys.after(Rows.LAST_KIND));
        shrinkage.lower(Math.max(0, removed));
        compactions.increment();
        measure();
      }
    }

    /** Without room on the disk, the range becomes part of the next. */
    private boolean tryCompactRange() {
      measure();
      if (!hasRoom()) {
        return false;
      }
      replica.awaitSaved();
      if (last >= 0) {
        byte[] end = last == Long.MAX_VALUE ? Keys.after(kind) : Keys.of(kind, last + 1);
        replica.rows().compact(Keys.of(kind, first), end);
      }
      first = Long.MAX_VALUE;
      last = -1;
      return true;
    }
  }
}
