package winnow.collector.limit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import winnow.model.IdSet;
import winnow.model.log.LedgerRecord;
import winnow.model.message.LimitCalls;
import winnow.replica.Replica;

/**
 * One partition's knowledge of the sweep limit, and its jobs that wait for a question's answer.
 * Those hold no slot and no condemned set. They are swept again now and then, which keeps the
 * question's count up to date.
 */
public final class Approvals {
  /** Counting again takes about one part in so many of a slot's time. */
  static final int RECOUNT_RATIO = 10;

  /** The jobs that wait for one question. */
  private static final class Awaited {
    final List<Runnable> parked = new ArrayList<>();
    long recountAtMs = Long.MIN_VALUE;
    int jobs;
  }

  private final Replica replica;
  private final Map<Long, Awaited> awaited = new TreeMap<>();
  private LimitCalls.@Nullable Terms terms;
  private long askedAtMs;
  private long askedAtPosition;
  private long askedAtFloor;

  public Approvals(Replica replica) {
    this.replica = replica;
    replica.loop().repeat(LimitCalls.POLL_MS, this::poll);
  }

  /**
   * In a fiber: terms that are recent, newer than every commit through the horizon, and newer than
   * the end of each such commit's window, if it has ended. The gate checks a set against the
   * present limit, but nothing checks a candidate that a sweep settles uncounted.
   */
  public LimitCalls.Terms terms(long horizon) {
    boolean recent =
        replica.loop().millis() - askedAtMs < LimitCalls.POLL_MS
            && askedAtPosition >= horizon
            && askedAtFloor >= Math.min(horizon, replica.time().floor());
    return terms != null && recent ? terms : fetch();
  }

  /** Whether the limit could bind by the last terms that it has, however old. */
  public boolean lastSaidItMayBind() {
    return terms != null && terms.mayBind();
  }

  /** In a fiber: commits the questions, and returns terms that have them. */
  public LimitCalls.Terms ask(List<LedgerRecord.AskApproval> questions, int pieceIds) {
    for (LedgerRecord.AskApproval question : questions) {
      IdSet rest = question.tops().copy();
      do {
        var piece =
            new LedgerRecord.AskApproval(
                question.commit(), question.objects(), rest.take(pieceIds));
        replica.cluster().askLedger(new LimitCalls.Ask(piece));
      } while (!rest.isEmpty());
    }
    return fetch();
  }

  /** Notes that a job must wait for this question, and how long it took to find that out. */
  public void require(long commit, long countingMs) {
    Awaited entry = awaited.computeIfAbsent(commit, _ -> new Awaited());
    entry.recountAtMs = replica.loop().millis() + LimitCalls.POLL_MS + RECOUNT_RATIO * countingMs;
  }

  /** Whether the commit's question stands, and its count is not yet due to be repeated. */
  public boolean isAwaited(long commit) {
    Awaited entry = awaited.get(commit);
    return entry != null
        && replica.loop().millis() < entry.recountAtMs
        && terms != null
        && terms.standing(commit).isPresent();
  }

  /** In a fiber: recent terms, or up to {@code idleMs} old if they have no question. */
  LimitCalls.Terms termsForReview(long idleMs) {
    boolean recent = replica.loop().millis() - askedAtMs < idleMs;
    return terms != null && terms.questions().isEmpty() && recent ? terms : terms(0);
  }

  /** Starts a job that has waited for this commit, at once or when that is worth while. */
  public void admit(long commit, Runnable start) {
    Awaited entry = awaited.computeIfAbsent(commit, _ -> new Awaited());
    entry.jobs++;
    if (isAwaited(commit)) {
      entry.parked.add(start);
    } else {
      start.run();
    }
  }

  /** An admitted job is over, and whatever it left over has been admitted. */
  public void finish(long commit) {
    awaited.computeIfPresent(commit, (_, entry) -> --entry.jobs == 0 ? null : entry);
  }

  private void poll() {
    if (awaited.isEmpty() || !replica.leads()) {
      return;
    }
    fetch();
    List<Runnable> ready = new ArrayList<>();
    awaited.forEach(
        (commit, entry) -> {
          if (!isAwaited(commit)) {
            ready.addAll(entry.parked);
            entry.parked.clear();
          }
        });
    ready.forEach(Runnable::run);
  }

  private LimitCalls.Terms fetch() {
    long nowMs = replica.loop().millis();
    long position = replica.position();
    long floor = replica.time().floor();
    LimitCalls.Terms known = terms;
    LimitCalls.Terms answer =
        replica.cluster().askLedger(new LimitCalls.GetTerms(known == null ? 0 : known.version()));
    if (known != null && known.version() == answer.version()) {
      answer = answer.withQuestions(known.questions());
    }
    terms = answer;
    askedAtMs = nowMs;
    askedAtPosition = position;
    askedAtFloor = floor;
    return answer;
  }
}
