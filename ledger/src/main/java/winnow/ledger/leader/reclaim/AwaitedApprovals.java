package winnow.ledger.leader.reclaim;

import java.util.List;
import winnow.ledger.leader.LeadershipCheck;
import winnow.ledger.state.LedgerState;
import winnow.model.message.LimitCalls;
import winnow.model.message.Request;
import winnow.model.message.Status;

/** The leader's part in the questions that the sweep limit puts to the operator. */
public record AwaitedApprovals(LedgerState state, OpenSweeps sweeps, LeadershipCheck leadership) {
  /** In a fiber. Sweeps act on the answer unchecked, so a deposed leader must give none. */
  public LimitCalls.Terms terms(LimitCalls.GetTerms request) {
    leadership.confirm();
    LimitCalls.Terms terms = state.sweepTerms();
    return terms.version() == request.knownVersion() ? terms.withQuestions(List.of()) : terms;
  }

  /** In a fiber. */
  public Request.Done ask(LimitCalls.Ask request) {
    sweeps.gate().ask(request.record());
    return new Request.Done();
  }

  /** Approving twice is allowed, so that scripts can be run again. */
  public boolean mayApprove(long commit) {
    return state.sweepTerms().standing(commit).isPresent() || state.sweepTerms().approves(commit);
  }

  public List<Status.Sweep> describe() {
    return state.sweepTerms().standing().stream().map(this::describe).toList();
  }

  private Status.Sweep describe(LimitCalls.Question question) {
    return Status.Sweep.awaitingApproval(
        question.commit(),
        question.objects(),
        state.clockMs() - question.askedMs(),
        state.clock().leftMs(new long[] {question.commit()})[0]);
  }
}
