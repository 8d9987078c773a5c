package winnow.database.store;

import winnow.replica.Replica;
import winnow.runtime.Keys;

/**
 * Gives back the space of removed rows. Under load the table does that by itself, in time; this
 * covers a burst, and the deaths after which nothing more is written.
 */
final class Compaction {
  private static final long PAUSE_MS = 5_000;

  /** Once all is quiet, a change to one object in this many is worth rewriting the rows. */
  private static final int QUIET_SHARE = 100;

  /** While changes go on, fewer than this are not worth a compaction, however small the rows. */
  private static final int BUSY_CHURN = 100_000;

  private final Replica replica;
  private final Contents contents;
  private final Purge purge;
  private long churnBefore;

  Compaction(Replica replica, Contents contents, Purge purge) {
    this.replica = replica;
    this.contents = contents;
    this.purge = purge;
  }

  void start() {
    replica.loop().repeat(PAUSE_MS, this::turn);
  }

  private void turn() {
    Totals totals = contents.totals();
    long churn = totals.churn;
    boolean quiet = churn == churnBefore;
    long enough = quiet ? totals.objects / QUIET_SHARE : Math.max(totals.objects, BUSY_CHURN);
    // In the middle of a burst it would rewrite the rows that are about to go.
    if (churn > enough && !purge.isInBurst()) {
      replica.awaitSaved();
      replica.pace(0);
      replica.rows().compact(Keys.of('a'), Keys.after('z'));
      totals.churn -= churn;
    }
    churnBefore = totals.churn;
  }
}
