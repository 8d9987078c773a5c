package winnow.gateway.commit;

import java.util.ArrayList;
import java.util.List;
import winnow.gateway.NewestPosition;
import winnow.ledger.CommitCalls;
import winnow.model.IdSet;
import winnow.model.Role;
import winnow.model.Topology;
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
  /** In a fiber. */
  void send(long[] linked) {
    LedgerCalls.Newest newest = newestPosition.ask();
    if (cluster.topology().clusterVersion() < 6) {
      return;
    }
    List<Promise<CommitCalls.KeepLinked>> shares = new ArrayList<>();
    IdSet.of(linked)
        .byPartition(cluster.topology().partitions())
        .forEach((partition, ids) -> shares.add(loop.fork(() -> sort(partition, ids, newest))));
    var all = new CommitCalls.KeepLinked(new IdSet(), new IdSet());
    for (CommitCalls.KeepLinked share : Promise.awaitAll(shares)) {
      all.orphans().addAll(share.orphans());
      all.unsure().addAll(share.unsure());
    }
    if (!all.orphans().isEmpty() || !all.unsure().isEmpty()) {
      cluster.askLedger(all);
    }
  }

  private CommitCalls.KeepLinked sort(int partition, IdSet ids, LedgerCalls.Newest newest) {
    var unknown = new CommitCalls.KeepLinked(new IdSet(), ids);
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
      return new CommitCalls.KeepLinked(
          marked.ids(), marked.isCurrent() ? new IdSet() : ids.without(marked.ids()));
    } catch (Unavailable _) {
      return unknown;
    }
  }
}
