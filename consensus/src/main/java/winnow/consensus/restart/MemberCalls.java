package winnow.consensus.restart;

import winnow.model.LedgerMembers;
import winnow.model.codec.Since;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.runtime.Consensus.Place;

/** What ledger members ask each other outside Raft. */
public final class MemberCalls {
  private MemberCalls() {}

  @RequestId(value = 0xd7a671fb13f0c2d1L, cost = Cost.PROMPT)
  public record Ask() implements Request<MemberStatus> {}

  /** Durably refuse every older term from now on, remember the epoch, and forget all farewells. */
  @RequestId(value = 0x555b1585c91e2e10L, cost = Cost.PROMPT)
  public record Fence(long term, long epochAbove) implements Request<MemberStatus> {}

  /** Tells a node the caller's list. One that lacks the node invites it to join. */
  @Since(6)
  @RequestId(value = 0x9d4b27e6c1a0835fL, cost = Cost.PROMPT)
  public record Announce(String to, LedgerMembers list) implements Request<Request.Done> {}

  /** Asks a follower to stand for election now, since the leader has stepped down. */
  @RequestId(value = 0x6c1e93b7a40fd258L, cost = Cost.PROMPT)
  public record Stand() implements Request<Request.Done> {}

  /** Is answered only after some seconds, so that the caller hears at once if the callee ends. */
  @RequestId(value = 0x8ad4a0ea0165ff20L, cost = Cost.PROMPT)
  public record Linger() implements Request<Request.Done> {}

  /** Asks a leader to commit a fresh entry. */
  @RequestId(value = 0xf6d748d4967b5becL, cost = Cost.PROMPT)
  public record Vouch() implements Request<Place> {}

  /** Asks for the newest entry after the saved state, committed or not. Empty if there is none. */
  @RequestId(value = 0xfe589c2a28b42b5eL, cost = Cost.PROMPT)
  public record GetNewestEntry() implements Request<byte[]> {}

  /**
   * Asks for the newest cut after the saved state, committed or not, or else for one at 0. An
   * import that has ended since counts as one, by {@link Losses#afterImport}.
   */
  @RequestId(value = 0x34c2c0284089dd3cL, cost = Cost.PROMPT)
  public record GetNewestCut() implements Request<LedgerRecord.Cut> {}

  /** An operator's order to take part on these terms, without the evidence that the rule needs. */
  @RequestId(value = 0xbf5f6dfacf2cced2L, cost = Cost.PROMPT)
  public record Force(RejoinTerms admission) implements Request<Request.Done> {}
}
