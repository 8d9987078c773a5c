package winnow.ledger.leader;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.ledger.state.LedgerState;
import winnow.model.LedgerMembers;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Order;
import winnow.replica.Peers;
import winnow.replica.routing.RoutingCalls;
import winnow.runtime.Consensus;
import winnow.runtime.Network;
import winnow.runtime.Unavailable;

/**
 * Adds and removes the ledger's members. An order only puts the wanted list into the topology.
 * Whoever leads then has consensus change to it, and publishes the result for the other nodes.
 */
final class MemberChanges {
  private static final Logger LOG = LoggerFactory.getLogger(MemberChanges.class);
  private static final int MOST_MEMBERS = 7;

  /** A lone member listens for a second before it leads. */
  static final long CALL_EVERY_MS = 400;

  private final Consensus consensus;
  private final LedgerState state;
  private final Peers peers;
  private final ClusterController controller;
  private String lastFailure = "";

  MemberChanges(Consensus consensus, LedgerState state, Peers peers, ClusterController controller) {

    this.consensus = consensus;
    this.state = state;
    this.peers = peers;
    this.controller = controller;
  }

  /** Adding a member that stays anyway leaves a change that is under way as it is. */
  List<String> with(String address) {
    if (wanted().contains(address)) {
      return wanted();
    }
    return Stream.concat(present().stream(), Stream.of(address)).distinct().toList();
  }

  List<String> without(String address) {
    return present().stream().filter(member -> !member.equals(address)).toList();
  }

  /** In a fiber: asks the members whether the order could be carried out, if it concerns them. */
  Optional<String> foresee(Order order) {
    return switch (order) {
      case Order.AddLedgerMember(String address) ->
          isRunning(address) ? Optional.empty() : foresee(with(address));
      case Order.RemoveLedgerMember(String address) ->
          Stream.concat(present().stream(), wanted().stream()).anyMatch(address::equals)
              ? foresee(without(address))
              : Optional.of(address + " is not one of the ledger's members, " + present());
      default -> Optional.empty();
    };
  }

  /** Asking for the present members gives up a change, if that has not been made yet. */
  Optional<String> objectionTo(List<String> list) {
    if (list.isEmpty() || list.size() > MOST_MEMBERS) {
      return Optional.of("the ledger can have from 1 to " + MOST_MEMBERS + " members");
    }
    return wanted().isEmpty() || areSame(list, wanted()) || areSame(list, present())
        ? Optional.empty()
        : obstacle();
  }

  /** No other topology may be on its way. */
  void want(List<String> list) {
    Topology topology = state.topology();
    lastFailure = "";
    controller.append(
        topology.withLedger(new Topology.Ledger(topology.ledger().members(), list, onceAlone())));
  }

  /** Newest first. */
  private List<String> onceAlone() {
    List<String> earlier = state.topology().ledger().onceAlone();
    return present().size() > 1 || state.topology().clusterVersion() < 7
        ? earlier
        : Stream.concat(present().stream(), earlier.stream())
            .distinct()
            .limit(MOST_MEMBERS)
            .toList();
  }

  /**
   * A machine that was the only member may come back from a snapshot, and know of no node that is
   * newer. Any call tells it that it must not serve, so the answers do not matter.
   */
  void callFormerMembers(Network network) {
    Topology topology = state.topology();
    if (topology.ledger().members().isEmpty()) {
      return;
    }
    // Before cluster version 7, only the node's entry remembers it, until that is forgotten.
    Stream<String> nodes = topology.nodes(Role.LEDGER).stream().map(it -> it.member().address());
    Stream.concat(topology.ledger().onceAlone().stream(), nodes)
        .distinct()
        .filter(address -> !present().contains(address))
        .forEach(address -> network.call(address, new RoutingCalls.GetMembers(), CALL_EVERY_MS));
  }

  /** In words, the change that is under way. */
  Optional<String> obstacle() {
    return wanted().isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the ledger's members are changing to "
                + wanted()
                + (lastFailure.isEmpty() ? "" : ", but " + lastFailure));
  }

  /** In a fiber. Each list is in the state before the next change begins, as reads require. */
  void step() {
    controller.awaitPlaced();
    LedgerMembers members = state.members();
    Topology topology = state.topology();
    List<String> wanted = wanted();
    List<String> published = members.addresses();
    if (members.isChanging()) {
      return;
    }
    if (!published.equals(topology.ledger().members()) || areSame(wanted, present())) {
      List<String> left = areSame(wanted, present()) ? List.of() : wanted;
      controller.append(
          topology.withLedger(new Topology.Ledger(published, left, topology.ledger().onceAlone())));
    } else if (!wanted.isEmpty()) {
      changeTo(wanted);
    }
  }

  private void changeTo(List<String> wanted) {
    try {
      if (wanted.contains(peers.self().address())) {
        consensus.changeMembers(wanted);
        LOG.info("the ledger's members are now {}", wanted);
      } else {
        consensus.checkMembers(wanted);
        consensus.handOver();
      }
    } catch (Unavailable e) {
      String failure = String.valueOf(e.getMessage());
      if (!failure.equals(lastFailure)) {
        LOG.warn("the ledger's members cannot change to {} yet: {}", wanted, failure);
      }
      lastFailure = failure;
    }
  }

  /** Such a node may still be opening its log, which is no reason to refuse it. */
  private boolean isRunning(String address) {
    return state.topology().nodes(Role.LEDGER).stream()
        .anyMatch(node -> node.up() && node.member().address().equals(address));
  }

  private Optional<String> foresee(List<String> list) {
    try {
      if (wanted().isEmpty() && !areSame(list, present()) && objectionTo(list).isEmpty()) {
        consensus.checkMembers(list);
      }
      return Optional.empty();
    } catch (Unavailable e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  List<String> present() {
    return state.ledgers(peers.ledgers());
  }

  private List<String> wanted() {
    return state.topology().ledger().wanted();
  }

  private static boolean areSame(List<String> some, List<String> others) {
    return Set.copyOf(some).equals(Set.copyOf(others));
  }
}
