package winnow.model.message;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import winnow.model.IdSet;
import winnow.model.log.LedgerRecord;

/** How collectors learn the sweep limit, and put questions to the operator in the log. */
public final class LimitCalls {
  /** A partition that has a use for the terms fetches them this often. */
  public static final long POLL_MS = 1_000;

  private LimitCalls() {}

  /** The answer leaves out the questions if the terms are still of {@code knownVersion}. */
  @RequestId(0xcaf83826337aba72L)
  public record GetTerms(long knownVersion) implements Request<Terms> {}

  /** Answered once the record has committed. */
  @RequestId(0x4acfe81022926a73L)
  public record Ask(LedgerRecord.AskApproval record) implements Request<Request.Done> {}

  /** Answered once the record has committed. */
  @RequestId(0x9f4316c4ff55331cL)
  public record Withdraw(LedgerRecord.WithdrawQuestion record) implements Request<Request.Done> {}

  /**
   * A commit that left more orphans than the limit allows. Until it is approved, no top is
   * reclaimed, and so nothing that a top reaches.
   *
   * @param objects the latest count of its orphans
   * @param mostObjects the highest count. A limit that allows so many answers the question
   * @param askedMs the log's clock when it was first asked
   * @param tops the commit's candidates that are neither reclaimed nor known to be reachable.
   *     Nobody changes this set
   */
  public record Question(long commit, long objects, long mostObjects, long askedMs, IdSet tops) {}

  /**
   * What may be reclaimed without asking.
   *
   * @param limit the most orphans that one commit may leave
   * @param mayBind false if the whole database has no more objects than that, and nothing is asked
   * @param approved commits whose orphans may go however many they are
   * @param version a TID at which the questions were as they are now
   * @param questions by commit. One that is approved stays until its tops have gone
   */
  public record Terms(
      long limit, boolean mayBind, long[] approved, long version, List<Question> questions) {
    public boolean approves(long commit) {
      return Arrays.stream(approved).anyMatch(each -> each == commit);
    }

    public boolean allows(long commit, long objects) {
      return objects <= limit || approves(commit);
    }

    /** The questions that are not approved. */
    public List<Question> standing() {
      return questions.stream().filter(question -> !approves(question.commit())).toList();
    }

    public Optional<Question> standing(long commit) {
      return questions.stream()
          .filter(question -> question.commit() == commit && !approves(commit))
          .findAny();
    }

    /** Those of the ids that are tops of a standing question. */
    public IdSet awaitedAmong(IdSet ids) {
      IdSet tops = new IdSet();
      standing().forEach(question -> tops.addAll(question.tops().and(ids)));
      return tops;
    }

    /** Whether the commit is approved, or its question stands with all these tops. */
    public boolean answersOrHas(LedgerRecord.AskApproval ask) {
      return approves(ask.commit())
          || standing(ask.commit())
              .filter(it -> ask.tops().without(it.tops()).isEmpty())
              .isPresent();
    }

    public Terms withQuestions(List<Question> others) {
      return new Terms(limit, mayBind, approved, version, others);
    }
  }
}
