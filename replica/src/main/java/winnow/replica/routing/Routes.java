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
    long deadline = loop.millis() + DEFAULT_TIMEOUT_MS;
    Topology known;
    while ((known = membership.topology()) == null) {
      if (loop.millis() > deadline) {
        throw new Unavailable(
            "no ledger member has answered yet; check that they run at " + membership.ledgers());
      }
      loop.sleep(TOPOLOGY_POLL_MS);
    }
    return known;
  }

  @Override
  public <R> R askLedger(Request<R> request, long timeoutMillis) {
    return ledger.ask(request, timeoutMillis);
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
