package winnow.ledger;

import java.util.List;
import winnow.ledger.CommitCalls.Propose;
import winnow.ledger.CommitCalls.Verdict;
import winnow.model.codec.Since;
import winnow.model.log.Commit;
import winnow.model.log.RequestKey;
import winnow.model.message.Api;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;

/** What gateways ask the ledger's leader about transactions that commit in two steps. */
public final class PrepareCalls {
  private PrepareCalls() {}

  /**
   * Takes the locks and, if the proposal is still valid then, logs it as prepared.
   *
   * @param written how many of the proposal's expected ids are written. The others are checked
   * @param kept as in the log's record
   * @param unsentBytes the content that the gateway holds meanwhile, and the proposal lacks
   */
  @RequestId(value = 0x7f7b80d008600f8aL, cost = Cost.PROMPT)
  public record Prepare(
      String requestId,
      Api.Lease lease,
      Propose proposal,
      int written,
      long[] kept,
      long unsentBytes)
      implements Request<Verdict> {
    /**
     * For a transaction that has met a conflict. It was never valid, so it only takes the locks.
     */
    public static Prepare locksOnly(
        String requestId,
        Api.Lease lease,
        RequestKey key,
        long[] expected,
        int written,
        long bytes) {
      long[] none = {};
      var invalid = new Propose(new Commit(key, List.of()), 0, 0, expected, none, none, false);
      return new Prepare(requestId, lease, invalid, written, none, bytes);
    }
  }

  /**
   * The first step of every attempt to prepare. It renews the lease of a request that is prepared,
   * and gives the outcome of one that has ended. That a request is new is only a hint.
   *
   * @param after as in {@link Propose}, here and below
   */
  @RequestId(value = 0x04efc33744073e9eL, cost = Cost.PROMPT)
  public record Renew(RequestKey request, long leaseMs, @Since(5) long after)
      implements Request<Verdict> {
    /**
     * Renews nothing, but tells the leader that the request's id did not commit before this TID.
     * The answer is {@code TOO_OLD} if that leaves a doubt, and {@code Aborted} if the id is barred
     * and there is none. The TID takes the content's place, so that this can be sent before an
     * upgrade is finalized, and does nothing in release 0.3.0.
     */
    public static Renew vouching(RequestKey request, long date) {
      return new Renew(request.withContent(date), 0, 0);
    }

    public boolean onlyVouches() {
      return leaseMs == 0;
    }
  }

  /**
   * Commits what is prepared under the request's id. If nothing is, it acts as an abort.
   *
   * @param recovery the forced recovery that the client knows of, or 0
   */
  @RequestId(value = 0xc384fdb3514bdd4dL, cost = Cost.PROMPT)
  public record Finish(RequestKey request, @Since(5) long after, @Since(5) long recovery)
      implements Request<Verdict> {}

  /** Gives up the locks that the request's id has kept after a conflict. */
  @Since(5)
  @RequestId(value = 0x6b1f0c9a47d3e825L, cost = Cost.PROMPT)
  public record Unlock(RequestKey request) implements Request<Request.Done> {}

  /** Bars the request's id, unless something has committed under it. */
  @RequestId(value = 0x5287af8d22b09020L, cost = Cost.PROMPT)
  public record Abort(RequestKey request, @Since(5) long after) implements Request<Verdict> {}
}
