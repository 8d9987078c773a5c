package winnow.ledger.state;

import winnow.model.codec.Since;
import winnow.model.log.LedgerRecord.IndexFault;

/**
 * Whether the index can be trusted. Only the TIDs inside the records count, so one that comes late
 * or twice changes nothing.
 *
 * @param builtAt the marker of the last build that ended, or 0
 * @param fault the newest that was seen; its {@code seenAt} is 0 if there never was one
 * @param isJudged false while the index is of an earlier release, and has no marks
 * @param ranksAreJudged whether it is known that the judge has changed no rank for a commit that it
 *     has yet to finish
 */
public record IndexStanding(
    long builtAt, IndexFault fault, @Since(4) boolean isJudged, @Since(6) boolean ranksAreJudged) {
  static final IndexStanding START =
      new IndexStanding(0, new IndexFault(0, "", false), false, false);

  public boolean isWrong() {
    return fault.seenAt() > builtAt;
  }

  IndexStanding with(IndexFault other) {
    return other.seenAt() > fault.seenAt()
        ? new IndexStanding(builtAt, other, isJudged, ranksAreJudged)
        : this;
  }

  IndexStanding rebuiltAt(long marker) {
    return new IndexStanding(marker, fault, isJudged, ranksAreJudged);
  }

  IndexStanding judged(boolean judged) {
    return new IndexStanding(builtAt, fault, judged, ranksAreJudged);
  }

  IndexStanding withRanksJudged(boolean judged) {
    return new IndexStanding(builtAt, fault, isJudged, judged);
  }
}
