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

  /** Why the version cannot be raised yet. */
  public static Optional<String> objection(int version, Topology topology, NodeReports reports) {
    List<String> behind =
        Stream.concat(
                topology.nodes().stream().map(Topology.Node::member),
                reports.up().stream().map(Heartbeat::member))
            .map(Member::name)
            .distinct()
            .sorted()
            .flatMap(name -> objectionOf(name, version, reports).stream())
            .toList();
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
