package winnow.ledger.leader.commit;

import java.util.Optional;
import winnow.ledger.placement.NodeReports;
import winnow.ledger.state.LedgerState;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.runtime.Unavailable;

/**
 * Keeps a ledger of one member from answering from an old disk. That disk may be from before the
 * ledger got other members, who may still be running, and no election would show it. But stores
 * that have gone further do not serve its log. So half of their copies must have served in the
 * term, and no node may know of {@link LaterMembers}.
 */
public final class StoreWitnesses {
  private final LedgerState state;
  private final NodeReports roster;
  private final LaterMembers later;
  private boolean vouched;

  /** A leader that other members have elected needs none. */
  public StoreWitnesses(
      LedgerState state, NodeReports roster, LaterMembers later, boolean electedByOthers) {
    this.later = later;
    this.state = state;
    this.roster = roster;
    vouched = electedByOthers;
  }

  public void require() {
    Optional<String> doubt = doubt();
    if (doubt.isPresent()) {
      throw new Unavailable(doubt.get());
    }
  }

  /** There is none before any store has been given a partition. */
  public Optional<String> doubt() {
    return later.doubt().or(this::doubtOfStores);
  }

  private Optional<String> doubtOfStores() {
    if (vouched) {
      return Optional.empty();
    }
    Topology topology = state.topology();
    int copies = 0;
    int serving = 0;
    for (int partition = 0; partition < topology.partitions(); partition++) {
      copies += topology.placement(Role.STORE).get(partition).length;
      serving += roster.serving(topology, Role.STORE, partition).size();
    }
    if (2 * serving < copies) {
      return Optional.of(
          "reads and commits wait until half of the stores' copies serve, which shows that the disk of the ledger's only member is no old copy");
    }
    vouched = copies > 0;
    return Optional.empty();
  }
}
