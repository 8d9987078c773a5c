package winnow.ledger.state;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.stream.Collectors;
import winnow.model.Topology;
import winnow.model.log.LedgerRecord;

/** The newest topology, and how long each of its nodes has been down. */
final class PlacedNodes {
  private Topology topology;

  /** The log's clock when each node went down. It is not saved: a restart counts from the save. */
  private Map<String, Long> downSinceMs = Map.of();

  PlacedNodes(Topology saved, long clockMs) {
    topology = saved;
    noteWhoIsDown(clockMs);
  }

  void apply(LedgerRecord.Placement placement, long clockMs) {
    topology = placement.topology();
    noteWhoIsDown(clockMs);
  }

  Topology topology() {
    return topology;
  }

  Map<String, Long> downForMs(long clockMs) {
    return Map.copyOf(Maps.transformValues(downSinceMs, since -> clockMs - since));
  }

  private void noteWhoIsDown(long clockMs) {
    downSinceMs =
        topology.nodes().stream()
            .filter(node -> !node.up())
            .map(node -> node.member().name())
            .collect(
                Collectors.toMap(name -> name, name -> downSinceMs.getOrDefault(name, clockMs)));
  }
}
