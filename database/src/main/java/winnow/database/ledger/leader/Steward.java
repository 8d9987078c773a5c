package winnow.database.ledger.leader;

import java.util.Set;
import winnow.database.ledger.Founding;
import winnow.database.ledger.state.LedgerState;
import winnow.database.placement.Planner;
import winnow.database.placement.Roster;
import winnow.database.placement.Truncation;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Heartbeat.Progress;
import winnow.runtime.Promise;

/** Turns what the nodes report into records: the topology, the log's cut, the index's progress. */
final class Steward {

  private final Sequencer sequencer;
  private final LedgerState state;
  private final Roster roster;
  private final Planner planner;
  private Promise<Boolean> placing = Promise.of(true);

  Steward(Sequencer sequencer, LedgerState state, Roster roster, Founding founding) {
    this.sequencer = sequencer;
    this.state = state;
    this.roster = roster;
    roster.inherit(state.downForMs());
    planner = new Planner(roster, founding);
  }

  /** In a fiber. */
  void place() {
    awaitPlaced();
    place(Set.of());
  }

  /** In a fiber. Returns why the node cannot be drained, or nothing. */
  String drain(String node) {
    awaitPlaced();
    String objection = Planner.objectionToDraining(state.topology(), node);
    if (objection.isEmpty()) {
      place(Set.of(node));
    }
    return objection;
  }

  /** In a fiber. */
  void cut() {
    awaitPlaced();
    boolean shortOfSpace =
        roster.up().stream().anyMatch(node -> node.full() && node.member().role() == Role.LEDGER);
    LedgerRecord.Cut cut = Truncation.next(state.cut(), state.topology(), roster, shortOfSpace);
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
            roster.slowest(topology, Role.COLLECTOR, Progress::settledMs));
    if (!analysed.equals(state.analysed())) {
      sequencer.append(analysed);
    }
    sequencer.confirm();
  }

  private void awaitPlaced() {
    while (!placing.succeeded()) {
      placing.await();
    }
  }

  private void place(Set<String> drain) {
    Topology next = planner.next(state.topology(), state.clockMs(), drain);
    if (next != null) {
      placing =
          sequencer.append(tid -> new LedgerRecord.Placement(next.withVersion(tid))).durable();
      placing.await();
    }
  }
}
