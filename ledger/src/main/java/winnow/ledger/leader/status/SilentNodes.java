package winnow.ledger.leader.status;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import winnow.ledger.placement.NodeReports;
import winnow.ledger.state.LedgerState;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Heartbeat;

/**
 * Stands in for the nodes that cannot say how far they are with one kind of work.
 *
 * <p>Such a node stays where it last was, so its lag grows. That includes one that seems down,
 * which may only be cut off, until the cluster takes it for dead. One that this leader has never
 * heard may be the slowest of the last leader's.
 */
final class SilentNodes {
  private final LedgerState state;
  private final NodeReports roster;
  private final Role role;

  /** By name, the log's clock through which the node is known to have done the work. */
  private Map<String, Long> knownMs = new HashMap<>();

  /** {@code inheritedMs} is how far the slowest node had come, on the log's clock. */
  SilentNodes(LedgerState state, NodeReports roster, Role role, long inheritedMs) {
    this.state = state;
    this.roster = roster;
    this.role = role;
    state.topology().nodes(role).forEach(node -> knownMs.put(node.member().name(), inheritedMs));
  }

  /** The node has come no further than this, and cannot say that it has come so far. */
  void limit(String name, long atMostMs) {
    knownMs.merge(name, atMostMs, Math::min);
  }

  /**
   * The log's clock that the slowest of the other nodes counts as having reached.
   *
   * @param reachedMs by name, for the nodes that have said
   */
  long slowestBeside(Map<String, Long> reachedMs) {
    long slowestMs = state.clockMs();
    Map<String, Long> next = new HashMap<>();
    for (Topology.Node node : state.topology().nodes(role)) {
      String name = node.member().name();
      if (reachedMs.containsKey(name)) {
        next.put(name, reachedMs.get(name));
      } else if (knownMs.containsKey(name)) {
        next.put(name, knownMs.get(name));
        if (roster.isUp(name) || mayRunUnheard(node)) {
          slowestMs = Math.min(slowestMs, knownMs.get(name));
        }
      }
    }
    knownMs = next;
    return slowestMs;
  }

  /** A store that was drained is meant to stop. */
  private boolean mayRunUnheard(Topology.Node node) {
    return roster.absentMs(node.member().name()) < Heartbeat.DEAD_MS
        && (!node.draining() || hasCopies(node));
  }

  private boolean hasCopies(Topology.Node node) {
    Topology topology = state.topology();
    return IntStream.range(0, topology.partitions())
        .anyMatch(partition -> topology.copies(Role.STORE, partition).contains(node));
  }
}
