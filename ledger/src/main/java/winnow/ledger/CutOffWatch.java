package winnow.ledger;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.runtime.Consensus;

/**
 * Ends the term of a leader that its fellow members reach, and the gateways or the stores do not.
 * It cannot tell that from gateways that are all down, so each time it waits twice as long.
 */
final class CutOffWatch {
  private static final Logger LOG = LoggerFactory.getLogger(CutOffWatch.class);
  private static final long FIRST_PATIENCE_MS = 8_000;
  private static final long LONGEST_PATIENCE_MS = 256_000;

  private final Consensus consensus;
  private long patienceMs = FIRST_PATIENCE_MS;
  private long watchedTerm;
  private long sinceMs;

  CutOffWatch(Consensus consensus) {
    this.consensus = consensus;
  }

  /** In a fiber. Call often while leading. */
  void check(long term, boolean cutOff, long nowMs) {
    if (!cutOff) {
      patienceMs = FIRST_PATIENCE_MS;
      sinceMs = nowMs;
    } else if (term != watchedTerm) {
      sinceMs = nowMs;
    } else if (nowMs - sinceMs > patienceMs) {
      LOG.warn(
          "no gateway, or no store of some partition, reaches this member, so it gives up the lead");
      sinceMs = nowMs;
      patienceMs = Math.min(2 * patienceMs, LONGEST_PATIENCE_MS);
      consensus.handOver();
    }
    watchedTerm = term;
  }
}
