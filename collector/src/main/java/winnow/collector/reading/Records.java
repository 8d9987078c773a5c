package winnow.collector.reading;

import winnow.model.log.CollectorRecord;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Outcome;
import winnow.replica.Replica;
import winnow.runtime.Unavailable;

/** Puts the collector's own records in the log. */
public final class Records {
  private Records() {}

  /** In a fiber: returns the record's TID, or throws {@link Unavailable}. */
  public static long submit(Replica replica, CollectorRecord record) {
    return switch (replica.cluster().askLedger(new LedgerCalls.Submit(record))) {
      case Outcome.Accepted accepted -> accepted.tid();
      case Outcome.Refused refused ->
          throw new Unavailable("the ledger refused a collector's record: " + refused.reason());
    };
  }
}
