package winnow.ledger.leader.commit;

import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import winnow.ledger.CommitCalls.Propose;
import winnow.ledger.CommitMemory;
import winnow.ledger.PrepareCalls.Prepare;
import winnow.runtime.Loop;

/**
 * One attempt's wait for its locks. A plain commit needs them only at the instant when it is
 * appended, so it joins the queues only if something is in its way.
 */
final class LockAttempt {
  private final LockHolders holders;
  private final WaitingRoom room;
  private final Propose proposal;
  private final @Nullable Prepare prepare;
  private Locks.@Nullable Claim claim;
  private boolean crowdedOut;

  LockAttempt(LockHolders holders, WaitingRoom room, Propose proposal, @Nullable Prepare prepare) {
    this.room = room;
    this.holders = holders;
    this.proposal = proposal;
    this.prepare = prepare;
  }

  /**
   * In a fiber: waits for one that is in the way, and returns whether it did. A proposal that is
   * out of date has no use for the locks, unless it is to keep them.
   */
  boolean await(BooleanSupplier isValid) {
    if (claim == null) {
      int written = prepare == null ? proposal.commit().writes().size() : prepare.written();
      if (prepare == null && holders.areFree(proposal.expected(), written)) {
        return false;
      }
      claim = holders.claim(proposal.commit().request(), proposal.expected(), written);
      room.giveUpPlace(proposal.commit().request());
    }
    return !claim.isGranted()
        && !claim.isOverdue()
        && (areKept() || isValid.getAsBoolean())
        && awaitInRoom(claim);
  }

  private boolean awaitInRoom(Locks.Claim own) {
    long weight = weightWhileWaiting(proposal, prepare);
    if (!room.enter(weight)) {
      crowdedOut = true;
      room.savePlace(proposal.commit().request(), own);
      return false;
    }
    try {
      return own.awaitProgress();
    } finally {
      room.leave(weight);
    }
  }

  /** Here or on its gateway, which holds each replaced reference three times. */
  static long weightWhileWaiting(Propose proposal, @Nullable Prepare prepare) {
    return CommitMemory.weigh(proposal)
        + 2 * CommitMemory.Size.of(proposal.commit()).replaced()
        + (prepare == null ? 0 : prepare.unsentBytes());
  }

  /** Whether it would have had to wait, and there was no memory for that. */
  boolean isCrowdedOut() {
    return crowdedOut;
  }

  /** Lets those behind it go on once this fiber next waits, by when it has been decided. */
  void leaveAfterThisTurn(Loop loop) {
    if (claim != null) {
      loop.execute(claim::release);
    }
  }

  /** Whether they are to outlast a conflict. */
  boolean areKept() {
    return prepare != null && prepare.lease().keepLocks();
  }

  /** Whether the request has waited for as long as it may, in this attempt or an earlier one. */
  boolean areDenied() {
    return claim != null && claim.isOverdue();
  }

  /** For a request that may yet pass, and whose locks are not denied. */
  void keepIfAsked(long nowMs) {
    if (prepare != null && areKept()) {
      holders.keepLocks(prepare, claim(), nowMs);
    }
  }

  Locks.Claim claim() {
    return Objects.requireNonNull(claim);
  }
}
