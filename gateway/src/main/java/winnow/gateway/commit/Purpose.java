package winnow.gateway.commit;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Optional;
import winnow.gateway.Refusal;
import winnow.ledger.CommitCalls;
import winnow.ledger.CommitCalls.Propose;
import winnow.ledger.CommitCalls.Verdict;
import winnow.ledger.Growth;
import winnow.ledger.PartCalls;
import winnow.ledger.PrepareCalls;
import winnow.model.IdSet;
import winnow.model.ReferenceSet;
import winnow.model.SortedIds;
import winnow.model.log.Commit.Part;
import winnow.model.log.RequestKey;
import winnow.model.log.Write;
import winnow.model.message.Api;
import winnow.model.message.Request;

/** What differs between a transaction that is to commit and one that is to be prepared. */
public sealed interface Purpose {
  /** What to ask the ledger for a transaction that has passed validation. */
  Request<Verdict> ifValid(Propose proposal, Growth growth);

  /**
   * If what is validated is only a piece of its transaction: all that the whole one writes. It has
   * the locks, and links to those need no check.
   */
  default Optional<IdSet> pieceOf() {
    return Optional.empty();
  }

  /** The same for one that has failed on answers that may be stale. */
  default Request<Verdict> ifDoubted(RequestKey key, long after, Refusal refusal) {
    return new CommitCalls.Recall(key, after);
  }

  /** The same if an earlier attempt turns out to be prepared. */
  default Request<Verdict> ifPrepared(RequestKey key) {
    return new PrepareCalls.Finish(key, 0, 0);
  }

  /** The answer to a transaction that has failed validation for good, unless it is that refusal. */
  default Api.Vote ifRefused(Refusal refusal) {
    throw refusal;
  }

  /** Whether this fault is to be reported only once the transaction has its locks. */
  default boolean keepsLocksAfter(Refusal refusal) {
    return false;
  }

  /** Whether it has the higher limits of a transaction in parts. */
  default boolean inParts() {
    return false;
  }

  /** In a fiber: the writes of its parts, each read from the ledger when its turn comes. */
  default Iterable<List<Api.Put>> staged() {
    return List.of();
  }

  /** A commit of the very request that is prepared finishes it. */
  record Commit() implements Purpose {
    @Override
    public Request<Verdict> ifValid(Propose proposal, Growth growth) {
      return proposal;
    }
  }

  /** An operator's undo or relink. */
  record Relink(ReferenceSet watched, long since) implements Purpose {
    @Override
    public Request<Verdict> ifValid(Propose proposal, Growth growth) {
      return CommitCalls.Relink.of(proposal.asRescue(), since, watched);
    }
  }

  record Prepare(Api.Transaction transaction, Api.Lease lease, boolean inParts) implements Purpose {
    @Override
    public Request<Verdict> ifValid(Propose proposal, Growth growth) {
      LongArrayList kept = new LongArrayList(proposal.expected());
      kept.addElements(kept.size(), proposal.linked());
      for (Write write : proposal.commit().writes()) {
        kept.addElements(kept.size(), write.undo().middle());
      }
      return new PrepareCalls.Prepare(
          transaction.requestId(),
          lease,
          proposal,
          proposal.commit().writes().size(),
          SortedIds.of(kept.toLongArray()),
          0);
    }

    /** The locks come first, so that the versions that the next validation finds will stay. */
    @Override
    public Request<Verdict> ifDoubted(RequestKey key, long after, Refusal refusal) {
      return keepsLocksAfter(refusal)
          ? PrepareCalls.Prepare.locksOnly(
              transaction.requestId(),
              lease,
              key,
              Validation.expectedIds(transaction),
              transaction.writes().size() + transaction.edits().size(),
              transaction.writes().stream()
                  .mapToLong(put -> Write.bytes(put.refs(), put.body().length))
                  .sum())
          : Purpose.super.ifDoubted(key, after, refusal);
    }

    @Override
    public Request<Verdict> ifPrepared(RequestKey key) {
      return new PrepareCalls.Renew(key, lease.ms(), 0);
    }

    @Override
    public Api.Vote ifRefused(Refusal refusal) {
      return keepsLocksAfter(refusal)
          ? new Api.Conflicts(refusal.ids())
          : Purpose.super.ifRefused(refusal);
    }

    @Override
    public boolean keepsLocksAfter(Refusal refusal) {
      return lease.keepLocks() && refusal.code() == Refusal.Code.CONFLICT;
    }
  }

  /** A piece of a transaction that has taken its locks already. */
  sealed interface Piece extends Purpose {
    Api.Lease lease();

    IdSet written();

    @Override
    default Optional<IdSet> pieceOf() {
      return Optional.of(written());
    }

    @Override
    default Request<Verdict> ifPrepared(RequestKey key) {
      return new PrepareCalls.Renew(key, lease().ms(), 0);
    }

    @Override
    default Api.Vote ifRefused(Refusal refusal) {
      if (lease().keepLocks() && refusal.code() == Refusal.Code.CONFLICT) {
        return new Api.Conflicts(refusal.ids());
      }
      throw refusal;
    }
  }

  record ValidatePart(long name, PartCalls.Replaced left, Api.Lease lease, IdSet written)
      implements Piece {
    @Override
    public Request<Verdict> ifValid(Propose proposal, Growth growth) {
      return new PartCalls.Validate(
          proposal.with(proposal.commit().withoutBodies(), false), name, left, growth, lease.ms());
    }
  }

  /** The prepare's own content, once all its parts are valid. */
  record PrepareWithParts(
      Prepare own, List<Part> parts, Growth ofParts, IdSet written, Iterable<List<Api.Put>> staged)
      implements Piece {
    @Override
    public Api.Lease lease() {
      return own.lease();
    }

    @Override
    public Request<Verdict> ifValid(Propose proposal, Growth growth) {
      Growth all = growth.plus(ofParts);
      return own.ifValid(proposal.with(proposal.commit().naming(parts), all.grows()), all);
    }
  }
}
