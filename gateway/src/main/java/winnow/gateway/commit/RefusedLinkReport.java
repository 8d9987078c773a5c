package winnow.gateway.commit;

import java.util.ArrayList;
import java.util.List;
import winnow.gateway.NewestPosition;
import winnow.ledger.CommitCalls;
import winnow.ledger.state.RefusedLinks;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.Commit;
import winnow.model.message.Api;
import winnow.model.message.LaterWorkCalls;
import winnow.model.message.LedgerCalls;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Tells the ledger which orphans a commit would have linked or written, had the disks had room.
 * Only the index knows an orphan, and what the root reaches needs no keeping.
 *
 * <p>A link's target is kept even if the index cannot vouch for it. An object that is only written
 * is then kept only while there are few: nearly all of those are live, and too many of them would
 * keep every orphan.
 */
record RefusedLinkReport(Loop loop, Cluster cluster, NewestPosition newestPosition) {
  /** What the index says of some ids. It cannot vouch for those that are {@code unsure}. */
  private record Sorted(IdSet orphans, IdSet unsure) {}

  /** Those that it cannot vouch for are told apart: {@code linked}, or only {@code written}. */
  private record Targets(IdSet orphans, IdSet linked, IdSet written) {}

  /**
   * A transaction's writes so far.
   *
   * @param targets what they write or link, and is not yet reported
   * @param linked those of the targets that they link
   */
  private record Seen(IdSet created, IdSet changed, IdSet targets, IdSet linked) {
    void add(long id, boolean creates, long[] links) {
      (creates ? created : changed).add(id);
      // A write begins an orphan's window again, as a link does.
      targets.add(id);
      for (long link : links) {
        targets.add(link);
        linked.add(link);
      }
    }
  }

  /**
   * In a fiber. A staged write does not say which of its references are new, so all count.
   *
   * <p>A commit that creates objects, and changes none that the root reaches, is a step of an
   * upload or the like. The commit that attaches them is still to come.
   *
   * @param bytes the room that it needs
   */
  void send(Commit refused, Iterable<List<Api.Put>> staged, long bytes) {
    var seen = new Seen(new IdSet(), new IdSet(), new IdSet(), new IdSet());
    refused.writes().forEach(it -> seen.add(it.id(), it.creates(), it.diff().added()));
    try {
      for (List<Api.Put> part : staged) {
        part.forEach(it -> seen.add(it.id(), it.version() == 0, it.refs()));
        if (seen.targets().size() >= Api.MAX_WRITES) {
          report(takeTargets(seen), false, bytes);
        }
      }
    } catch (Unavailable partsAreGone) {
      report(takeTargets(seen), true, bytes);
      throw partsAreGone;
    }
    boolean unseen = !seen.created().isEmpty() && !rootReachesAny(seen.changed());
    report(takeTargets(seen), unseen, bytes);
  }

  /** In a fiber. */
  void keep(long[] linked) {
    Sorted targets = sort(IdSet.of(linked));
    report(new Targets(targets.orphans(), targets.unsure(), new IdSet()), false, 0);
  }

  private Targets takeTargets(Seen seen) {
    Sorted targets = sort(takeAll(seen.targets()).without(seen.created()));
    IdSet linked = targets.unsure().and(takeAll(seen.linked()));
    return new Targets(targets.orphans(), linked, targets.unsure().without(linked));
  }

  private static IdSet takeAll(IdSet ids) {
    return ids.take(Math.toIntExact(ids.size()));
  }

  private void report(Targets targets, boolean unseen, long bytes) {
    boolean isFinalized = cluster.topology().clusterVersion() >= 7;
    boolean mayFit =
        isFinalized && targets.written().bytes() <= RefusedLinks.MOST_BYTES_WITH_WRITTEN;
    IdSet written = mayFit ? targets.written() : new IdSet();
    if (unseen
        || !targets.orphans().isEmpty()
        || !targets.linked().isEmpty()
        || !written.isEmpty()) {
      cluster.askLedger(
          new CommitCalls.KeepLinked(
              targets.orphans(), targets.linked(), unseen, isFinalized ? bytes : 0, written));
    }
  }

  private boolean rootReachesAny(IdSet changed) {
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
