package winnow.ledger.leader.commit;

import java.util.Optional;
import java.util.function.LongSupplier;
import winnow.ledger.CommitCalls;
import winnow.ledger.CommitCalls.Verdict;
import winnow.ledger.PrepareCalls;
import winnow.ledger.leader.Sequencer;
import winnow.ledger.state.LedgerState;
import winnow.ledger.state.RecentRequests;
import winnow.model.log.LedgerRecord;
import winnow.model.log.RequestKey;
import winnow.model.message.Request;
import winnow.model.message.RequestIds;
import winnow.runtime.Counters;
import winnow.runtime.Loop;

/**
 * Finishes, aborts and renews prepared transactions. Their locks and the gate have kept them valid,
 * so nothing is checked again, and neither a full disk nor a slow store holds one up.
 */
public record PreparedOutcomes(
    Loop loop,
    Sequencer sequencer,
    LedgerState state,
    Admission admission,
    LockHolders holders,
    Backpressure backpressure,
    LongSupplier clockMs,
    Counters counters) {

  /** In a fiber. With nothing to finish, a Prepare that is still on its way must be barred. */
  public Verdict finish(PrepareCalls.Finish call) {
    RequestKey request = call.request();
    Optional<LedgerRecord.Prepared> prepared = holders.find(request);
    if (prepared.isEmpty()) {
      return abort(request, call.after());
    }
    // A forced recovery may have lost an abort. No copy from before that abort can name it.
    long recovery = state.topology().epoch();
    if (call.recovery() != recovery
        && state.prepared().find(request).filter(open -> open.tid() < recovery).isPresent()) {
      return new CommitCalls.Unconfirmed(recovery);
    }
    counters.get("transactions_finished").increment();
    return admission.admit(prepared.get().commit());
  }

  /** In a fiber. */
  public Verdict abort(RequestKey request, long after) {
    RecentRequests.Lookup earlier = state.requests().lookUp(request);
    earlier.readRows(loop);
    if (holders.find(request).isEmpty() && admission.isUnused(request, earlier)) {
      // The id will be remembered like a commit's, and no Prepare has waited its turn for that.
      holders.end(request);
      String delay = backpressure.awaitTurn();
      if (!delay.isEmpty()) {
        return new CommitCalls.Overloaded(delay);
      }
      earlier.readRows(loop);
    }
    if (admission.isUnused(request, earlier)) {
      counters.get("transactions_aborted").increment();
      admission.abort(request, after);
    } else if (after == 0) {
      admission.makeLast(request, earlier.known());
    }
    return admission.recall(request, after);
  }

  /** In a fiber. */
  public Verdict renew(PrepareCalls.Renew renewal) {
    RequestKey request = renewal.request();
    if (renewal.onlyVouches()) {
      return vouch(request);
    }
    if (holders.find(request).filter(it -> it.commit().request().equals(request)).isEmpty()) {
      return outcomeSoFar(request, renewal.after());
    }
    long untilMs = holders.extend(request, clockMs.getAsLong() + renewal.leaseMs());
    sequencer.append(new LedgerRecord.Renewed(request, untilMs, 0)).await();
    return new CommitCalls.Leased(Math.max(1, untilMs - clockMs.getAsLong()));
  }

  public Request.Done unlock(RequestKey request) {
    if (holders.find(request).isEmpty()) {
      holders.end(request);
    }
    return new Request.Done();
  }

  /** In a fiber. A new request is checked again when it is proposed, so it waits for no proof. */
  private Verdict outcomeSoFar(RequestKey request, long after) {
    RecentRequests.Lookup earlier = state.requests().lookUp(request);
    earlier.readRows(loop);
    if (!admission.isNew(request, earlier) || admission.horizon().doubts(request, after)) {
      return admission.recall(request, after);
    }
    return new CommitCalls.NotCommitted(state.newest(), state.nextId());
  }

  /** In a fiber. */
  private Verdict vouch(RequestKey request) {
    RecentRequests.Lookup mark = state.requests().lookUp(request.withoutContent().ofRefusal());
    mark.readRows(loop);
    RecentRequests.Lookup earlier = state.requests().lookUp(request);
    earlier.readRows(loop);
    RecentRequests.Known known = earlier.known();
    if (known != null
        && known.aborted()
        && admission.horizon().remembersAllSince(request.content())) {
      return new CommitCalls.Aborted();
    }
    RecentRequests.Known refused = mark.known();
    long date = Math.min(request.content(), refused == null ? Long.MAX_VALUE : refused.content());
    return admission.isNew(request, earlier) && admission.horizon().doubts(request, date)
        ? new CommitCalls.RefusedBefore(CommitCalls.Ground.TOO_OLD)
        : new CommitCalls.NotCommitted(state.newest(), state.nextId());
  }

  /** Ends the transactions whose lease is over. Call it about ten times a second. */
  public void expire() {
    for (RequestKey request : holders.expiredAt(state.clockMs())) {
      counters.get("leases_expired").increment();
      holders
          .find(request)
          .ifPresentOrElse(
              prepared -> admission.abort(request, RequestIds.dateOf(prepared.requestId())),
              () -> holders.end(request));
    }
  }
}
