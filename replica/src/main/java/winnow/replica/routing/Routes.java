package winnow.replica.routing;

import org.jspecify.annotations.Nullable;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Request;
import winnow.replica.Cluster;
import winnow.replica.Membership;
import winnow.replica.ReplicaTuning;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Unavailable;

/** One loop's routes to the ledger and to the copies of partitions. */
public final class Routes implements Cluster {
  private static final long TOPOLOGY_POLL_MS = 10;

  private final Loop loop;
  private final Membership membership;
  private final LedgerRoute ledger;
  private final CopyRoute copies;

  public Routes(Host host, Loop loop, Membership membership) {
    Network network = host.network(loop);
    String self = membership.peers().self().address();
    this.loop = loop;
    this.membership = membership;
    this.ledger = new LedgerRoute(loop, network, membership);
    this.copies =
        new CopyRoute(
            loop,
            network,
            self,
            this::topology,
            host.counters(),
            host.tuning(ReplicaTuning.STANDARD).hedging());
  }

  public LedgerRoute ledger() {
    return ledger;
  }

  @Override
  public Topology topology() {
    return topologyWithin(DEFAULT_TIMEOUT_MS);
  }

  private Topology topologyWithin(long millis) {
    long deadline = loop.millis() + millis;
    Topology known;
    while ((known = membership.topology()) == null) {
      if (loop.millis() > deadline) {
        throw new Unavailable(
            "no ledger member has answered yet, or too few; check that they run at "
                + membership.ledgers()
                + ", that this is their whole list, and that they have this node's database");
      }
      loop.sleep(TOPOLOGY_POLL_MS);
    }
    return known;
  }

  @Override
  public <R> R askLedger(Request<R> request, long timeoutMillis) {
    long start = loop.millis();
    // Until this node knows its database, the leader of any other would take its request.
    topologyWithin(timeoutMillis);
    return ledger.ask(request, Math.max(1, timeoutMillis - (loop.millis() - start)));
  }

  @Override
  public <R> R askCopy(Role role, Request<R> request, long timeoutMillis) {
    return copies.ask(role, request, timeoutMillis);
  }

  static Unavailable unanswered(String who, long millis, Race.@Nullable Finished<?> failed) {
    String message = "no answer from " + who + " within " + millis + " ms";
    if (failed != null) {
      try {
        failed.outcome().await();
      } catch (Unavailable cause) {
        message += " (" + failed.address() + ": " + cause.getMessage() + ")";
      }
    }
    return new Unavailable(message);
  }
}
