package winnow.collector.index.dead;

import winnow.collector.index.CollectorTuning;
import winnow.collector.index.IndexHeader;
import winnow.collector.index.RowTable;
import winnow.collector.index.block.BlockStore;
import winnow.collector.reading.Records;
import winnow.replica.Replica;
import winnow.runtime.Disk;
import winnow.runtime.Keys;

/**
 * Gives back the space of purged rows. Left alone, an LSM tree does that only as new writes push on
 * it. A compaction rewrites the partition, so it waits until enough has gone to be worth that.
 */
public final class Compaction {
  /** Purging has stopped once no row has gone for so long. */
  private static final long QUIET_MS = 5_000;

  /** And for so many of the pauses between sweeps. */
  private static final int QUIET_PAUSES = 4;

  /** Once purging has stopped, one removed row in this many is enough. */
  private static final int QUIET_RATIO = 100;

  /** While it goes on, ordinary compaction keeps up unless the index is shrinking this much. */
  private static final int BUSY_RATIO = 2;

  private static final long BUSY_PAUSE_MS = 120_000;

  /** A pass waits for a compaction whenever it has rewritten one part in so many of the table. */
  private static final int RANGES = 4;

  private static final long MOST_RANGE_BYTES = 32 << 20;

  private final Replica replica;
  private final IndexHeader census;
  private final long leastRangeBytes;
  private long removedAtLastCheck;
  private long lastRemovalMs;
  private long lastRunMs;

  public Compaction(Replica replica, IndexHeader census, CollectorTuning limits) {
    leastRangeBytes = limits.cacheBytes() / 2;
    this.replica = replica;
    this.census = census;
    lastRunMs = replica.loop().millis();
  }

  /** In a fiber. */
  void runIfWorthIt() {
    long nowMs = replica.loop().millis();
    if (census.removed() != removedAtLastCheck) {
      removedAtLastCheck = census.removed();
      lastRemovalMs = nowMs;
    }
    boolean rested = nowMs - lastRunMs >= BUSY_PAUSE_MS;
    long quietMs = Math.max(QUIET_MS, QUIET_PAUSES * Records.sweepPauseMs(replica));
    int ratio = nowMs - lastRemovalMs >= quietMs ? QUIET_RATIO : rested ? BUSY_RATIO : 0;
    if (census.removed() * ratio > census.rows()) {
      replica.rewriteAlone(
          () -> run(census.removed(), () -> replica.rows().compact(Keys.of('a'), Keys.after('z'))));
    }
  }

  /** Begins a pass that rewrites blocks in the order of their ids. */
  Trail follow(RowTable rows) {
    return new Trail(rows);
  }

  private void run(long removed, Runnable compact) {
    if (tryCompact(compact)) {
      census.compacted(removed);
      lastRunMs = replica.loop().millis();
      replica.counters().get("index_compactions").increment();
    }
  }

  /** In a fiber. Without room on the disk, it is left to {@link #runIfWorthIt}. */
  private boolean tryCompact(Runnable compact) {
    if (!replica.disk().hasRoomToRewrite(measureTable())) {
      return false;
    }
    replica.awaitSaved();
    compact.run();
    return true;
  }

  private long measureTable() {
    Disk disk = replica.disk();
    String table = replica.rowsFolder();
    return replica.loop().offload(() -> disk.allocatedBytes(table)).await();
  }

  /**
   * Compacts behind a pass, range by range. A rewritten block is on the disk twice until then, so
   * the pass waits for each range, and disk use falls as it goes.
   */
  final class Trail {
    private final RowTable rows;
    private final long removedBefore = census.removed();
    private long bytesBefore;
    private long rangeBytes = leastRangeBytes;
    private long first = -1;
    private long last;

    private Trail(RowTable rows) {
      this.rows = rows;
      bytesBefore = rows.rewrittenBytes();
    }

    /** Whether the pass should report to {@link #passed} before it goes on. */
    boolean isFull() {
      return rows.rewrittenBytes() - bytesBefore >= rangeBytes;
    }

    /** In a fiber: the pass has gone from the id {@code from} through the block of this bound. */
    void passed(long from, long bound) {
      first = first < 0 ? from : first;
      last = bound;
      if (isFull()) {
        rangeBytes = Math.max(leastRangeBytes, Math.min(measureTable() / RANGES, MOST_RANGE_BYTES));
      }
      if (isFull()) {
        first = tryCompact(this::compactRange) ? -1 : first;
        bytesBefore = rows.rewrittenBytes();
      }
    }

    /** In a fiber: compacts the last range, and the other rows that went with the dead ones. */
    void finish() {
      run(
          census.removed() - removedBefore,
          () -> {
            compactRange();
            BlockStore.compactAllButBases(replica.rows());
          });
    }

    private void compactRange() {
      if (first >= 0) {
        BlockStore.compactBases(replica.rows(), first, last);
      }
    }
  }
}
