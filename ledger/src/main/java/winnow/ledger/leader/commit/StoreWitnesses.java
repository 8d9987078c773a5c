package winnow.ledger.leader.commit;

import java.util.Optional;
import winnow.ledger.placement.NodeReports;
import winnow.model.Role;
import winnow.model.Topology;

/**
 * Keeps a ledger of one member from committing on an old disk. That disk may be from before the
 * ledger got other members, who may still be running, and no election would show it. But stores
 * that have gone further do not serve its log. So half of their copies must have served in the
 * term.
 */
final class StoreWitnesses {
  private boolean vouched;

  /** A leader that other members have elected needs none. */
  StoreWitnesses(boolean electedByOthers) {
    vouched = electedByOthers;
  }

  void observe(NodeReports roster, Topology topology) {
    int copies = 0;
    int serving = 0;
    for (int partition = 0; !vouched && partition < topology.partitions(); partition++) {
      copies += topology.placement(Role.STORE).get(partition).length;
      serving += roster.servingClocksMs(topology, Role.STORE, partition).size();
    }
    vouched |= serving > 0 && 2 * serving >= copies;
  }

  /** What commits wait for. */
  Optional<String> awaited() {
    return vouched
        ? Optional.empty()
        : Optional.of(
            "half of the stores' copies to serve, which shows that the disk of the ledger's only member is no old copy");
  }
}
