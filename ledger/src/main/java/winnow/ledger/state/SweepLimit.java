package winnow.ledger.state;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import winnow.model.IdSet;
import winnow.model.codec.Since;
import winnow.model.log.Commit;
import winnow.model.log.Entry;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.log.SweepRecord;
import winnow.model.log.Write;
import winnow.model.message.LimitCalls;
import winnow.model.message.LimitCalls.Question;

/**
 * The sweep limit, the commits that wait to pass it or may, and whether the database is large
 * enough to.
 */
public final class SweepLimit {
  /** An older approval is forgotten, unless its question still has tops. */
  private static final int APPROVALS_KEPT = 256;

  /** {@code mostObjects} is 0 in a state of 0.1.0, which did not count them. */
  record Saved(long mostObjects, long[] approved, @Since(3) List<Question> questions) {
    static final Saved START = new Saved(1, new long[0], List.of());
  }

  private final Map<Long, Question> questions = new TreeMap<>();
  private long limit;
  private long mostObjects;
  private long[] approved;
  private long version;

  SweepLimit(long limit, Saved saved, long nextId, long position) {
    this.limit = limit;
    mostObjects = saved.mostObjects() == 0 ? nextId : saved.mostObjects();
    approved = saved.approved();
    saved.questions().forEach(question -> questions.put(question.commit(), question));
    version = position;
  }

  public LimitCalls.Terms terms() {
    boolean mayBind = mostObjects > limit || !questions.isEmpty();
    return new LimitCalls.Terms(limit, mayBind, approved, version, List.copyOf(questions.values()));
  }

  Saved save() {
    return new Saved(mostObjects, approved, List.copyOf(questions.values()));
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
        limit = set.objects();
        questions.values().removeIf(question -> question.mostObjects() <= limit);
        version = entry.tid();
      }
      case LedgerRecord.ApproveOrphans approval -> approve(approval.commit());
      case LedgerRecord.AskApproval ask -> {
        ask(ask, clockMs);
        version = entry.tid();
      }
      case LedgerRecord.WithdrawQuestion withdrawal -> {
        withdraw(withdrawal);
        version = entry.tid();
      }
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
  }

  /** A record that comes after the limit was raised asks nothing. */
  private void ask(LedgerRecord.AskApproval ask, long clockMs) {
    Question old =
        questions.getOrDefault(
            ask.commit(), new Question(ask.commit(), 0, 0, clockMs, new IdSet()));
    long most = Math.max(old.mostObjects(), ask.objects());
    IdSet tops = old.tops().copy();
    tops.addAll(ask.tops());
    if (most > limit && !tops.isEmpty()) {
      questions.put(
          ask.commit(), new Question(ask.commit(), ask.objects(), most, old.askedMs(), tops));
    }
  }

  private void withdraw(LedgerRecord.WithdrawQuestion withdrawal) {
    questions.computeIfPresent(
        withdrawal.commit(),
        (commit, old) -> {
          IdSet tops = old.tops().without(withdrawal.tops());
          return tops.isEmpty()
              ? null
              : new Question(commit, old.objects(), old.mostObjects(), old.askedMs(), tops);
        });
  }
}
