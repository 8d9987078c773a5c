package winnow.ledger.placement;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import winnow.model.Member;
import winnow.model.Topology;
import winnow.model.message.Heartbeat;

/** Decides whether every node is ready for a higher cluster version. Silence is no consent. */
public final class UpgradeCheck {
  private static final int MOST_NAMED = 10;

  private UpgradeCheck() {}

  /**
   * Why the version cannot be raised yet.
   *
   * @param ledgers the members' addresses. One that has long been silent is no longer among the
   *     nodes
   */
  public static Optional<String> objection(
      int version, Topology topology, List<String> ledgers, NodeReports reports) {
    List<Member> known =
        Stream.concat(
                topology.nodes().stream().map(Topology.Node::member),
                reports.up().stream().map(Heartbeat::member))
            .toList();
    Stream<String> unlisted =
        ledgers.stream()
            .filter(address -> known.stream().noneMatch(node -> node.address().equals(address)))
            .map(address -> "the ledger's member at " + address + " is down");
    Stream<String> listed =
        known.stream()
            .map(Member::name)
            .distinct()
            .sorted()
            .flatMap(name -> objectionOf(name, version, reports).stream());
    List<String> behind = Stream.concat(unlisted, listed).toList();
    if (behind.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        "not every node is ready for cluster version %d: %s%s"
            .formatted(
                version,
                behind.stream().limit(MOST_NAMED).collect(Collectors.joining(", ")),
                behind.size() > MOST_NAMED
                    ? ", and " + (behind.size() - MOST_NAMED) + " more"
                    : ""));
  }

  private static Optional<String> objectionOf(String name, int version, NodeReports reports) {
    Heartbeat last = reports.last(name);
    if (last == null || !reports.isUp(name)) {
      return Optional.of(name + " is down");
    }
    return last.counter(Heartbeat.NEWEST_CLUSTER_VERSION) < version
        ? Optional.of(name + " runs an older program")
        : Optional.empty();
  }
}
