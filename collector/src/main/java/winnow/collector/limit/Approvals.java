package winnow.collector.limit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import winnow.model.message.LimitCalls;
import winnow.replica.Replica;

/**
 * One partition's knowledge of the sweep limit, and its jobs that wait for an approval. Those hold
 * no slot and no condemned set. They are counted again now and then, since a re-link may have made
 * the approval needless.
 */
public final class Approvals {
  /** Counting again takes about one part in so many of a slot's time. */
  private static final int RECOUNT_RATIO = 10;

  /** A commit whose orphans were last counted as too many. */
  private static final class Awaited {
    final List<Runnable> parked = new ArrayList<>();
    long objects;
    long recountAtMs;
    int jobs;
  }

  private final Replica replica;
  private final Map<Long, Awaited> awaited = new TreeMap<>();
  private LimitCalls.@Nullable Terms terms;
  private long askedAtMs;
  private long askedAtPosition;

  public Approvals(Replica replica) {
    this.replica = replica;
    replica.loop().repeat(LimitCalls.POLL_MS, this::poll);
  }

  /** In a fiber: terms that are recent, and newer than every commit through the horizon. */
  public LimitCalls.Terms terms(long horizon) {
    boolean recent =
        replica.loop().millis() - askedAtMs < LimitCalls.POLL_MS && askedAtPosition >= horizon;
    return terms != null && recent ? terms : ask();
  }

  /** Notes that the commit's orphans are too many, and how long it took to count them. */
  public void require(long commit, long objects, long countingMs) {
    Awaited entry = awaited.computeIfAbsent(commit, _ -> new Awaited());
    entry.objects = objects;
    entry.recountAtMs = replica.loop().millis() + LimitCalls.POLL_MS + RECOUNT_RATIO * countingMs;
  }

  /** Whether the commit's orphans were too many at a count that is not yet due to be repeated. */
  public boolean isAwaited(long commit) {
    Awaited entry = awaited.get(commit);
    return entry != null
        && replica.loop().millis() < entry.recountAtMs
        && !(terms != null && terms.allows(commit, entry.objects));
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
    ask();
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

  private LimitCalls.Terms ask() {
    long nowMs = replica.loop().millis();
    long position = replica.position();
    List<LimitCalls.Waiting> waiting = new ArrayList<>();
    awaited.forEach((commit, entry) -> waiting.add(new LimitCalls.Waiting(commit, entry.objects)));
    LimitCalls.Terms answer = replica.cluster().askLedger(new LimitCalls.GetTerms(waiting));
    terms = answer;
    askedAtMs = nowMs;
    askedAtPosition = position;
    return answer;
  }
}
