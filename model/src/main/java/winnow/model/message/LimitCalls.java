package winnow.model.message;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import winnow.model.ForgottenSizes;
import winnow.model.IdSet;
import winnow.model.SweepLimit;
import winnow.model.codec.Since;
import winnow.model.log.JudgeRecord;
import winnow.model.log.LedgerRecord;

/** How collectors learn the sweep limit, and put questions to the operator in the log. */
public final class LimitCalls {
  /** A partition that has a use for the terms fetches them this often. */
  public static final long POLL_MS = 1_000;

  private LimitCalls() {}

  /** The answer leaves out the questions if the terms are still of {@code knownVersion}. */
  @RequestId(value = 0xcaf83826337aba72L, cost = Cost.PROMPT)
  public record GetTerms(long knownVersion) implements Request<Terms> {
    @Override
    public boolean hasLongReply() {
      return true;
    }
  }

  /** Answered once the record has committed. */
  @RequestId(value = 0x4acfe81022926a73L, cost = Cost.PROMPT)
  public record Ask(LedgerRecord.AskApproval record) implements Request<Request.Done> {}

  /**
   * A commit that has been past the limit, and still has orphans. It stands unless it is approved
   * or the limit now allows it.
   *
   * @param objects how many of its orphans are left
   * @param mostObjects what counts for the limit: all that it orphaned, until every top is back
   * @param askedMs the log's clock when it was first asked
   * @param tops those that are known, and are neither reclaimed nor reachable again. Nobody changes
   *     this set
   * @param reachable how many objects were reachable before the commit
   */
  public record Question(
      long commit,
      long objects,
      long mostObjects,
      long askedMs,
      IdSet tops,
      @Since(4) long reachable) {
    /** As {@link Collections#binarySearch}, in a list that is ascending by commit. */
    public static int search(List<Question> questions, long commit) {
      return Collections.binarySearch(
          questions,
          new Question(commit, 0, 0, 0, new IdSet(), 0),
          Comparator.comparingLong(Question::commit));
    }

    public boolean isPast(SweepLimit limit) {
      return limit.isPassedBy(mostObjects, reachable);
    }

    public Question withTops(IdSet others) {
      return new Question(commit, objects, mostObjects, askedMs, others, reachable);
    }

    public Question recounted(long left, boolean topsAreBack) {
      return new Question(commit, left, topsAreBack ? left : mostObjects, askedMs, tops, reachable);
    }
  }

  /**
   * The part of the terms that a search needs.
   *
   * @param cleared commits that the limit would hold back, and whose question does not stand;
   *     ascending
   */
  public record Allowance(
      SweepLimit limit, long limitSetAt, long[] cleared, ForgottenSizes forgotten) {
    /** For readers that reclaim nothing. */
    public static final Allowance UNUSED =
        new Allowance(SweepLimit.DEFAULT, 0, new long[0], ForgottenSizes.NONE);

    /** Whether the commit's orphans wait for an operator. */
    public boolean waits(JudgeRecord.Size marked) {
      JudgeRecord.Size size = forgotten.atWorst(marked);
      return limit.isPassedBy(size.objects(), size.reachable())
          && Arrays.binarySearch(cleared, size.commit()) < 0;
    }
  }

  /**
   * What may be reclaimed without asking.
   *
   * @param limitSetAt the TID of the order that set the limit, or 0
   * @param mayBind false if the whole database is too small for it, and nothing is asked
   * @param approved commits whose orphans may go however many they are
   * @param version a TID at which the questions were as they are now
   * @param questions ascending by commit
   * @param recordedFrom the ledger knows exactly what each commit from this TID on has orphaned. It
   *     is 0 below cluster version 5, where it knows that of none
   */
  public record Terms(
      SweepLimit limit,
      long limitSetAt,
      boolean mayBind,
      long[] approved,
      long version,
      List<Question> questions,
      ForgottenSizes forgotten,
      @Since(5) long recordedFrom) {
    public boolean approves(long commit) {
      return Arrays.stream(approved).anyMatch(each -> each == commit);
    }

    public Optional<Question> question(long commit) {
      int at = Question.search(questions, commit);
      return at < 0 ? Optional.empty() : Optional.of(questions.get(at));
    }

    public List<Question> standing() {
      return questions.stream().filter(stands()).toList();
    }

    public Optional<Question> standing(long commit) {
      return question(commit).filter(it -> it.isPast(limit) && !approves(commit));
    }

    public Allowance allowance() {
      return new Allowance(
          limit,
          limitSetAt,
          questions.stream().filter(stands().negate()).mapToLong(Question::commit).toArray(),
          forgotten);
    }

    public Terms withQuestions(List<Question> others) {
      return new Terms(
          limit, limitSetAt, mayBind, approved, version, others, forgotten, recordedFrom);
    }

    private Predicate<Question> stands() {
      LongSet all = new LongOpenHashSet(approved);
      return question -> question.isPast(limit) && !all.contains(question.commit());
    }
  }
}
