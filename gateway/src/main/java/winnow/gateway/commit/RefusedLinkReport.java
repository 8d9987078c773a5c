package winnow.gateway.commit;

import java.util.ArrayList;
import java.util.List;
import winnow.gateway.NewestPosition;
import winnow.ledger.CommitCalls;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.Write;
import winnow.model.message.LaterWorkCalls;
import winnow.model.message.LedgerCalls;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Tells the ledger which orphans a commit would have linked, had the disks had room. Only the index
 * knows an orphan, and what the root reaches needs no keeping.
 */
record RefusedLinkReport(Loop loop, Cluster cluster, NewestPosition newestPosition) {
  /** What the index says of some ids. It cannot vouch for those that are {@code unsure}. */
  private record Sorted(IdSet orphans, IdSet unsure) {}

  /**
   * In a fiber. A commit that creates objects, and changes none that the root reaches, is a step of
   * an upload or the like. The commit that attaches them is still to come.
   */
  void send(CommitCalls.Propose refused) {
    List<Write> writes = refused.commit().writes();
    boolean unseen =
        refused.commit().isInParts()
            || (writes.stream().anyMatch(Write::creates) && !changesWhatTheRootReaches(writes));
    report(refused.linked(), unseen);
  }

  /** In a fiber. */
  void keep(long[] linked) {
    report(linked, false);
  }

  private void report(long[] linked, boolean unseen) {
    Sorted targets = sort(IdSet.of(linked));
    boolean keepsAny = unseen || !targets.orphans().isEmpty() || !targets.unsure().isEmpty();
    if (keepsAny) {
      cluster.askLedger(new CommitCalls.KeepLinked(targets.orphans(), targets.unsure(), unseen));
    }
  }

  private boolean changesWhatTheRootReaches(List<Write> writes) {
    IdSet changed =
        IdSet.of(writes.stream().filter(it -> !it.creates()).mapToLong(Write::id).toArray());
    if (changed.contains(Ids.ROOT)) {
      return true;
    }
    Sorted sorted = sort(changed);
    return sorted.orphans().size() + sorted.unsure().size() < changed.size();
  }

  private Sorted sort(IdSet ids) {
    Sorted all = new Sorted(new IdSet(), new IdSet());
    if (ids.isEmpty()) {
      return all;
    }
    LedgerCalls.Newest newest = newestPosition.ask();
    List<Promise<Sorted>> shares = new ArrayList<>();
    ids.byPartition(cluster.topology().partitions())
        .forEach((partition, own) -> shares.add(loop.fork(() -> sort(partition, own, newest))));
    for (Sorted share : Promise.awaitAll(shares)) {
      all.orphans().addAll(share.orphans());
      all.unsure().addAll(share.unsure());
    }
    return all;
  }

  private Sorted sort(int partition, IdSet ids, LedgerCalls.Newest newest) {
    var unknown = new Sorted(new IdSet(), ids);
    if (newest.rebuilding()
        || cluster.topology().copies(Role.COLLECTOR, partition).stream()
            .noneMatch(Topology.Node::up)) {
      return unknown;
    }
    try {
      LaterWorkCalls.Marked marked =
          cluster.askCopy(
              Role.COLLECTOR,
              new LaterWorkCalls.GetMarked(partition, newest.position(), newest.lastCommit(), ids));
      return new Sorted(marked.ids(), marked.isCurrent() ? new IdSet() : ids.without(marked.ids()));
    } catch (Unavailable _) {
      return unknown;
    }
  }
}
