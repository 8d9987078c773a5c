package winnow.gateway.commit;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import winnow.gateway.Database;
import winnow.gateway.Refusal;
import winnow.gateway.RequestChecks;
import winnow.ledger.CommitCalls;
import winnow.ledger.PartCalls;
import winnow.ledger.PrepareCalls;
import winnow.model.log.Amount;
import winnow.model.log.PartContent;
import winnow.model.log.RequestKey;
import winnow.model.message.Api;
import winnow.model.message.RequestIds;
import winnow.replica.Cluster;
import winnow.runtime.Loop;

/**
 * Stages the parts of a transaction in the ledger, and prepares it {@link PartByPart}. In a fiber.
 */
public record Parts(Loop loop, Cluster cluster, Commits commits) {
  public Api.Staged stage(Api.Transaction part, long leaseMs) {
    RequestChecks.checkCommit(part);
    RequestChecks.checkLease(leaseMs);
    RequestKey hashes = ContentHash.keyOf(part);
    // Like an id, a part's name must fit a signed number.
    long name = hashes.content() >>> 1;
    var call =
        new PartCalls.Stage(
            hashes.withContent(name),
            Amount.of(part),
            new PartContent(part.writes(), part.checks()).encode(),
            leaseMs,
            RequestIds.dateOf(part));
    vouchFor(part, hashes);
    return switch (commits
        .lateCopies()
        .withDate(cluster.askLedger(call), hashes, RequestIds.dateOf(part))) {
      case CommitCalls.Leased(long remainingMs) -> new Api.Staged(name, remainingMs);
      // A repeat, whose transaction is prepared or has committed.
      case CommitCalls.IdReused _ -> new Api.Staged(name, 0);
      case CommitCalls.RefusedBefore late when late.ground() == CommitCalls.Ground.ID_REUSED ->
          throw new Refusal(
              Refusal.Code.INVALID,
              "this requestId was prepared or committed without this part, which is not stored; stage all parts before the prepare");
      case CommitCalls.Verdict other -> throw Commits.failureFor(other);
    };
  }

  /** A part that shows its request id to be new makes an abort, or the lease's end, certain. */
  private void vouchFor(Api.Transaction part, RequestKey key) {
    if (RequestIds.dateOf(part) != 0) {
      commits.lateCopies().requireNew(part, key);
    } else if (!part.writes().isEmpty()) {
      commits.lateCopies().vouchByContent(part, key);
    }
  }

  /** See {@link Database#prepare(Api.Transaction, long[], Api.Lease, Database.PartsMemory)}. */
  public Api.Vote prepare(
      Api.Transaction own, long[] parts, Api.Lease lease, Database.PartsMemory room) {
    RequestChecks.checkCommit(own);
    RequestChecks.checkLease(lease.ms());
    RequestChecks.checkParts(parts);
    RequestKey key = ContentHash.withParts(ContentHash.keyOf(own), LongArrayList.wrap(parts));
    var gather = new PartCalls.Gather(key, parts, Amount.of(own), lease.ms());
    return commits.prepare(
        key,
        RequestIds.dateOf(own),
        lease,
        () -> {
          if (RequestIds.dateOf(own) != 0) {
            commits.lateCopies().requireNew(own, key);
          }
          return switch (cluster.askLedger(gather)) {
            case PartCalls.Decided(CommitCalls.Verdict verdict) ->
                Commits.voteFor(commits.madeFinal(verdict, key, RequestIds.dateOf(own)));
            case PartCalls.Ready ready ->
                room.within(ready.atOnce(), () -> prepareByParts(own, gather, lease, ready));
          };
        });
  }

  private Api.Vote prepareByParts(
      Api.Transaction own, PartCalls.Gather gather, Api.Lease lease, PartCalls.Ready ready) {
    if (ready.total().writes() == 0) {
      commits.checkDated(own, gather::request);
    }
    try {
      Api.Vote vote = new PartByPart(this, own, gather, lease, ready.partsAtOnce()).prepare();
      return keepingParts(vote, gather);
    } catch (Refusal refusal) {
      if (!lease.keepLocks()) {
        cluster.askLedger(new PrepareCalls.Unlock(gather.request()));
      }
      throw refusal;
    }
  }

  private Api.Vote keepingParts(Api.Vote vote, PartCalls.Gather gather) {
    if (vote instanceof Api.Conflicts) {
      // The parts must last as long as the locks that were kept.
      cluster.askLedger(gather);
    }
    return vote;
  }
}
