package winnow.ledger.leader.commit;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import winnow.ledger.state.LedgerState;
import winnow.model.Position;
import winnow.replica.routing.RoutingCalls;
import winnow.runtime.Addressing;
import winnow.runtime.Network;

/**
 * Asks the nodes whether a ledger of one member got others later than its disk knows. A node that
 * knows so refuses this leader's history, and would otherwise only seem to be down.
 */
public final class LaterMembers {
  public static final long EVERY_MS = 1_000;

  private final Network network;
  private final Addressing addressing;
  private final boolean electedByOthers;
  private final LedgerState state;
  private final String self;

  /** The nodes that have yet to say that they know of no other members. */
  private final Set<String> open = new TreeSet<>();

  private final Map<String, List<String>> objections = new TreeMap<>();
  private boolean hasAsked;

  /** A leader that other members have elected asks nobody. */
  public LaterMembers(
      Network network,
      Addressing addressing,
      LedgerState state,
      String self,
      boolean electedByOthers) {
    this.network = network;
    this.addressing = addressing;
    this.electedByOthers = electedByOthers;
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

  /** While there is one, the leader must acknowledge nothing, since the others will undo it. */
  public Optional<String> doubt() {
    if (!hasAsked) {
      return Optional.of(
          "the ledger's only member is asking the nodes whether its disk is an old copy");
    }
    return objections.entrySet().stream()
        .findFirst()
        .map(it -> "the node at %s knows the members %s".formatted(it.getKey(), it.getValue()))
        .or(this::objectionOfACaller)
        .map(
            "reads, commits and orders wait, because this ledger's disk is an old copy: %s. Correct --ledgers or, to go back on purpose, stop every node and start them again"
                ::formatted);
  }

  /** A node that came after this disk's time cannot be asked, but it calls each member in turn. */
  private Optional<String> objectionOfACaller() {
    return addressing
        .callerWithMoreMembers()
        .filter(it -> it.database() == state.topology().founded())
        .filter(it -> !electedByOthers && isLost(new Position(it.version(), it.term().id())))
        .map(_ -> "a node that has called knows of other members");
  }

  private boolean isLost(Position position) {
    return state.topology().contradicts(position, Long.MAX_VALUE);
  }

  private void hear(String node, RoutingCalls.KnownLedger known) {
    if (known.members().stream().anyMatch(member -> !member.equals(self))
        && isLost(known.position())) {
      objections.put(node, known.members());
    } else {
      objections.remove(node);
      open.remove(node);
    }
  }
}
