package winnow.ledger.state;

import winnow.model.log.LedgerRecord.Analysed;
import winnow.model.log.Notice.Tick;

/**
 * The commits whose versions have been let go, and whose orphans the collectors have not yet come
 * to. What they dropped stays known, so their links can still be undone.
 *
 * @param after they are the commits after this TID. It is 0 before cluster version 5
 * @param next the versions through this TID had been let go when the log's clock read {@code
 *     nextMs}
 */
record UnsweptCommits(long after, long next, long nextMs) {
  static final UnsweptCommits NONE = new UnsweptCommits(0, 0, 0);

  /** One orphan that awaits approval must not keep the drops of all later commits. */
  private static final long LONGEST_WORK_MS = 600_000;

  UnsweptCommits following(Analysed collectors, Tick time, boolean maySweep) {
    long letGo = Math.max(1, time.detachesKeptAfter());
    if (after == 0) {
      return new UnsweptCommits(letGo, letGo, time.clockMs());
    }
    boolean areSwept =
        collectors.settledMs() > nextMs
            || (maySweep && collectors.clockMs() > nextMs + LONGEST_WORK_MS);
    return areSwept ? new UnsweptCommits(next, letGo, time.clockMs()) : this;
  }
}
