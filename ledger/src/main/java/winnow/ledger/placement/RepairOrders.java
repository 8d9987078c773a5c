package winnow.ledger.placement;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.model.Member;
import winnow.model.Repairs;
import winnow.model.Topology;

/** Checks the orders that say when a silent node is given up. An empty objection is consent. */
public final class RepairOrders {
  /** A restart must not be taken for a death. */
  private static final Duration SOONEST = Duration.ofSeconds(10);

  private static final Duration LONGEST = Duration.ofDays(7);

  private RepairOrders() {}

  public static String objectionToRepairAfter(long afterMs) {
    return SOONEST.toMillis() <= afterMs && afterMs <= LONGEST.toMillis()
        ? ""
        : "a repair can begin after 10 seconds at the least, and 7 days at the most";
  }

  public static String objectionToMaintenance(Topology topology, String rack, long forMs) {
    if (forMs < 0 || forMs > LONGEST.toMillis()) {
      return "maintenance can last 7 days at the most";
    }
    return Stream.concat(
                topology.nodes().stream().map(node -> node.member().rack()),
                topology.repairs().maintenance().stream().map(Repairs.Maintenance::rack))
            .anyMatch(rack::equals)
        ? ""
        : "no node is in a rack named '" + rack + "'; status lists the racks";
  }

  public static String objectionToForgetting(Topology topology, List<String> ledgers, String name) {
    int position = positionOf(topology, name);
    List<Member> known =
        Stream.concat(
                topology.nodes().stream().map(Topology.Node::member),
                topology.repairs().gone().stream().map(Repairs.Gone::member))
            .filter(node -> node.name().equals(name))
            .toList();
    if (known.isEmpty()) {
      return "no node is named '" + name + "'; status lists the nodes";
    }
    if (position >= 0 && topology.nodes().get(position).up()) {
      return name + " is running; stop it first";
    }
    if (ledgers.contains(known.getFirst().address()) && !isTakenOver(topology, known.getFirst())) {
      return name
          + " is a member of the ledger; start it again, or run 'winnow ledger remove' first";
    }
    boolean holdsCopies =
        Stream.concat(topology.stores().stream(), topology.collectors().stream())
            .flatMapToInt(IntStream::of)
            .anyMatch(holder -> holder == position);
    if (holdsCopies) {
      return topology.nodes().get(position).draining()
          ? name + " is being drained; wait until its copies have been made elsewhere"
          : name + " still has partitions. 'winnow drain' replaces its copies at once";
    }
    return "";
  }

  /** The node must hold no partitions. If it ever returns, it joins as a new one. */
  public static Topology forget(Topology topology, String name) {
    int position = positionOf(topology, name);
    Repairs repairs = topology.repairs();
    return topology
        .withPlacement(
            topology.nodes().stream().filter(node -> !node.member().name().equals(name)).toList(),
            without(position, topology.stores()),
            without(position, topology.collectors()))
        .withRepairs(
            repairs.withGone(
                repairs.gone().stream()
                    .filter(node -> !node.member().name().equals(name))
                    .toList()));
  }

  private static boolean isTakenOver(Topology topology, Member node) {
    return topology.nodes().stream()
        .anyMatch(other -> other.up() && other.member().address().equals(node.address()));
  }

  private static int positionOf(Topology topology, String name) {
    return topology.nodes().stream().map(node -> node.member().name()).toList().indexOf(name);
  }

  private static List<int[]> without(int position, List<int[]> placement) {
    return placement.stream()
        .map(
            copies ->
                Arrays.stream(copies)
                    .map(it -> position >= 0 && it > position ? it - 1 : it)
                    .toArray())
        .toList();
  }
}
