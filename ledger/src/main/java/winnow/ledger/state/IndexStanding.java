package winnow.ledger.state;

import winnow.model.log.LedgerRecord.IndexFault;

/**
 * Whether the index can be trusted. Only the TIDs inside the records count, so one that comes late
 * or twice changes nothing.
 *
 * @param builtAt the marker of the last build that ended, or 0
 * @param fault the newest that was seen; its {@code seenAt} is 0 if there never was one
 */
public record IndexStanding(long builtAt, IndexFault fault) {
  static final IndexStanding START = new IndexStanding(0, new IndexFault(0, "", false));

  public boolean isWrong() {
    return fault.seenAt() > builtAt;
  }

  IndexStanding with(IndexFault other) {
    return other.seenAt() > fault.seenAt() ? new IndexStanding(builtAt, other) : this;
  }

  IndexStanding rebuiltAt(long marker) {
    return new IndexStanding(marker, fault);
  }
}
