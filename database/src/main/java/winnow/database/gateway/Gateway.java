package winnow.database.gateway;

import java.util.function.Supplier;
import winnow.database.ledger.CommitCalls;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.AuditCalls;
import winnow.model.message.ExplainCalls;
import winnow.model.message.IndexCalls;
import winnow.model.message.LedgerCalls.Newest;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Unavailable;

/** The public interface on one loop. It holds no state that matters, so any gateway will do. */
public final class Gateway implements Database {
  private static final long AUDIT_POLL_MS = 50;

  private final Loop loop;
  private final Network network;
  private final Cluster cluster;
  private final NewestPosition newestPosition;
  private final SnapshotReads reads;
  private final Commits commits;

  public Gateway(Loop loop, Network network, Cluster cluster, Sightings sightings) {
    this.loop = loop;
    this.network = network;
    this.cluster = cluster;
    newestPosition = new NewestPosition(loop, cluster);
    reads = new SnapshotReads(loop, cluster, newestPosition, sightings);
    commits = new Commits(loop, cluster, newestPosition, sightings);
  }

  @Override
  public Loop loop() {
    return loop;
  }

  @Override
  public long allocate(long count) {
    Limits.checkAllocation(count);
    return refusing(() -> cluster.askLedger(new CommitCalls.Allocate(count)).first());
  }

  @Override
  public Api.Snapshot read(long[] ids, long at) {
    return refusing(() -> reads.read(ids, at));
  }

  @Override
  public long commit(Api.Transaction transaction) {
    return refusing(() -> commits.commit(transaction));
  }

  @Override
  public IndexCalls.Referrers referrers(long id, long from, long limit) {
    Limits.checkReferrers(id, from, limit);
    return refusing(
        () -> {
          Newest newest = newestPosition.ask();
          IndexCalls.Referrers page =
              cluster.askCopy(
                  Role.COLLECTOR,
                  new IndexCalls.GetReferrers(
                      cluster.topology().partitionOf(id),
                      newest.analysed(),
                      id,
                      from,
                      (int) limit));
          // Clients know only the TIDs of commits. A copy can be ahead of the leader's own state.
          while (newest.position() < page.analysedTid()) {
            newest = newestPosition.ask();
          }
          return new IndexCalls.Referrers(
              Math.min(page.analysedTid(), newest.lastCommit()), page.ids());
        });
  }

  @Override
  public ExplainCalls.Explanation explain(long id) {
    return refusing(
        () -> {
          int partition = cluster.topology().partitionOf(id);
          long need = newestPosition.ask().position();
          return cluster.askCopy(Role.COLLECTOR, new ExplainCalls.Explain(partition, need, id));
        });
  }

  /** Asks one copy only: a slow answer is usual here, and no reason to start another. */
  @Override
  public ExplainCalls.Pending preview(long since, int candidates) {
    return refusing(
        () -> {
          long need = newestPosition.ask().position();
          int partition = loop.random().nextInt(cluster.topology().partitions());
          Topology.Node copy =
              cluster.topology().copies(Role.COLLECTOR, partition).stream()
                  .filter(Topology.Node::up)
                  .reduce((_, last) -> last)
                  .orElseThrow(() -> new Unavailable("index partition " + partition + " is down"));
          var preview = new ExplainCalls.Preview(partition, need, since, candidates);
          return network
              .call(copy.member().address(), preview, 2 * ExplainCalls.PREVIEW_MS)
              .await();
        });
  }

  @Override
  public Status status() {
    return refusing(() -> cluster.askLedger(new Status.Get()));
  }

  @Override
  public void order(Order order) {
    String refusal = refusing(() -> cluster.askLedger(new Order.Give(order))).refusal();
    if (!refusal.isEmpty()) {
      throw new Refusal(Refusal.Code.INVALID, refusal);
    }
  }

  @Override
  public AuditCalls.Findings audit() {
    return refusing(
        () -> {
          Unavailable failure = new Unavailable("the audit runs on a collector, and none is up");
          for (Topology.Node node : cluster.topology().nodes(Role.COLLECTOR)) {
            if (node.up()) {
              AuditCalls.Progress end;
              try {
                end = auditOn(node.member().address());
              } catch (Unavailable e) {
                failure = e;
                continue;
              }
              if (end instanceof AuditCalls.Failed failed) {
                throw new Unavailable("the audit did not finish: " + failed.reason());
              }
              return (AuditCalls.Findings) end;
            }
          }
          throw failure;
        });
  }

  private AuditCalls.Progress auditOn(String address) {
    AuditCalls.Poll poll = new AuditCalls.Poll(loop.random().nextLong());
    while (true) {
      AuditCalls.Progress progress =
          network.call(address, poll, Cluster.DEFAULT_TIMEOUT_MS).await();
      if (!(progress instanceof AuditCalls.Running)) {
        return progress;
      }
      loop.sleep(AUDIT_POLL_MS);
    }
  }

  private static <T> T refusing(Supplier<T> call) {
    try {
      return call.get();
    } catch (Unavailable e) {
      throw new Refusal(Refusal.Code.UNAVAILABLE, e.getMessage());
    }
  }
}
