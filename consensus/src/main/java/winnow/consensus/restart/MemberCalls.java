package winnow.consensus.restart;

import winnow.database.ledger.Consensus.Place;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Request;

/** What ledger members ask each other outside Raft. */
public final class MemberCalls {
  private MemberCalls() {}

  public record Ask() implements Request<Standing> {}

  /** Durably refuse every older term from now on, and remember the epoch; then answer. */
  public record Fence(long term, long epochAbove) implements Request<Standing> {}

  /** Asks a leader to commit a fresh entry. */
  public record Vouch() implements Request<Place> {}

  /** Asks for the newest entry after the saved state, committed or not. Empty if there is none. */
  public record GetNewestEntry() implements Request<byte[]> {}

  /** Asks for the newest cut after the saved state, committed or not, or else for one at 0. */
  public record GetNewestCut() implements Request<LedgerRecord.Cut> {}

  /** An operator's order to take part on these terms, without the evidence that the rule needs. */
  public record Force(Admission admission) implements Request<Request.Done> {}
}
