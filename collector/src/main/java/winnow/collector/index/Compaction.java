package winnow.collector.index;

import winnow.replica.Replica;
import winnow.runtime.Disk;
import winnow.runtime.Keys;

/**
 * Gives back the space of purged rows. Left alone, an LSM tree does that only as new writes push on
 * it. A compaction rewrites the partition, so it waits until enough has gone to be worth that.
 */
final class Compaction {
  /** Purging has stopped once no row has gone for so long. */
  private static final long QUIET_MS = 5_000;

  /** Once purging has stopped, one removed row in this many is enough. */
  private static final int QUIET_RATIO = 100;

  /** While it goes on, ordinary compaction keeps up unless the index is shrinking this much. */
  private static final int BUSY_RATIO = 2;

  private static final long BUSY_PAUSE_MS = 120_000;

  private final Replica replica;
  private final IndexHeader census;
  private long removedAtLastCheck;
  private long lastRemovalMs;
  private long lastRunMs;

  Compaction(Replica replica, IndexHeader census) {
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
    int ratio = nowMs - lastRemovalMs >= QUIET_MS ? QUIET_RATIO : rested ? BUSY_RATIO : 0;
    if (census.removed() * ratio > census.rows()) {
      replica.rewriteAlone(this::run);
    }
  }

  /** In a fiber. Without room on the disk, it is left to {@link #runIfWorthIt}. */
  void run() {
    Disk disk = replica.disk();
    String table = replica.rowsFolder();
    if (!replica.loop().offload(() -> disk.hasRoomToRewrite(disk.allocatedBytes(table))).await()) {
      return;
    }
    long removed = census.removed();
    replica.awaitSaved();
    replica.rows().compact(Keys.of('a'), Keys.after('z'));
    census.compacted(removed);
    lastRunMs = replica.loop().millis();
    replica.counters().get("index_compactions").increment();
  }
}
