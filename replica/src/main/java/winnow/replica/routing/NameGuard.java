package winnow.replica.routing;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.Member;
import winnow.model.Topology;
import winnow.replica.Membership;
import winnow.runtime.Loop;
import winnow.runtime.Network;

/**
 * Stops a node whose name is in use at another address, as when it was started on a copy of a
 * running node's folder. A node that has moved goes on, since its old address no longer answers.
 */
public final class NameGuard {
  private static final Logger LOG = LoggerFactory.getLogger(NameGuard.class);
  private static final long CHECK_MS = 1_000;
  private static final long COMPLAINT_MS = 10_000;

  private NameGuard() {}

  public static void start(Loop loop, Network network, Membership membership) {
    Member self = membership.peers().self();
    network.serve(RoutingCalls.Identify.class, _ -> self);
    loop.repeat(
        CHECK_MS,
        () -> {
          Topology topology = membership.topology();
          if (topology != null) {
            topology.nodes().forEach(node -> check(network, self, node.member()));
          }
        });
    loop.repeat(COMPLAINT_MS, () -> warnOfAnotherRole(self, membership.topology()));
  }

  private static void warnOfAnotherRole(Member self, @Nullable Topology topology) {
    if (topology != null && topology.nodes().stream().anyMatch(it -> self.usurps(it.member()))) {
      LOG.warn(
          "The name {} belongs to a node of another role. The ledger ignores this node until that"
              + " one has left the status; give it a name of its own to join now",
          self.name());
    }
  }

  private static void check(Network network, Member self, Member listed) {
    if (isNamesake(self, listed)
        && isNamesake(
            self, network.call(listed.address(), new RoutingCalls.Identify(), CHECK_MS).await())) {
      throw new IllegalStateException(
          ("a node named %s is already running at %s. To add a node, give it an empty folder and"
                  + " a name of its own; to move one, stop it first")
              .formatted(self.name(), listed.address()));
    }
  }

  private static boolean isNamesake(Member self, Member other) {
    return other.name().equals(self.name()) && !other.address().equals(self.address());
  }
}
