package winnow.ledger.leader.reclaim;

import java.util.List;
import java.util.Optional;
import winnow.ledger.leader.LeadershipCheck;
import winnow.ledger.state.LedgerState;
import winnow.model.IdSet;
import winnow.model.message.LimitCalls;
import winnow.model.message.Request;
import winnow.model.message.Status;

/** The leader's part in the questions that the sweep limit puts to the operator. */
public record AwaitedApprovals(LedgerState state, OpenSweeps sweeps, LeadershipCheck leadership) {
  /** In a fiber. Sweeps act on the answer unchecked, so a deposed leader must give none. */
  public LimitCalls.Terms terms(LimitCalls.GetTerms request) {
    leadership.confirm();
    LimitCalls.Terms terms = state.sweepTerms();
    return new LimitCalls.Terms(
        terms.limit(),
        terms.limitSetAt(),
        terms.mayBind(),
        IdSet.of(terms.approved()).without(deferred(state)).toArray(),
        terms.version(),
        terms.version() == request.knownVersion() ? List.of() : terms.questions(),
        terms.forgotten());
  }

  /**
   * The approvals that do not act yet. A build that had to guess may have given one question's
   * orphans to another, so those wait until none of them stands.
   */
  public static IdSet deferred(LedgerState state) {
    LimitCalls.Terms terms = state.sweepTerms();
    long guessed = state.marks().guessedThrough(terms.forgotten());
    return terms.standing().stream().noneMatch(question -> question.commit() <= guessed)
        ? new IdSet()
        : IdSet.of(
            terms.questions().stream()
                .mapToLong(LimitCalls.Question::commit)
                .filter(commit -> commit <= guessed && terms.approves(commit))
                .toArray());
  }

  /** For the status. */
  public static Optional<String> describeDeferred(LedgerState state) {
    return Optional.of(deferred(state))
        .filter(commits -> !commits.isEmpty())
        .map(
            commits ->
                "the approved sweeps "
                    + commits
                    + " wait until the others from before the rebuild are approved or undone,"
                    + " since a rebuild during the upgrade could not tell their orphans apart");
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
