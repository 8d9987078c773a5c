package winnow.ledger.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import winnow.model.ForgottenSizes;
import winnow.model.IdSet;
import winnow.model.SweepLimit;
import winnow.model.codec.Since;
import winnow.model.log.Commit;
import winnow.model.log.Entry;
import winnow.model.log.JudgeRecord;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.log.Replayed;
import winnow.model.log.SweepRecord;
import winnow.model.log.Write;
import winnow.model.message.LimitCalls;
import winnow.model.message.LimitCalls.Question;

/**
 * The sweep limit, the commits that have passed it, and whether the database is large enough for
 * one to.
 */
public final class Questions {
  /** An older approval is forgotten, unless its commit still has orphans. */
  private static final int APPROVALS_KEPT = 256;

  /**
   * {@code mostObjects} is 0 in a state of 0.1.0, which did not count them. {@code limit} is empty
   * in one of a release that stored only a number.
   */
  record Saved(
      long mostObjects,
      long[] approved,
      @Since(3) List<Question> questions,
      @Since(4) List<SweepLimit> limit,
      @Since(4) long limitSetAt,
      @Since(4) List<ForgottenSizes> forgotten) {
    static final Saved START =
        new Saved(1, new long[0], List.of(), List.of(SweepLimit.DEFAULT), 0, List.of());
  }

  /** Ascending by commit. It is a list so that a copy for another thread takes microseconds. */
  private final List<Question> questions;

  /** The commits whose questions stand. */
  private final NavigableSet<Long> standing = new TreeSet<>();

  private IdSet isApproved;

  /** Every top of a standing question, and some former ones. */
  private IdSet tops = new IdSet();

  private SweepLimit limit;
  private long limitSetAt;
  private long mostObjects;
  private long[] approved;
  private long version;
  private ForgottenSizes forgotten;

  Questions(long storedLimit, Saved saved, long nextId, long position) {
    limit = saved.limit().isEmpty() ? SweepLimit.ofStored(storedLimit) : saved.limit().getFirst();
    limitSetAt = saved.limitSetAt();
    mostObjects = saved.mostObjects() == 0 ? nextId : saved.mostObjects();
    approved = saved.approved();
    questions = new ArrayList<>(saved.questions());
    isApproved = IdSet.of(approved);
    questions.forEach(it -> review(it.commit()));
    version = position;
    forgotten = saved.forgotten().stream().findAny().orElse(ForgottenSizes.NONE);
  }

  /** It leaves out the questions if they are still of {@code knownVersion}. */
  LimitCalls.Terms terms(long recordedFrom, long knownVersion) {
    return new LimitCalls.Terms(
        limit,
        limitSetAt,
        mayBind(),
        approved,
        version,
        version == knownVersion ? List.of() : listed(),
        forgotten,
        recordedFrom);
  }

  public SweepLimit limit() {
    return limit;
  }

  public long limitSetAt() {
    return limitSetAt;
  }

  public ForgottenSizes forgotten() {
    return forgotten;
  }

  /** False if the whole database is too small for the limit, and nothing is asked. */
  public boolean mayBind() {
    return limit.isPassedBy(mostObjects, 0) || !questions.isEmpty();
  }

  /** The oldest commit that awaits approval, or {@link Long#MAX_VALUE}. */
  public long firstStanding() {
    return standing.isEmpty() ? Long.MAX_VALUE : standing.first();
  }

  /** The newest commit through a TID that awaits approval, or 0. */
  public long lastStandingThrough(long tid) {
    return Objects.requireNonNullElse(standing.floor(tid), 0L);
  }

  /** The same, whether its question stands or has been answered. */
  public long lastThrough(long tid) {
    int found = Question.search(questions, tid);
    int at = found < 0 ? -found - 2 : found;
    return at < 0 ? 0 : questions.get(at).commit();
  }

  public int standingCount() {
    return standing.size();
  }

  /** Oldest first. */
  public Stream<Question> standing() {
    return standing.stream().map(commit -> find(commit).orElseThrow());
  }

  /** Approving twice is allowed, so that scripts can be run again. */
  public boolean mayApprove(long commit) {
    return standing.contains(commit) || isApproved.contains(commit);
  }

  /** Whether a question about this commit stands, or would. */
  public boolean needsApproval(JudgeRecord.Size size) {
    long commit = size.commit();
    boolean isCleared =
        isApproved.contains(commit) || (find(commit).isPresent() && !standing.contains(commit));
    return !isCleared
        && new LimitCalls.Allowance(limit, limitSetAt, new long[0], forgotten).waits(size);
  }

