package winnow.collector.limit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import winnow.model.log.Notice;
import winnow.model.message.LimitCalls;
import winnow.replica.Replica;

/**
 * One partition's knowledge of the sweep limit, and its jobs that wait for a question's answer.
 * Those hold no slot and no condemned set.
 */
public final class Approvals {
  private final Replica replica;

  private final Map<Long, List<Runnable>> parked = new TreeMap<>();
  private LimitCalls.@Nullable Terms terms;
  private long askedAtMs;

  /**
   * For each commit that a job has waited for, the floor when its question was last seen to stand.
   * A commit is forgotten with its question.
   */
  private final Map<Long, Long> waitedThrough = new HashMap<>();

  /**
   * The parked jobs' commits whose questions stood when the log's clock read {@code polledAtMs}.
   */
  private Set<Long> stood = Set.of();

  private long polledAtMs;

  public Approvals(Replica replica) {
    this.replica = replica;
    replica.loop().repeat(LimitCalls.POLL_MS, this::poll);
  }

  /** In a fiber: recent terms. The gate refuses a set that was found under an outdated limit. */
  public LimitCalls.Terms terms() {
    boolean recent = replica.loop().millis() - askedAtMs < LimitCalls.POLL_MS;
    return terms != null && recent ? terms : fetch();
  }

  /** In a fiber: what a sweep may take, under recent terms. */
  public LimitCalls.Allowance allowance() {
    return terms().allowance();
  }

  /** Starts a job once no question keeps this commit's orphans. */
  public void admit(long commit, Runnable start) {
    parked.computeIfAbsent(commit, _ -> new ArrayList<>()).add(start);
  }

  /** Whether a job waits for this commit, whose question stood at {@link #polledAtMs}. */
  public boolean stood(long commit) {
    return stood.contains(commit);
  }

  public long polledAtMs() {
    return polledAtMs;
  }

  /** The commit's orphans count as due no sooner than this TID's, since they waited. Or 0. */
  public long waitedThrough(long commit) {
    return waitedThrough.getOrDefault(commit, 0L);
  }

  public boolean hasWaited() {
    return !waitedThrough.isEmpty();
  }

  /** In a fiber: the terms as they are now. */
  public LimitCalls.Terms fetch() {
    long nowMs = replica.loop().millis();
    LimitCalls.Terms known = terms;
    LimitCalls.Terms answer =
        replica.cluster().askLedger(new LimitCalls.GetTerms(known == null ? 0 : known.version()));
    if (known != null && known.version() == answer.version()) {
      answer = answer.withQuestions(known.questions());
    }
    terms = answer;
    askedAtMs = nowMs;
    return answer;
  }

  private void poll() {
    if ((parked.isEmpty() && !hasWaited()) || !replica.leads()) {
      return;
    }
    Notice.Tick time = replica.time();
    LimitCalls.Terms now = fetch();
    polledAtMs = time.clockMs();
    waitedThrough.keySet().removeIf(commit -> now.question(commit).isEmpty());

    for (long commit : List.copyOf(parked.keySet())) {
      if (now.standing(commit).isEmpty()) {
        parked.getOrDefault(commit, List.of()).forEach(replica.loop()::execute);
        parked.remove(commit);
      } else {
        waitedThrough.put(commit, time.floor());
      }
    }
    stood = Set.copyOf(parked.keySet());
  }
}
