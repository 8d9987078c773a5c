package winnow.database.ledger.leader;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import winnow.database.ledger.Founding;
import winnow.database.ledger.state.LedgerState;
import winnow.database.placement.Planner;
import winnow.database.placement.Roster;
import winnow.database.placement.Truncation;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Heartbeat;
import winnow.model.message.Heartbeat.Progress;
import winnow.runtime.Promise;

/** Turns what the nodes report into records: the topology, the log's cut, the index's progress. */
final class Steward {
  /** How many checks in a row, a second apart, must find an index partition lost. */
  private static final int CHECKS_UNTIL_LOST = 15;

  private final Sequencer sequencer;
  private final LedgerState state;
  private final Roster roster;
  private final Planner planner;
  private Promise<Boolean> placing = Promise.of(true);
  private int checksWithLostIndex;
  private LedgerState.Rebuild watched;

  Steward(Sequencer sequencer, LedgerState state, Roster roster, Founding founding) {
    this.sequencer = sequencer;
    this.state = state;
    this.roster = roster;
    planner = new Planner(roster, founding);
    watched = state.rebuild();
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

  /** In a fiber. Asks for a rebuild if some index partition can neither replay nor copy a peer. */
  void watchForLostIndex() {
    OptionalInt lost =
        IntStream.range(0, state.topology().partitions()).filter(this::isIndexLost).findFirst();
    LedgerState.Rebuild rebuild = state.rebuild();
    // Each attempt gets the full count, since its copies need time to report that they have begun.
    checksWithLostIndex = lost.isPresent() && rebuild.equals(watched) ? checksWithLostIndex + 1 : 0;
    watched = rebuild;
    boolean awaitsAttempt = rebuild.wanted() && rebuild.marker() == 0;
    if (checksWithLostIndex >= CHECKS_UNTIL_LOST && !awaitsAttempt && !state.lastImport().open()) {
      checksWithLostIndex = 0;
      sequencer
          .append(
              new LedgerRecord.WantRebuild(
                  "no copy of index partition " + lost.getAsInt() + " is left"))
          .await();
    }
  }

  private boolean isIndexLost(int partition) {
    List<String> holders =
        state.topology().copies(Role.COLLECTOR, partition).stream()
            .map(node -> node.member().name())
            .toList();
    return holders.stream().anyMatch(roster::isUp)
        && holders.stream()
            .allMatch(
                name ->
                    roster.isUp(name)
                        ? !roster.serves(name, partition) && !isBeingBuilt(name, partition)
                        : roster.silentMs(name) >= Planner.DEAD_MS);
  }

  /** Such a copy pins the log at the marker, which it has not reached. */
  private boolean isBeingBuilt(String name, int partition) {
    Progress progress = roster.progress(name, partition);
    long marker = state.rebuild().marker();
    return progress != null && progress.durable() == marker && progress.position() < marker;
  }

  /** A node that holds commits and is down to its reserve of disk, or nothing. */
  String fullNode() {
    return roster.up().stream()
        .filter(Heartbeat::full)
        .map(Heartbeat::member)
        .filter(member -> member.role() == Role.STORE || member.role() == Role.LEDGER)
        .map(Member::name)
        .findFirst()
        .orElse("");
  }

  /**
   * How far behind the worst partition's second-best store is. With a copy down, the best counts
   * instead, so that a store that is catching up after a restart does not stop commits.
   */
  long storeLagMs() {
    long lag = 0;
    for (int partition = 0; partition < state.topology().partitions(); partition++) {
      LongArrayList clocks = new LongArrayList();
      for (Topology.Node node : state.topology().copies(Role.STORE, partition)) {
        String name = node.member().name();
        Progress progress = roster.progress(name, partition);
        if (progress != null && roster.serves(name, partition)) {
          clocks.add(progress.clockMs() + roster.silentMs(name));
        }
      }
      clocks.sort(null);
      if (!clocks.isEmpty()) {
        lag = Math.max(lag, state.clockMs() - clocks.getLong(clocks.size() / 2));
      }
    }
    return lag;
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
