package winnow.ledger.state;

import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import winnow.model.ForgottenSizes;
import winnow.model.IdSet;
import winnow.model.SweepLimit;
import winnow.model.codec.Since;
import winnow.model.log.Commit;
import winnow.model.log.Entry;
import winnow.model.log.JudgeRecord;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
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

  private final NavigableMap<Long, Question> questions = new TreeMap<>();

  /** The commits whose questions stand. */
  private final NavigableSet<Long> standing = new TreeSet<>();

  private IdSet isApproved;

  /** A copy of the questions for those who want them all. It is null once one has changed. */
  private @Nullable List<Question> listed;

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
    saved.questions().forEach(question -> questions.put(question.commit(), question));
    isApproved = IdSet.of(approved);
    questions.keySet().forEach(this::review);
    version = position;
    forgotten = saved.forgotten().stream().findAny().orElse(ForgottenSizes.NONE);
  }

  LimitCalls.Terms terms(long recordedFrom) {
    return new LimitCalls.Terms(
        limit,
        limitSetAt,
        mayBind(),
        approved,
        version,
        listed(),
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
    return Objects.requireNonNullElse(questions.floorKey(tid), 0L);
  }

  private List<Question> listed() {
    if (listed == null) {
      listed = List.copyOf(questions.values());
    }
    return listed;
  }

  Saved save() {
    return new Saved(
        mostObjects,
        approved,
        listed(),
        List.of(limit),
        limitSetAt,
        List.of(forgotten));
  }

  /** For a verdict that counts. */
  void judged(long tid, JudgeRecord.Verdict verdict, long clockMs) {
    if (!verdict.ofBuild().madeUp().isEmpty()) {
      forgotten = forgotten.onlyOf(verdict.ofBuild().madeUp());
    }
    for (JudgeRecord.Size size : verdict.sizes()) {
      forgotten = forgotten.judged(size);
      if (!questions.containsKey(size.commit())) {
        ask(tid, size, new IdSet(), clockMs);
      }
    }
  }

  void builtFrom(long base) {
    forgotten = forgotten.builtFrom(base);
  }

  void apply(Entry entry, long clockMs) {
    switch (entry.record()) {
      case Commit commit -> {
        for (Write write : commit.writes()) {
          mostObjects += write.creates() ? 1 : 0;
        }
      }
      case SweepRecord.Execute execute ->
          mostObjects = Math.max(1, mostObjects - execute.objects());
      case Notice.Base base -> mostObjects = 1 + Arrays.stream(base.objects()).sum();
      case LedgerRecord.SetSweepLimit set -> {
        limit = set.limit();
        limitSetAt = entry.tid();
        questions.keySet().forEach(this::review);
        forgotten = forgotten.limitSet();
      }
      case LedgerRecord.LimitReviewed review when review.limitSetAt() == limitSetAt ->
          forgotten = forgotten.limitReviewed();
      case LedgerRecord.ApproveOrphans approval -> approve(approval.commit());
      case LedgerRecord.AskApproval ask -> ask(entry.tid(), ask.size(), ask.tops(), clockMs);
      case LedgerRecord.WithdrawQuestion(long commit, IdSet tops) ->
          change(entry.tid(), commit, old -> old.withTops(old.tops().without(tops)));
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
            .filter(age -> age < APPROVALS_KEPT || questions.containsKey(all[age]))
            .mapToLong(age -> all[age])
            .toArray();
    isApproved = IdSet.of(approved);
    review(commit);
  }

  /** A record that comes after the limit was raised asks nothing. */
  private void ask(long tid, JudgeRecord.Size size, IdSet tops, long clockMs) {
    if (limit.isPassedBy(size.objects(), size.reachable())) {
      long objects = size.objects();
      questions.putIfAbsent(
          size.commit(),
          new Question(size.commit(), objects, objects, clockMs, new IdSet(), size.reachable()));
    }
    change(
        tid,
        size.commit(),
        old -> {
          IdSet all = old.tops().copy();
          all.addAll(tops);
          return old.withTops(all);
        });
  }

  private void change(long tid, long commit, UnaryOperator<Question> change) {
    Question old = questions.get(commit);
    if (old != null) {
      questions.put(commit, change.apply(old));
      questions.computeIfPresent(commit, (_, now) -> now.objects() == 0 ? null : now);
      version = tid;
      listed = null;
      review(commit);
    }
  }

  private void review(long commit) {
    Question question = questions.get(commit);
    if (question != null && question.isPast(limit) && !isApproved.contains(commit)) {
      standing.add(commit);
    } else {
      standing.remove(commit);
    }
  }
}
