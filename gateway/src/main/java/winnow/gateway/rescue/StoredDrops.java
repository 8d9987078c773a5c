package winnow.gateway.rescue;

import java.util.BitSet;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import winnow.gateway.Refusal;
import winnow.model.IdSet;
import winnow.model.ReferenceSet;
import winnow.model.message.StoreCalls;
import winnow.model.message.UndoCalls;

/**
 * Finds later drops in the parents' versions, for the commits of which the ledger noted too little.
 */
final class StoredDrops {
  /** Each costs several round trips. */
  private static final int MOST_COMMITS = 200;

  private final RescueReads reads;
  private final long tid;
  private final ReferenceSet references;

  /** The parents, by the newest of their versions that is still to be looked at. */
  private final NavigableMap<Long, IdSet> pending = new TreeMap<>();

  StoredDrops(RescueReads reads, long tid, ReferenceSet references) {
    this.reads = reads;
    this.tid = tid;
    this.references = references;
  }

  /** In a fiber: the places of those that were dropped after the TID, if the stores can tell. */
  Optional<BitSet> find() {
    try {
      return walkBack();
    } catch (Refusal refusal) {
      if (refusal.code() == Refusal.Code.UNAVAILABLE || reads.mayPassWithMore(refusal)) {
        throw refusal;
      }
      return Optional.empty();
    }
  }

  private Optional<BitSet> walkBack() {
    BitSet found = new BitSet();
    noteVersions(IdSet.of(references.parents()), 0);
    for (int seen = 0; seen < MOST_COMMITS && !pending.isEmpty(); seen++) {
      var newest = pending.pollLastEntry();
      for (UndoCalls.Earlier parent : reads.droppedBy(newest.getKey())) {
        for (long id : parent.refs()) {
          references
              .placesOf(id)
              .filter(place -> references.parents()[place] == parent.id())
              .forEach(found::set);
        }
      }
      noteVersions(newest.getValue(), newest.getKey() - 1);
    }
    return pending.isEmpty() ? Optional.of(found) : Optional.empty();
  }

  private void noteVersions(IdSet parents, long at) {
    reads
        .versions(parents.toArray(), at)
        .filter(it -> it.state() == StoreCalls.State.PRESENT && it.version() > tid)
        .forEach(it -> pending.computeIfAbsent(it.version(), _ -> new IdSet()).add(it.id()));
  }
}
