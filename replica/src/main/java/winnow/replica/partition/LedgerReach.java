package winnow.replica.partition;

import java.util.function.LongSupplier;
import winnow.model.message.LedgerCalls;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Retries;

/**
 * Whether a copy's calls reach the ledger's leader. Its log and its heartbeats may go through a
 * relay, so they do not show that it can hand in a verdict or a sweep's step.
 */
final class LedgerReach {
  private static final long RETRY_MS = 1_000;
  private static final long REACHED = Long.MAX_VALUE;

  private final Loop loop;
  private final Cluster cluster;
  private final LongSupplier logClockMs;
  private long lostAtMs = REACHED;

  LedgerReach(Loop loop, Cluster cluster, LongSupplier logClockMs) {
    this.loop = loop;
    this.cluster = cluster;
    this.logClockMs = logClockMs;
  }

  /** A call has failed, so the leader counts as out of reach until it answers. */
  void doubt() {
    if (lostAtMs == REACHED) {
      lostAtMs = logClockMs.getAsLong();
      loop.spawn(
          () -> {
            Retries.untilAnswered(
                loop, RETRY_MS, () -> cluster.askLedger(new LedgerCalls.GetNewest()));
            lostAtMs = REACHED;
          });
    }
  }

  /** The log's clock, except that it stands still while the leader is out of reach. */
  long clockMs() {
    return Math.min(lostAtMs, logClockMs.getAsLong());
  }
}
