package winnow.collector.reading;

import winnow.model.log.CollectorRecord;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Outcome;
import winnow.replica.Replica;
import winnow.runtime.Unavailable;

/** Puts the collector's own records in the log. */
public final class Records {
  private static final long LEAST_GATHER_MS = 200;
  private static final long MOST_GATHER_MS = 1_200;

  private Records() {}

  /**
   * How long a partition lets work gather before it asks the ledger for records. It grows with the
   * number of partitions, so that the ledger's load does not.
   */
  public static long gatherMs(Replica replica) {
    return Math.clamp(replica.partitions() * 5L / 2, LEAST_GATHER_MS, MOST_GATHER_MS);
  }

  /** In a fiber: returns the record's TID, or throws {@link Unavailable}. */
  public static long submit(Replica replica, CollectorRecord record) {
    return switch (replica.cluster().askLedger(new LedgerCalls.Submit(record))) {
      case Outcome.Accepted accepted -> accepted.tid();
      case Outcome.Refused refused ->
          throw new Unavailable("the ledger refused a collector's record: " + refused.reason());
    };
  }
}
