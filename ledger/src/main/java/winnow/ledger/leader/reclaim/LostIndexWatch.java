package winnow.ledger.leader.reclaim;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import winnow.ledger.leader.Sequencer;
import winnow.ledger.placement.NodeReports;
import winnow.ledger.state.LedgerState;
import winnow.ledger.state.Rebuild;
import winnow.model.IdSet;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Heartbeat;
import winnow.model.message.Heartbeat.Progress;

/**
 * Notices an index partition that has no copy left. A build has no copies to lose until its owner
 * says that they are written, so until then it is left to that owner.
 */
public final class LostIndexWatch {
  /** How many checks in a row, a second apart, must find an index partition lost. */
  private static final int CHECKS_UNTIL_LOST = 15;

  /** Giving up a build wastes it, and in a large fleet its copies are slow to report. */
  private static final int CHECKS_DURING_A_BUILD = 50;

  private final Sequencer sequencer;
  private final LedgerState state;
  private final NodeReports roster;
  private int checksWithLostIndex;
  private Rebuild watched;

  public LostIndexWatch(Sequencer sequencer, LedgerState state, NodeReports roster) {
    this.sequencer = sequencer;
    this.state = state;
    this.roster = roster;
    watched = state.rebuild();
  }

  /** In a fiber. Asks for a rebuild if some index partition can neither replay nor copy a peer. */
  public void check() {
    int[] lost =
        IntStream.range(0, state.topology().partitions()).filter(this::isIndexLost).toArray();
    Rebuild rebuild = state.rebuild();
    boolean unwritten = rebuild.wanted() && rebuild.owner().writtenBy() == 0;
    checksWithLostIndex =
        lost.length > 0 && rebuild.equals(watched) && !unwritten ? checksWithLostIndex + 1 : 0;
    watched = rebuild;
    int patience = rebuild.wanted() ? CHECKS_DURING_A_BUILD : CHECKS_UNTIL_LOST;
    if (checksWithLostIndex >= patience && !state.lastImport().open()) {
      checksWithLostIndex = 0;
      String reason = "no copy of index partition " + lost[0] + " is left";
      IdSet partitions = IdSet.of(Arrays.stream(lost).asLongStream().toArray());
      sequencer.append(wish(state.topology(), reason, partitions)).await();
    }
  }

  /**
   * Asks for these partitions alone, unless they are over a quarter of all. A partial build gets
   * its supports through the log, which is slower.
   */
  public static LedgerRecord.WantRebuild wish(Topology topology, String reason, IdSet partitions) {
    int most = Math.min(Math.ceilDiv(topology.partitions(), 4), topology.partitions() - 1);
    return partitions.size() <= most
        ? new LedgerRecord.WantRebuild(reason, partitions)
        : new LedgerRecord.WantRebuild(reason);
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
                        ? saysItHasNone(name, partition)
                        : roster.absentMs(name) >= Heartbeat.DEAD_MS);
  }

  /** A copy reports nothing until it is open and has heard from the log, which can take hours. */
  private boolean saysItHasNone(String name, int partition) {
    Progress progress = roster.progress(name, partition);
    return progress != null && !progress.serving() && !isBeingBuilt(progress);
  }

  /** Such a copy pins the log at the marker, which it has not reached. */
  private boolean isBeingBuilt(Progress progress) {
    long marker = state.rebuild().attempt();
    return progress.durable() == marker && progress.position() < marker;
  }
}
