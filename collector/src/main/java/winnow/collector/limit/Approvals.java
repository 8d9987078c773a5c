package winnow.collector.limit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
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

  /** Whether a job waits for the answer about this commit. */
  public boolean isAwaited(long commit) {
    return parked.containsKey(commit);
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
    if (parked.isEmpty() || !replica.leads()) {
      return;
    }
    LimitCalls.Terms now = fetch();

    for (long commit : List.copyOf(parked.keySet())) {
      if (now.standing(commit).isEmpty()) {
        parked.getOrDefault(commit, List.of()).forEach(replica.loop()::execute);
        parked.remove(commit);
      }
    }
  }
}
