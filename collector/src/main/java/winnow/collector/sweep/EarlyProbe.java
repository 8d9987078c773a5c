package winnow.collector.sweep;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import winnow.collector.index.CandidateQueue;
import winnow.collector.index.Index;
import winnow.collector.index.Limits;
import winnow.collector.search.Scout;
import winnow.collector.search.Search;
import winnow.model.IdSet;
import winnow.replica.Replica;
import winnow.runtime.Unavailable;

/**
 * Looks briefly at candidates a tenth of the way into their window, to find the few that lead to a
 * large set. It condemns and settles nothing: every candidate still gets its turn when it is due.
 */
final class EarlyProbe {
  private final Replica replica;
  private final CandidateQueue queue;
  private final Scouts scouts;
  private final Limits limits;

  /** By due TID: what has been taken from the queue and not yet looked at. */
  private final NavigableMap<Long, IdSet> unseen = new TreeMap<>();

  EarlyProbe(Replica replica, Index index, Scouts scouts) {
    this.replica = replica;
    this.scouts = scouts;
    queue = index.queue();
    limits = index.limits();
  }

  /**
   * In a fiber: hands over a job for each commit that may have left a large set. After {@link
   * Unavailable}, the next call goes on where this one was.
   */
  void run(Consumer<Job> onLarge) {
    do {
      unseen.headMap(replica.time().floor(), true).clear();
      if (unseen.isEmpty()) {
        unseen.putAll(queue.offerEarly(replica.time().earlyFloor(), limits.sweepCandidates()));
      }
      if (unseen.isEmpty()) {
        return;
      }
      probe(List.copyOf(unseen.keySet()), onLarge);
    } while (replica.leads());
  }

  /** Starts again from the floor, since the sweeps that it began have been dropped. */
  void reset() {
    queue.withdrawOffers();
  }

  /** Halves the commits until each that leads to much is alone. */
  private void probe(List<Long> commits, Consumer<Job> onLarge) {
    IdSet candidates = new IdSet();
    commits.forEach(commit -> candidates.addAll(unseen.getOrDefault(commit, new IdSet())));
    if (mayBeLarge(candidates, commits.getLast())) {
      if (commits.size() > 1) {
        Lists.partition(commits, Math.ceilDiv(commits.size(), 2))
            .forEach(half -> probe(half, onLarge));
      } else {
        onLarge.accept(Job.early(candidates, commits.getFirst()));
      }
    }
    commits.forEach(unseen::remove);
  }

  private boolean mayBeLarge(IdSet candidates, long due) {
    int large = limits.early().objects();
    if (candidates.size() >= large) {
      return true;
    }
    Scout scout = scouts.forProbe(due);
    Search search = new Search(scout);
    try {
      return !search.confirm(candidates).isEmpty()
          || !search.extend(large)
          || search.members().size() >= large;
    } finally {
      scouts.payFor(scout, candidates.size(), -Replica.LAZY_MS);
    }
  }
}
