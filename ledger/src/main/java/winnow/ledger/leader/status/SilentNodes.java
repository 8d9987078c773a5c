package winnow.ledger.leader.status;

import java.util.HashMap;
import java.util.Map;
import winnow.ledger.placement.NodeReports;
import winnow.ledger.state.LedgerState;
import winnow.model.Role;
import winnow.model.Topology;

/**
 * Stands in for the nodes that cannot say how far they are with one kind of work, so that its lag
 * does not fall while a slow node restarts.
 *
 * <p>One that is up stays where it last was. One that is down adds no lag, but keeps the lag that
 * it had for as long as a restart may take. One that this leader has never heard may be the slowest
 * of the last leader's.
 */
final class SilentNodes {
  private static final long RESTART_MS = 60_000;

  /** A node's last report ages so much before it counts as down. */
  private static final long NO_LAG_MS = 3_000;

  /**
   * When the log's clock read {@code atMs}, the node had done all that was due by then less this.
   */
  private record Known(long atMs, long lagMs) {}

  private final LedgerState state;
  private final NodeReports roster;
  private final Role role;
  private Map<String, Known> known = new HashMap<>();

  /** {@code inheritedMs} is how far the slowest node had come, on the log's clock. */
  SilentNodes(LedgerState state, NodeReports roster, Role role, long inheritedMs) {
    this.state = state;
    this.roster = roster;
    this.role = role;
    Known inherited = new Known(state.clockMs(), state.clockMs() - inheritedMs);
    state.topology().nodes().forEach(node -> known.put(node.member().name(), inherited));
  }

  /**
   * The log's clock that the slowest of the other nodes counts as having reached.
   *
   * @param reachedMs by name, for the nodes that have said
   */
  long slowestBeside(Map<String, Long> reachedMs) {
    long nowMs = state.clockMs();
    long slowestMs = nowMs;
    Map<String, Known> next = new HashMap<>();
    for (Topology.Node node : state.topology().nodes()) {
      String name = node.member().name();
      if (reachedMs.containsKey(name)) {
        next.put(name, new Known(nowMs, nowMs - reachedMs.get(name)));
      } else if (node.member().role() == role && known.containsKey(name)) {
        next.put(name, known.get(name));
        slowestMs = Math.min(slowestMs, placeMs(name, known.get(name)));
      }
    }
    known = next;
    return slowestMs;
  }

  private long placeMs(String name, Known last) {
    if (roster.isUp(name)) {
      return last.atMs() - last.lagMs();
    }
    boolean keepsItsLag = last.lagMs() > NO_LAG_MS && roster.absentMs(name) < RESTART_MS;
    return state.clockMs() - (keepsItsLag ? last.lagMs() : 0);
  }
}
