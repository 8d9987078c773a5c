package winnow.ledger.leader.commit;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import winnow.ledger.state.LedgerState;
import winnow.replica.routing.RoutingCalls;
import winnow.runtime.Network;

/**
 * Asks the nodes whether a ledger of one member got others later than its disk knows. A node that
 * knows so refuses this leader's history, and would otherwise only seem to be down.
 */
public final class LaterMembers {
  public static final long EVERY_MS = 1_000;

  private final Network network;
  private final LedgerState state;
  private final String self;

  /** The nodes that have yet to say that they know of no other members. */
  private final Set<String> open = new TreeSet<>();

  private final Map<String, List<String>> objections = new TreeMap<>();
  private boolean hasAsked;

  /** A leader that other members have elected asks nobody. */
  public LaterMembers(Network network, LedgerState state, String self, boolean electedByOthers) {
    this.network = network;
    this.state = state;
    this.self = self;
    if (!electedByOthers) {
      state.topology().nodes().forEach(node -> open.add(node.member().address()));
      open.remove(self);
    }
    hasAsked = open.isEmpty();
  }

  public boolean isSettled() {
    return open.isEmpty();
  }

  /** In a fiber. Silence neither raises an objection nor ends one. */
  public void ask() {
    network.canvass(List.copyOf(open), new RoutingCalls.GetMembers(), EVERY_MS).forEach(this::hear);
    hasAsked = true;
  }

  Optional<String> doubt() {
    if (!hasAsked) {
      return Optional.of(
          "the ledger's only member is asking the nodes whether its disk is an old copy");
    }
    return objections.entrySet().stream()
        .findFirst()
        .map(
            it ->
                "reads and commits wait, because this ledger's disk is an old copy: the node at %s knows the members %s. Correct --ledgers or, to go back on purpose, restart every node"
                    .formatted(it.getKey(), it.getValue()));
  }

  private void hear(String node, RoutingCalls.KnownLedger known) {
    if (known.members().stream().anyMatch(member -> !member.equals(self))
        && state.topology().contradicts(known.position(), Long.MAX_VALUE)) {
      objections.put(node, known.members());
    } else {
      objections.remove(node);
      open.remove(node);
    }
  }
}
