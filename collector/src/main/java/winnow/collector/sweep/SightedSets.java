package winnow.collector.sweep;

import java.util.ArrayList;
import java.util.List;
import winnow.collector.limit.Cuts;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.message.InUseCalls;
import winnow.replica.Replica;

/**
 * Samples of the sets that this copy has lately reported as detached and in use. Two reports do not
 * show that a set was detached between them, so it looks at each sample ten times a window, for one
 * to two windows, and tells the ledger of the objects that are back.
 */
final class SightedSets {
  private static final int MOST_SETS = 256;

  private final Replica replica;
  private List<IdSet> older = new ArrayList<>();
  private List<IdSet> newer = new ArrayList<>();
  private long newerSince;
  private long lookedAt;

  SightedSets(Replica replica) {
    this.replica = replica;
  }

  /** It keeps the set, and changes it. */
  void add(IdSet sample) {
    older.removeIf(sample::equals);
    if (newer.size() < MOST_SETS && !newer.contains(sample)) {
      newer.add(sample);
    }
  }

  /** In a fiber. */
  void lookAgain(SearchContexts contexts) {
    if (replica.time().floor() >= newerSince) {
      older = newer;
      newer = new ArrayList<>();
      newerSince = replica.position();
    }
    if (replica.time().earlyFloor() < lookedAt) {
      return;
    }
    lookedAt = replica.position();
    List<IdSet> samples = new ArrayList<>(older);
    samples.addAll(newer);
    for (IdSet sample : samples) {
      SearchContext context = contexts.ignoringUses(false);
      IdSet back = Cuts.mendedAmong(sample, context);
      if (!back.isEmpty()) {
        replica.cluster().askLedger(new InUseCalls.Report(List.of(), back, false));
        sample.removeAll(back);
      }
      contexts.payFor(context, sample.size(), -Replica.LAZY_MS);
    }
    older.removeIf(IdSet::isEmpty);
    newer.removeIf(IdSet::isEmpty);
  }
}
