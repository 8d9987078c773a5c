package winnow.replica.compacting;

import java.util.concurrent.atomic.LongAdder;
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

  /** The role whose rows are in the table. */
  public interface Owner {
    /** Whether many more rows are about to go, which a compaction would only copy. */
    boolean isInBurst();

    /** Is told true before the whole table is compacted, and false while that is not under way. */
    default void noteCompacting(boolean underWay) {}

    /**
     * In a fiber: compacts the whole table by {@link Compactor#follow}, if rows must be rewritten
     * to give their space back. Returns whether it has.
     */
    default boolean rewriteAll() {
      return false;
    }
  }

  /** The most bytes that are rewritten for each that comes back. */
  private static final int SHARE = 100;

  private static final long PAUSE_MS = 5_000;

  /** A pass begins with one part in so many of the table, since it has returned nothing yet. */
  private static final int FIRST_RANGE_PARTS = 64;

  /** Each range is larger by one part in so many, which is what one dead row in four pays for. */
  private static final int GROWTH_PARTS = 6;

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

  /** Starts to compact the whole table whenever it has shrunk enough. */
  public void start(Owner owner) {
    replica.loop().repeat(PAUSE_MS, () -> turn(owner));
  }

  /** Whether a pass that removes so many bytes of rows should be run by {@link #follow}. */
  public boolean isLarge(long rowBytes) {
    return rowBytes > leastPassBytes && isWorthIt(rowBytes);
  }

  /**
   * In a fiber: runs a pass that rewrites rows of one kind in the order of their keys, and compacts
   * behind it. Copies take turns at that.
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

  private void turn(Owner owner) {
    measure();
    boolean wanted = isWorthIt(shrinkage.takeLasting());
    toShrink.show(wanted ? 1 : 0);
    if (wanted && !mayWait(owner) && hasRoom()) {
      owner.noteCompacting(true);
      long removed = shrinkage.bytes();
      if (!owner.rewriteAll()) {
        replica.awaitSaved();
        replica.paceIdly();
        replica.rows().compact(Keys.of(Rows.FIRST_KIND), Keys.after(Rows.LAST_KIND));
        compactions.increment();
      }
      shrinkage.lower(removed);
      toShrink.show(0);
    }
    owner.noteCompacting(false);
  }

  /** A removal that has run out of room goes on only after a compaction. */
  private boolean mayWait(Owner owner) {
    return (hasTrail || owner.isInBurst()) && RowRoom.forRewriting(replica) > 0;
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
   * then, so the pass waits for each range. Ranges grow as it goes, because a compaction rewrites
   * whole files, however little of them has changed.
   */
  public final class Trail {
    private final char kind;
    private final long shrunkBefore = shrinkage.bytes();
    private final long bytesBefore;
    private long rangeBytes;
    private long allIds;
    private long ids;
    private long first = Long.MAX_VALUE;
    private long last = -1;

    private Trail(char kind) {
      this.kind = kind;
      measure();
      bytesBefore = tableBytes;
      rangeBytes = Math.max(tableBytes / FIRST_RANGE_PARTS, leastRangeBytes);
    }

    /** The pass is about to go through so many ids, which are taken to be spread evenly. */
    public void expect(long count) {
      allIds = count;
    }

    /** Whether a pass that has done so many more ids should tell {@link #passed} now. */
    public boolean isFullWith(long moreIds) {
      return (double) (ids + moreIds) / allIds * bytesBefore
          >= Math.min(rangeBytes, MOST_RANGE_BYTES);
    }

    /** In a fiber: the pass has done more ids, in the rows of these numbers and those between. */
    public void passed(long moreIds, long firstRow, long lastRow) {
      first = Math.min(first, firstRow);
      last = Math.max(last, lastRow);
      ids += moreIds;
      if (isFullWith(0)) {
        ids = 0;
        rangeBytes = Math.min(rangeBytes + rangeBytes / GROWTH_PARTS, MOST_RANGE_BYTES);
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
