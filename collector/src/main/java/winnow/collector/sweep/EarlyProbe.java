package winnow.collector.sweep;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import winnow.collector.index.CandidateQueue;
import winnow.collector.index.CollectorTuning;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.search.Search;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.replica.Replica;
import winnow.runtime.Unavailable;

/**
 * Looks briefly at candidates a tenth of the way into their window, to find the few that lead to a
 * large set. It condemns and settles nothing: every candidate still gets its turn when it is due.
 *
 * <p>A set that has been used since its detach is due with that use, so it is looked at again a
 * tenth of a window after the use.
 */
final class EarlyProbe {
  private final Replica replica;
  private final Index index;
  private final CandidateQueue queue;
  private final SearchContexts contexts;
  private final CollectorTuning limits;

  /** By due TID: what has been taken from the queue and not yet looked at. */
  private final NavigableMap<Long, IdSet> unseen = new TreeMap<>();

  /** By the TID of the use that kept them, or something below them. None is here twice. */
  private final NavigableMap<Long, IdSet> postponed = new TreeMap<>();

  private final IdSet allPostponed = new IdSet();

  EarlyProbe(Replica replica, Index index, SearchContexts contexts) {
    this.replica = replica;
    this.index = index;
    this.contexts = contexts;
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
        unseen.putAll(queue.offerEarly(earlyHorizon(), limits.sweepCandidates()));
        takeUpPostponed();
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

  /** Halves the commits until each that may lead to much is alone. */
  private void probe(List<Long> commits, Consumer<Job> onLarge) {
    IdSet candidates = new IdSet();
    commits.forEach(commit -> candidates.addAll(unseen.getOrDefault(commit, new IdSet())));
    SearchContext context = contexts.forProbe(commits.getLast());
    Search search = new Search(context);
    boolean large = mayBeLarge(candidates, context, search);
    if (commits.size() > 1 && (large || search.referentUsedAt() != 0)) {
      Lists.partition(commits, Math.ceilDiv(commits.size(), 2))
          .forEach(half -> probe(half, onLarge));
    } else if (large) {
      onLarge.accept(Job.early(candidates, commits.getFirst()));
    } else {
      postponeWhatUsesKeep(candidates, search);
    }
    commits.forEach(unseen::remove);
  }

  private void postponeWhatUsesKeep(IdSet candidates, Search search) {
    for (long id : search.suspects().and(candidates).toArray()) {
      Row row = index.row(id);
      if (row != null) {
        postpone(id, row.used());
      }
    }
    if (search.referentUsedAt() != 0) {
      candidates.and(search.members()).forEach(id -> postpone(id, search.referentUsedAt()));
    }
  }

  private void postpone(long id, long use) {
    if (allPostponed.add(id)) {
      postponed.computeIfAbsent(use, _ -> new IdSet()).add(id);
    }
  }

  private void takeUpPostponed() {
    NavigableMap<Long, IdSet> ready = postponed.headMap(earlyHorizon(), true);
    ready.values().forEach(allPostponed::removeAll);
    ready
        .tailMap(Math.min(replica.time().floor(), earlyHorizon()), false)
        .forEach((use, ids) -> unseen.computeIfAbsent(use, _ -> new IdSet()).addAll(ids));
    ready.clear();
  }

  private boolean mayBeLarge(IdSet candidates, SearchContext context, Search search) {
    int large = limits.early().objects();
    if (candidates.size() >= large) {
      return true;
    }
    try {
      return !search.confirm(candidates).isEmpty()
          || !search.extend(large)
          || search.hasLeftOut()
          || search.members().size() >= large;
    } finally {
      contexts.payFor(context, candidates.size(), -Replica.LAZY_MS);
    }
  }

  private long earlyHorizon() {
    return Math.min(replica.time().earlyFloor(), index.marks().judged().through());
  }
}
