package winnow.ledger.leader.reclaim;

import java.util.List;
import java.util.Optional;
import winnow.ledger.leader.LeadershipCheck;
import winnow.ledger.state.LedgerState;
import winnow.model.IdSet;
import winnow.model.InheritedQuestions;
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

  /** For the status. */
  public static Optional<String> describeInherited(LedgerState state) {
    var inherited = new InheritedQuestions(state.sweepTerms(), state.index().builtAt());
    long[] commits = inherited.standing().stream().mapToLong(LimitCalls.Question::commit).toArray();
    return commits.length == 0
        ? Optional.empty()
        : Optional.of(
            "nothing that was detached through TID "
                + inherited.keptThrough()
                + " is reclaimed while the sweeps "
                + IdSet.of(commits)
                + " await approval. They are from before the upgrade was finalized, so the rebuilt"
                + " index cannot tell which orphans are theirs");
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
