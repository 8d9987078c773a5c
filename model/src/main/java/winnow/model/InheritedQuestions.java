package winnow.model;

import java.util.Arrays;
import java.util.List;
import winnow.model.message.LimitCalls.Allowance;
import winnow.model.message.LimitCalls.Question;
import winnow.model.message.LimitCalls.Terms;

/**
 * The questions that are older than the index, and whose orphans the ledger never recorded, because
 * they are from before cluster version 5.
 *
 * <p>Only one thing is certain of such orphans: their marks are no later than their commit, or than
 * the build's base. So the question counts every orphan with such a mark as one that may be its
 * own. None of those goes while it stands, whatever else is approved.
 *
 * @param builtAt the marker of the index's build, or 0
 */
public record InheritedQuestions(Terms terms, long builtAt) {
  public boolean has(Question question) {
    boolean isRecorded = terms.recordedFrom() != 0 && question.commit() >= terms.recordedFrom();
    return question.commit() <= builtAt && !isRecorded && !terms.approves(question.commit());
  }

  /** The latest mark that one of its orphans can have. */
  public long latestMark(Question question) {
    return Math.max(question.commit(), terms.forgotten().through());
  }

  public List<Question> standing() {
    return terms.standing().stream().filter(this::has).toList();
  }

  /** No orphan goes that was detached through this TID. It is 0 if none of them stands. */
  public long keptThrough() {
    return standing().stream().mapToLong(this::latestMark).max().orElse(0);
  }

  /** The terms' allowance, less what these questions keep. */
  public Allowance allowance() {
    Allowance usual = terms.allowance();
    long through = keptThrough();
    return through == 0
        ? usual
        : new Allowance(
            usual.limit(),
            usual.limitSetAt(),
            Arrays.stream(usual.cleared()).filter(commit -> commit > through).toArray(),
            usual.forgotten().unboundedThrough(through));
  }
}
