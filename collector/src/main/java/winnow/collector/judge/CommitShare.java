package winnow.collector.judge;

import winnow.collector.index.CollectorTuning;
import winnow.replica.Replica;

/**
 * How many rows one commit may take in a pass, before it is left to be judged by itself.
 *
 * <p>What a pass has read for such a commit is wasted, so the share is usually small. But a job
 * that deletes in batches makes a run of commits that are just over it, and each would pay for its
 * own round trips and records. So after two of those in a row, a commit may fill a whole pass. If
 * that gains nothing, twice as many are judged by themselves before the next try.
 */
final class CommitShare {
  /** Commits that are judged further apart are no run. */
  private static final long QUIET_MS = 10_000;

  private final Replica replica;
  private final CollectorTuning limits;
  private final PassSize passSize;
  private int run;

  /** How often the run that raises the share has been doubled. */
  private int vainTries;

  private long runAtMs;

  /** Whether a pass has used the raised share, since a commit was last judged by itself. */
  private boolean hasGained;

  CommitShare(Replica replica, CollectorTuning limits, PassSize passSize) {
    this.replica = replica;
    this.limits = limits;
    this.passSize = passSize;
  }

  /** For the next pass. */
  int rows() {
    if (replica.loop().millis() - runAtMs > QUIET_MS) {
      run = 0;
      vainTries = 0;
      hasGained = false;
    }
    return isRaised() ? raised() : limits.probeRows();
  }

  /** A pass has judged a commit that took more than the usual share. */
  void wasUsed() {
    runAtMs = replica.loop().millis();
    vainTries = 0;
    hasGained = true;
  }

  /**
   * A commit was judged by itself. One that only reordered the living is for the {@link Lookahead}.
   */
  void judgedAlone(long orphans, long newRanks) {
    runAtMs = replica.loop().millis();
    if (!isRaised()) {
      run += orphans > 0 && orphans + newRanks <= raised() ? 1 : 0;
    } else if (!hasGained) {
      run = 0;
      vainTries++;
    }
    hasGained = false;
  }

  private boolean isRaised() {
    return run >= (long) replica.tuning(JudgeTuning.STANDARD).shortestRun() << vainTries;
  }

  /** Before cluster version 7, a set that is swept early can be marked only from pieces. */
  private int raised() {
    boolean mayList = replica.cluster().topology().clusterVersion() >= 7;
    long most = Math.min(passSize.rows(), mayList ? Long.MAX_VALUE : limits.early().objects() - 1);
    return (int) Math.max(limits.probeRows(), most);
  }
}
