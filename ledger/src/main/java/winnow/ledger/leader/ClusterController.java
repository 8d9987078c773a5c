package winnow.ledger.leader;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import winnow.ledger.Founding;
import winnow.ledger.leader.status.Lags;
import winnow.ledger.placement.LogPatience;
import winnow.ledger.placement.NodeReports;
import winnow.ledger.placement.Planner;
import winnow.ledger.placement.Truncation;
import winnow.ledger.placement.UpgradeCheck;
import winnow.ledger.state.LedgerState;
import winnow.ledger.state.Rebuild;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Heartbeat;
import winnow.model.message.Heartbeat.Progress;
import winnow.runtime.Promise;

/** Turns what the nodes report into records: the topology, the log's cut, the index's progress. */
final class ClusterController {

  private final Sequencer sequencer;
  private final LedgerState state;
  private final NodeReports roster;
  private final Lags lags;
  private final Planner planner;
  private final LogPatience patience;
  private Promise<Boolean> placing = Promise.of(true);

  ClusterController(
      Sequencer sequencer,
      LedgerState state,
      NodeReports roster,
      Lags lags,
      Founding founding,
      LogPatience patience) {
    this.patience = patience;
    this.lags = lags;
    this.sequencer = sequencer;
    this.state = state;
    this.roster = roster;
    roster.inherit(state.downForMs());
    planner = new Planner(roster, founding);
  }

  /** In a fiber. */
  void place() {
    awaitPlaced();
    propose(Set.of());
    awaitPlaced();
  }

  /** Whether a new topology is on its way, so that none can be derived from the state's. */
  boolean isPlacing() {
    return !placing.succeeded();
  }

  /** Appends the topology in which the node drains. No other may be on its way. */
  void drain(String node) {
    propose(Set.of(node));
  }

  /** Why the cluster cannot be given this version yet. */
  Optional<String> objectionToVersion(int version, List<String> ledgers) {
    Optional<String> objection = UpgradeCheck.objection(version, state.topology(), ledgers, roster);
    if (objection.isEmpty() && state.backups().anyLacks(version)) {
      return Optional.of(
          "a backup last ran an older program. Restart it on the new one or, if it has stopped for"
              + " good, run 'winnow forget-backups'");
    }
    return objection;
  }

  /** In a fiber. */
  void cut() {
    awaitPlaced();
    boolean shortOfSpace =
        roster.up().stream()
            .anyMatch(
                node ->
                    node.member().role() == Role.LEDGER && node.space() != Heartbeat.Space.AMPLE);
    LedgerRecord.Cut cut =
        new Truncation(
                state.topology(),
                roster,
                position -> state.history().ageMs(position, state.clockMs()),
                shortOfSpace,
                patience)
            .next(state.cut(), state.lastImport().isStandby());
    if (!cut.equals(state.cut())) {
      sequencer.append(cut);
    }
    recordAnalysis();
  }

  /** In a fiber. It also confirms that this member leads. */
  void recordAnalysis() {
    Topology topology = state.topology();
    LedgerRecord.Analysed analysed =
        new LedgerRecord.Analysed(
            roster.slowest(topology, Role.COLLECTOR, Progress::position),
            roster.slowest(topology, Role.COLLECTOR, Progress::clockMs),
            roster.slowest(topology, Role.COLLECTOR, this::settledMs),
            lags.purgedMs(),
            lags.erasedMs(),
            topology.clusterVersion() >= 7 ? lags.undatedMs() : 0);
    if (!analysed.equals(state.analysed())) {
      sequencer.append(analysed);
    }
    sequencer.confirm();
  }

  /** In a fiber. */
  void awaitPlaced() {
    while (isPlacing()) {
      placing.await();
    }
  }

  /**
   * Until a build has queued the old garbage, that may have waited as long as the oldest work did.
   */
  private long settledMs(Progress copy) {
    Rebuild build = state.rebuild();
    return Longs.min(
        copy.settledMs(),
        state.handovers().oldestMsAfter(copy.position()),
        build.wanted() && build.base() <= state.clock().time().floor()
            ? state.analysed().settledMs()
            : Long.MAX_VALUE);
  }

  private void propose(Set<String> drain) {
    Topology next = planner.next(state.topology(), state.clockMs(), drain);
    Topology last = state.topology();
    if (state.bodiesHoldIdsAt() != 0 && !last.bodiesHoldIds()) {
      next = Objects.requireNonNullElse(next, last).withBodiesHoldingIds();
    }
    if (next != null) {
      append(next);
    }
  }

  /** No other topology may be on its way. */
  void append(Topology next) {
    placing = sequencer.append(tid -> new LedgerRecord.Placement(next.withVersion(tid))).durable();
  }
}
