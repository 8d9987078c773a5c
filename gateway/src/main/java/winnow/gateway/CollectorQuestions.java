package winnow.gateway;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import winnow.model.Role;
import winnow.model.Standby;
import winnow.model.Topology;
import winnow.model.message.AuditCalls;
import winnow.model.message.ExplainCalls;
import winnow.model.message.IndexCalls;
import winnow.model.message.LedgerCalls.Newest;
import winnow.model.message.Request;
import winnow.model.message.StoreCalls;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Unavailable;

/** What a gateway asks the collectors. No read or commit depends on any of it. In a fiber. */
final class CollectorQuestions {
  private static final long AUDIT_POLL_MS = 50;
  private static final long WALK_TIMEOUT_MS = 30_000;

  private final Loop loop;
  private final Network network;
  private final Cluster cluster;
  private final NewestPosition newestPosition;

  CollectorQuestions(Loop loop, Network network, Cluster cluster, NewestPosition newestPosition) {
    this.loop = loop;
    this.network = network;
    this.cluster = cluster;
    this.newestPosition = newestPosition;
  }

  IndexCalls.Referrers referrers(long id, long from, int limit) {
    Newest newest = newestUnlessAStandby(Refusal.Code.UNAVAILABLE);
    int partition = cluster.topology().partitionOf(id);
    var request = new IndexCalls.GetReferrers(partition, newest.analysed(), id, from, limit);
    IndexCalls.Referrers page = cluster.askCopy(Role.COLLECTOR, request);
    // Clients know only the TIDs of commits. A copy can be ahead of the leader's own state.
    while (newest.position() < page.analysedTid()) {
      newest = newestPosition.ask();
    }
    return new IndexCalls.Referrers(Math.min(page.analysedTid(), newest.lastCommit()), page.ids());
  }

  ExplainCalls.Explanation explain(long id) {
    int partition = cluster.topology().partitionOf(id);
    Newest newest = newestUnlessAStandby(Refusal.Code.INVALID);
    long need = newest.position();
    copiesUp(cluster, partition);
    ExplainCalls.Explanation found =
        cluster.askCopy(
            Role.COLLECTOR,
            new ExplainCalls.Explain(partition, need, newest.lastCommit(), id),
            WALK_TIMEOUT_MS);
    boolean inDoubt = found.blank() && found.fate() != ExplainCalls.Fate.RECLAIMED;
    return inDoubt && isAbsent(partition, need, id) ? ExplainCalls.Explanation.absent(id) : found;
  }

  private boolean isAbsent(int partition, long need, long id) {
    var request =
        new StoreCalls.Inspect(partition, need, new long[0], new long[0], new long[] {id}, 0);
    return cluster.askCopy(Role.STORE, request).heads().getFirst().state()
        == StoreCalls.State.ABSENT;
  }

  ExplainCalls.Pending preview(ExplainCalls.Selection selection) {
    long since = selection.since();
    Newest before = newestUnlessAStandby(Refusal.Code.INVALID);
    int partition = loop.random().nextInt(cluster.topology().partitions());
    var preview =
        new ExplainCalls.Preview(partition, before.position(), before.lastCommit(), selection);
    ExplainCalls.Pending pending = askOneCopy(partition, preview);
    // A TID that a lost history gave may be above what was detached after it.
    boolean mayBeLost =
        since > before.position() || (since > 0 && since < cluster.topology().ambiguousBelow());
    // A new index has no marks until its build has ended.
    return mayBeLost || before.rebuilding() || newestPosition.ask().rebuilding()
        ? pending.incomplete()
        : pending;
  }

  ExplainCalls.ApprovalEffect planApproval(long commit) {
    int partition = loop.random().nextInt(cluster.topology().partitions());
    long need = newestUnlessAStandby(Refusal.Code.INVALID).position();
    return askOneCopy(partition, new ExplainCalls.PlanApproval(partition, need, commit));
  }

  /** An application may wait for the promotion, but an operator should be told at once. */
  private Newest newestUnlessAStandby(Refusal.Code otherwise) {
    NewestPosition.Located located = newestPosition.locate(new long[0]);
    if (located.lastImport().isStandby()) {
      throw new Refusal(otherwise, Standby.HAS_NO_INDEX);
    }
    return located.newest();
  }

  /**
   * A slow answer is usual here, and no reason to ask another copy. The first is busy with the
   * partition's sweeps.
   */
  private <R> R askOneCopy(int partition, Request<R> request) {
    return network.call(copiesUp(cluster, partition).getLast(), request, WALK_TIMEOUT_MS).await();
  }

  AuditCalls.Progress audit(long id, long waitMs) {
    Unavailable failure = new Unavailable("the audit runs on a collector, and none is up");
    long beganMs = loop.millis();
    for (String collector : auditors(id)) {
      try {
        AuditCalls.Progress progress = poll(collector, id);
        while (progress instanceof AuditCalls.Running && loop.millis() - beganMs < waitMs) {
          loop.sleep(AUDIT_POLL_MS);
          progress = poll(collector, id);
        }
        return progress;
      } catch (Unavailable e) {
        failure = e;
      }
    }
    throw failure;
  }

  /** The collectors that are up: first those that have this audit, and last the silent ones. */
  private List<String> auditors(long id) {
    List<String> up = addressesUp(cluster.topology().nodes(Role.COLLECTOR));
    Map<String, AuditCalls.Found> found =
        network.canvass(up, new AuditCalls.Find(id), Cluster.DEFAULT_TIMEOUT_MS);
    Stream<String> having =
        found.entrySet().stream().filter(reply -> reply.getValue().here()).map(Map.Entry::getKey);
    return Stream.of(having, found.keySet().stream(), up.stream())
        .flatMap(addresses -> addresses)
        .distinct()
        .toList();
  }

  private AuditCalls.Progress poll(String collector, long id) {
    return network.call(collector, new AuditCalls.Poll(id), Cluster.DEFAULT_TIMEOUT_MS).await();
  }

  /** Refuses at once if there is none, so that the caller learns why before it gives up. */
  static List<String> copiesUp(Cluster cluster, int partition) {
    List<String> copies = addressesUp(cluster.topology().copies(Role.COLLECTOR, partition));
    if (copies.isEmpty()) {
      throw new Unavailable(
          "this needs the index, and every collector with partition " + partition + " is down");
    }
    return copies;
  }

  private static List<String> addressesUp(List<Topology.Node> nodes) {
    return nodes.stream().filter(Topology.Node::up).map(node -> node.member().address()).toList();
  }
}
