package winnow.ledger.leader.window;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import winnow.ledger.leader.commit.Backpressure;
import winnow.ledger.leader.commit.StoreWitnesses;
import winnow.ledger.placement.NodeReports;
import winnow.ledger.state.LedgerState;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Heartbeat;
import winnow.model.message.ReachCalls;

/**
 * Notices when no re-link could commit. The window is the time to undo a detach, so its clock
 * stands still meanwhile. A node that a new leader has not heard from counts as down.
 */
public final class RelinkWatch {
  /** Longer than two of a gateway's tries, with every call at its timeout. */
  private static final long LONGEST_UNCONFIRMED_MS = 15_000;

  /** To try more often than once a second, all gateways together may make 500 calls in one. */
  private static final long MS_A_PROBE = 2;

  /**
   * Tries are quick for so long after a stall or an election, or a short good spell would confirm
   * nothing.
   */
  private static final long QUICK_TRIES_MS = 3_000;

  /** A partition whose stores apply nothing for so long could not validate a re-link. */
  private static final long LONGEST_STANDSTILL_MS = 3_000;

  private final LedgerState state;
  private final NodeReports roster;
  private final Backpressure backpressure;
  private final StoreWitnesses witnesses;

  /** The newest reading of the log's clock after which a gateway has reached every partition. */
  private long confirmedMs;

  private long quickUntilMs;

  /** Some store of every partition has applied the log through this reading of its clock. */
  private long appliedMs;

  /** The log's clock when that last changed. */
  private long advancedAtMs;

  public RelinkWatch(
      LedgerState state, NodeReports roster, Backpressure backpressure, StoreWitnesses witnesses) {
    this.witnesses = witnesses;
    this.state = state;
    this.roster = roster;
    this.backpressure = backpressure;
    confirmedMs = state.clockMs();
    advancedAtMs = confirmedMs;
    quickUntilMs = confirmedMs + QUICK_TRIES_MS;
  }

  /** For each tick. A store that is cut off from the log may still answer the gateways. */
  void observeStores() {
    long slowestMs = roster.leastAppliedMs(state.topology(), Role.STORE);
    if (slowestMs != appliedMs) {
      appliedMs = slowestMs;
      advancedAtMs = state.clockMs();
    }
  }

  public ReachCalls.Reading hear(ReachCalls.Report report) {
    if (unconfirmedMs() > 2 * ReachCalls.PAUSE_MS) {
      quickUntilMs = state.clockMs() + QUICK_TRIES_MS;
    }
    if (report.reachedAfterMs() <= state.clockMs()) {
      confirmedMs = Math.max(confirmedMs, report.reachedAfterMs());
    }
    return new ReachCalls.Reading(state.clockMs(), pauseMs());
  }

  /**
   * The next try is due when a window ends or a stall has, unless tries would then cost too much.
   */
  private long pauseMs() {
    Topology topology = state.topology();
    long probes = (long) topology.partitions() * topology.nodes(Role.GATEWAY).size();
    long endMs =
        state.clockMs() < quickUntilMs
            ? 0
            : state.clock().untilNextEndMs(unconfirmedMs(), ReachCalls.PAUSE_MS);
    return Math.clamp(
        Math.max(endMs, probes * MS_A_PROBE), Timekeeper.TICK_MS / 2, ReachCalls.PAUSE_MS);
  }

  /** How much of the log's clock has passed since a re-link is last known to have been possible. */
  long doubtMs() {
    return Math.max(unconfirmedMs(), state.clockMs() - advancedAtMs - 2 * Heartbeat.INTERVAL_MS);
  }

  /** Windows that were open at this reading of their clock must stay open. */
  long unseenLinksSinceMs() {
    return backpressure.unseenLinksSinceMs();
  }

  private long unconfirmedMs() {
    return state.clockMs() - confirmedMs;
  }

  /** What would stop a re-link now. */
  public Optional<String> obstacle() {
    Topology topology = state.topology();
    List<Heartbeat> gateways =
        topology.nodes(Role.GATEWAY).stream()
            .map(node -> node.member().name())
            .filter(roster::isUp)
            .map(name -> Objects.requireNonNull(roster.last(name)))
            .toList();
    if (gateways.isEmpty()) {
      return Optional.of("no gateway is up");
    }
    OptionalInt unserved = roster.firstUnserved(topology, Role.STORE);
    if (unserved.isPresent()) {
      return Optional.of("no store serves partition " + unserved.getAsInt());
    }
    List<Heartbeat> withLedger =
        gateways.stream().filter(it -> it.counter(ReachCalls.LEDGER_UNREACHED) == 0).toList();
    if (withLedger.isEmpty()) {
      return Optional.of("no gateway reaches the ledger's leader");
    }
    if (withLedger.stream().allMatch(it -> it.counter(ReachCalls.PARTITIONS_UNREACHED) > 0)
        || unconfirmedMs() > LONGEST_UNCONFIRMED_MS) {
      return Optional.of("no gateway reaches a store of every partition");
    }
    if (state.clockMs() - advancedAtMs > LONGEST_STANDSTILL_MS) {
      return Optional.of("no store of some partition follows the log");
    }
    if (!backpressure.hasRoomForRescues()) {
      return Optional.of("a disk is full, and would refuse an undo or a relink");
    }
    return backpressure.refusesSome()
        ? Optional.of("the stores are too far behind to take commits")
        : witnesses.doubt().map(_ -> "too few stores serve");
  }

  /** Whether a gateway reaches a store of a partition whose stores this leader counts as down. */
  public boolean missesLiveStores() {
    Topology topology = state.topology();
    return roster.up().stream().anyMatch(ReachCalls::isGatewayThatReachesAll)
        && IntStream.range(0, topology.partitions())
            .mapToObj(partition -> topology.copies(Role.STORE, partition))
            .anyMatch(copies -> !copies.isEmpty() && copies.stream().noneMatch(Topology.Node::up));
  }
}
