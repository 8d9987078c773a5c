package winnow.backup.continuous;

import java.util.function.Supplier;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Safeguards;

/**
 * The ledger's safeguards, which it gives without a TID, between two readings of its log's end.
 *
 * @param end they show every change up to here
 * @param inForceBy they show no change after this position
 */
record DatedSafeguards(LedgerCalls.Newest end, Safeguards safeguards, long inForceBy) {
  static DatedSafeguards read(Supplier<LedgerCalls.Newest> newest, Supplier<Safeguards> current) {
    LedgerCalls.Newest end = newest.get();
    Safeguards safeguards = current.get();
    return new DatedSafeguards(end, safeguards, newest.get().position());
  }
}
