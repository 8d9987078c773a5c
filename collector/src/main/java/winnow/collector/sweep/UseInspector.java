package winnow.collector.sweep;

import java.util.ArrayList;
import java.util.List;
import winnow.collector.index.CollectorTuning;
import winnow.collector.limit.Cuts;
import winnow.collector.search.Search;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.message.InUseCalls;
import winnow.replica.Replica;

/**
 * Finds out whether the objects whose use has kept a candidate are detached, and tells the ledger
 * of those that are. One that is alive gets a support, and so needs no further turns. It condemns
 * and settles nothing, and may drop work: what stays in use comes up again a window later.
 */
final class UseInspector {
  private static final int MOST_SETS_A_RUN = 8;
  private static final int LOWEST_IDS = 8;

  private final Replica replica;
  private final CollectorTuning limits;
  private final SightedSets sighted;
  private IdSet waiting = new IdSet();

  UseInspector(Replica replica, CollectorTuning limits, SightedSets sighted) {
    this.sighted = sighted;
    this.replica = replica;
    this.limits = limits;
  }

  void note(long used) {
    if (waiting.size() < limits.sweepCandidates()) {
      waiting.add(used);
    }
  }

  /** In a fiber. */
  void run(SearchContexts contexts) {
    IdSet used = waiting;
    waiting = new IdSet();
    if (used.isEmpty()) {
      return;
    }
    SearchContext context = contexts.ignoringUses(false);
    Search all = new Search(context);
    IdSet undecided = all.confirm(used);
    List<InUseCalls.Sighting> sightings = new ArrayList<>();
    IdSet detached = used.and(all.members());
    for (int sets = 0; sets < MOST_SETS_A_RUN && !detached.isEmpty(); sets++) {
      IdSet one = detached.take(1);
      Search search = new Search(context);
      search.confirm(one);
      sightings.addAll(sight(one, search, context));
      detached.removeAll(search.members());
    }
    if (report(sightings, !undecided.isEmpty())) {
      searchLong(undecided.take(1), contexts.ignoringUses(true));
    }
    contexts.payFor(context, used.size(), -Replica.LAZY_MS);
  }

  private void searchLong(IdSet one, SearchContext context) {
    Search search = new Search(context);
    try {
      search.exhaust(one);
      report(sight(one, search, context), false);
    } finally {
      search.end(false);
    }
  }

  /** Empty unless the search has found the object detached. */
  private List<InUseCalls.Sighting> sight(IdSet one, Search search, SearchContext context) {
    if (!search.members().intersects(one)) {
      return List.of();
    }
    List<InUseCalls.Cut> cuts = Cuts.into(search, context);
    IdSet lowest = search.members().slice(0, LOWEST_IDS, LOWEST_IDS).take(LOWEST_IDS);
    search.extend(limits.early().objects());
    return List.of(new InUseCalls.Sighting(one.next(0), cuts, lowest, search.members().size()));
  }

  /** Returns whether a long search may follow. */
  private boolean report(List<InUseCalls.Sighting> sightings, boolean wantsLongSearch) {
    sightings.forEach(sighting -> sighted.add(sighting.sample()));
    return (wantsLongSearch || !sightings.isEmpty())
        && replica
            .cluster()
            .askLedger(new InUseCalls.Report(sightings, new IdSet(), wantsLongSearch))
            .maySearchLong();
  }
}