  /** Whether one of these is a top of a standing question. It seldom has to read the questions. */
  public boolean awaitAnyOf(IdSet ids) {
    if (!tops.intersects(ids)) {
      return false;
    }
    boolean found = standing().anyMatch(question -> question.tops().intersects(ids));
    if (!found) {
      tops = new IdSet();
      standing().forEach(question -> tops.addAll(question.tops()));
    }
    return found;
  }

  private Optional<Question> find(long commit) {
    int at = Question.search(questions, commit);
    return at < 0 ? Optional.empty() : Optional.of(questions.get(at));
  }

  private List<Question> listed() {
    return Collections.unmodifiableList(new ArrayList<>(questions));
  }

  Saved save() {
    return new Saved(
        mostObjects, approved, listed(), List.of(limit), limitSetAt, List.of(forgotten));
  }

  /** For a verdict that counts. */
  void judged(long tid, JudgeRecord.Verdict verdict, long clockMs) {
    if (!verdict.ofBuild().madeUp().isEmpty()) {
      forgotten = forgotten.onlyOf(verdict.ofBuild().madeUp());
    }
    for (JudgeRecord.Size size : verdict.sizes()) {
      forgotten = forgotten.judged(size);
      if (find(size.commit()).isEmpty()) {
        ask(tid, size, new IdSet(), clockMs);
      }
    }
  }

  void builtFrom(long base) {
    forgotten = forgotten.builtFrom(base);
  }

  void apply(Entry entry, long clockMs) {
    switch (entry.record()) {
      case Commit commit when commit.isInParts() -> mostObjects += commit.graph().creates();
      case Commit commit -> {
        for (Write write : commit.writes()) {
          mostObjects += write.creates() ? 1 : 0;
        }
      }
      case Replayed objects -> mostObjects += objects.versions().size();
      case SweepRecord.Execute execute ->
          mostObjects = Math.max(1, mostObjects - execute.objects());
      case Notice.Base base -> mostObjects = 1 + Arrays.stream(base.objects()).sum();
      case LedgerRecord.SetSweepLimit set -> {
        limit = set.limit();
        limitSetAt = entry.tid();
        questions.forEach(it -> review(it.commit()));
        forgotten = forgotten.limitSet();
      }
      case LedgerRecord.LimitReviewed review when review.limitSetAt() == limitSetAt ->
          forgotten = forgotten.limitReviewed();
      case LedgerRecord.ApproveOrphans approval -> approve(approval.commit());
      case LedgerRecord.AskApproval ask -> ask(entry.tid(), ask.size(), ask.tops(), clockMs);
      case LedgerRecord.WithdrawQuestion(long commit, IdSet gone) ->
          change(entry.tid(), commit, old -> old.withTops(old.tops().without(gone)));
      case LedgerRecord.Recount(long commit, long left, boolean topsAreBack) ->
          change(entry.tid(), commit, old -> old.recounted(left, topsAreBack));
      default -> {}
    }
  }

  private void approve(long commit) {
    long[] all =
        LongStream.concat(LongStream.of(commit), Arrays.stream(approved)).distinct().toArray();
    approved =
        IntStream.range(0, all.length)
            .filter(age -> age < APPROVALS_KEPT || find(all[age]).isPresent())
            .mapToLong(age -> all[age])
            .toArray();
    isApproved = IdSet.of(approved);
    review(commit);
  }

  /** A record that comes after the limit was raised asks nothing. */
  private void ask(long tid, JudgeRecord.Size size, IdSet added, long clockMs) {
    int at = Question.search(questions, size.commit());
    if (at < 0 && limit.isPassedBy(size.objects(), size.reachable())) {
      long objects = size.objects();
      questions.add(
          -at - 1,
          new Question(size.commit(), objects, objects, clockMs, new IdSet(), size.reachable()));
    }
    change(
        tid,
        size.commit(),
        old -> {
          IdSet all = old.tops().copy();
          all.addAll(added);
          return old.withTops(all);
        });
  }

  private void change(long tid, long commit, UnaryOperator<Question> change) {
    int at = Question.search(questions, commit);
    if (at >= 0) {
      questions.set(at, change.apply(questions.get(at)));
      if (questions.get(at).objects() == 0) {
        questions.remove(at);
      }
      version = tid;
      review(commit);
    }
  }

  private void review(long commit) {
    standing.remove(commit);
    find(commit)
        .filter(question -> question.isPast(limit) && !isApproved.contains(commit))
        .ifPresent(
            question -> {
              standing.add(commit);
              tops.addAll(question.tops());
            });
  }
}
