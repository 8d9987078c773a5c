package winnow.ledger.leader.reclaim;

import java.util.List;
import java.util.function.LongUnaryOperator;
import winnow.ledger.leader.LeadershipCheck;
import winnow.ledger.state.LedgerState;
import winnow.model.message.LimitCalls;
import winnow.model.message.Request;
import winnow.model.message.Status;
import winnow.runtime.Loop;

/** The leader's part in the questions that the sweep limit puts to the operator. */
public record AwaitedApprovals(LedgerState state, OpenSweeps sweeps, LeadershipCheck leadership) {
  /** In a fiber. Sweeps act on the answer unchecked, so a deposed leader must give none. */
  public LimitCalls.Terms terms(LimitCalls.GetTerms request) {
    leadership.confirm();
    return state.sweepTerms(request.knownVersion());
  }

  /** In a fiber. */
  public Request.Done ask(LimitCalls.Ask request) {
    sweeps.gate().ask(request.record());
    return new Request.Done();
  }

  public boolean mayApprove(long commit) {
    return state.questions().mayApprove(commit);
  }

  /** In a fiber. Commits do not wait while many are listed. */
  public List<Status.Sweep> describe(Loop loop) {
    if (state.questions().standingCount() == 0) {
      return List.of();
    }
    LimitCalls.Terms terms = state.sweepTerms();
    long nowMs = state.clockMs();
    LongUnaryOperator leftMs = state.clock().leftMs();
    return loop.offload(
            () ->
                terms.standing().stream()
                    .map(
                        it ->
                            Status.Sweep.awaitingApproval(
                                it.commit(),
                                it.objects(),
                                nowMs - it.askedMs(),
                                leftMs.applyAsLong(it.commit())))
                    .toList())
        .await();
  }
}
