package winnow.replica.partition;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import winnow.model.Topology;
import winnow.replica.routing.RoutingCalls;
import winnow.replica.routing.RoutingCalls.Standing;

/** The other copies of one partition. */
public final class Siblings {
  private static final long PROBE_TIMEOUT_MS = 1_000;
  private static final long LEAD_CHECK_MS = 3_000;
  private static final long LEAD_RECHECK_MS = 500;
  private static final int CHECKS_TO_LEAD = 2;
  private static final long LEADER_MAY_LAG_MS = 10_000;

  /** A copy that is serving. */
  public record Sibling(String address, Standing standing) {}

  private final Lane<?> lane;
  private final int partition;
  private long nextLeadCheckAt = Long.MIN_VALUE;
  private int checksWithoutLeader;

  /**
   * The holders that are up and come before this node, in the topology of {@link #notedVersion}.
   */
  private List<Topology.Node> before = List.of();

  private boolean placedHere;
  private long notedVersion = -1;

  Siblings(Lane<?> lane, int partition) {
    this.lane = lane;
    this.partition = partition;
  }

  /** The nodes that the topology gives the partition to, in its order. */
  List<Topology.Node> holders() {
    return lane.topology().copies(lane.role(), partition);
  }

  boolean includesSelf() {
    return holders().stream().anyMatch(this::isSelf);
  }

  /** In a fiber: the others that are serving. */
  public List<Sibling> serving() {
    return probe(othersUp(), PROBE_TIMEOUT_MS);
  }

  /** Whether two of these are sound, checked and past a position, or the only holder is. */
  public boolean areEnough(List<Sibling> serving, long position) {
    return countSound(serving, position) >= Math.clamp(holders().size(), 1, 2);
  }

  /** In a fiber: the same of all that are serving, this node's copy included. */
  boolean areEnoughWithOwn(long position) {
    return areEnough(
        probe(holders().stream().filter(Topology.Node::up).toList(), PROBE_TIMEOUT_MS), position);
  }

  static long countSound(List<Sibling> serving, long position) {
    return serving.stream()
        .filter(peer -> !peer.standing().damaged() && peer.standing().position() >= position)
        .filter(peer -> !peer.standing().unchecked())
        .count();
  }

  List<Topology.Node> othersUp() {
    return holders().stream().filter(node -> node.up() && !isSelf(node)).toList();
  }

  /**
   * Whether no copy before this one can run the partition's sweeps. A node may be up while its copy
   * is being repaired or is far behind, so those before are asked, in the background. Copies on
   * slow machines come last, and so do those that stay behind the log.
   */
  boolean leads(long clockMs, BooleanSupplier isOnLongWork) {
    noteTopology();
    if (before.isEmpty() && !lane.isSlow()) {
      checksWithoutLeader = CHECKS_TO_LEAD;
      return placedHere;
    }
    if (lane.loop().millis() >= nextLeadCheckAt) {
      nextLeadCheckAt = Long.MAX_VALUE;
      boolean slow = lane.isSlow(isOnLongWork.getAsBoolean());
      lane.loop().spawn(() -> checkLead(clockMs, slow));
    }
    return checksWithoutLeader >= CHECKS_TO_LEAD && placedHere;
  }

  private void noteTopology() {
    long version = lane.topology().version();
    if (version != notedVersion) {
      notedVersion = version;
      List<Topology.Node> earlier = before;
      before =
          holders().stream().takeWhile(node -> !isSelf(node)).filter(Topology.Node::up).toList();
      placedHere = includesSelf();
      if (earlier.isEmpty() && !before.isEmpty()) {
        checksWithoutLeader = 0;
      }
    }
  }

  private void checkLead(long clockMs, boolean slow) {
    boolean mayLag = lane.isSlow();
    // Two leaders undo each other's long work, so a busy one's silence is borne as long as its lag.
    List<Sibling> others = probe(mayLag ? othersUp() : before, LEADER_MAY_LAG_MS);
    long recentMs = (mayLag ? newestClockMs(others, clockMs) : clockMs) - LEADER_MAY_LAG_MS;
    boolean led =
        clockMs < recentMs
            || others.stream()
                .filter(other -> other.standing().slow() == slow ? isBefore(other) : slow)
                .anyMatch(other -> other.standing().clockMs() >= recentMs);
    checksWithoutLeader = led ? 0 : checksWithoutLeader + 1;
    nextLeadCheckAt = lane.loop().millis() + (led ? LEAD_CHECK_MS : LEAD_RECHECK_MS);
  }

  private static long newestClockMs(List<Sibling> others, long ownMs) {
    return others.stream().mapToLong(other -> other.standing().clockMs()).reduce(ownMs, Math::max);
  }

  private boolean isBefore(Sibling other) {
    return before.stream().anyMatch(node -> node.member().address().equals(other.address()));
  }

  private List<Sibling> probe(List<Topology.Node> nodes, long timeoutMs) {
    List<String> addresses = nodes.stream().map(node -> node.member().address()).toList();
    List<Sibling> serving = new ArrayList<>();
    lane.network()
        .canvass(addresses, new RoutingCalls.Probe(partition), timeoutMs)
        .forEach((address, standing) -> serving.add(new Sibling(address, standing)));
    return serving;
  }

  private boolean isSelf(Topology.Node node) {
    return node.member().name().equals(lane.self().name());
  }
}
