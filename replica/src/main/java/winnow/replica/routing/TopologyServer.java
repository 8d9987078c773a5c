package winnow.replica.routing;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import winnow.model.Position;
import winnow.model.Topology;
import winnow.model.TopologyChange;
import winnow.runtime.Network;

/** Answers the long polls for the topology, on a ledger member or a relay. It has one loop. */
public final class TopologyServer {
  /** A caller that has missed more changes than this gets the whole topology. */
  private static final int TOPOLOGIES_KEPT = 8;

  private final Announcement<Topology> announced = new Announcement<>();
  private final SequencedMap<Position, Topology> recent = new LinkedHashMap<>();

  /** What leads to the newest, from each of the recent topologies that a caller has had. */
  private final Map<Position, TopologyChange> changes = new HashMap<>();

  public void serve(Network network) {
    network.serve(RoutingCalls.AwaitTopology.class, request -> after(request.version()));
    network.serve(RoutingCalls.AwaitChange.class, request -> changeFrom(request.known()));
  }

  public void announce(Topology topology) {
    recent.put(topology.position(), topology);
    if (recent.size() > TOPOLOGIES_KEPT) {
      recent.pollFirstEntry();
    }
    changes.clear();
    announced.set(topology);
  }

  private Topology after(long version) {
    return announced.await(topology -> topology.version() > version);
  }

  /** Two histories may use one version, so only a version with a term names a topology. */
  private TopologyChange changeFrom(Position known) {
    Topology newest = after(known.tid());
    Topology base = known.term() == 0 ? null : recent.get(known);
    return changes.computeIfAbsent(
        base == null ? Position.START : known, _ -> TopologyChange.between(base, newest));
  }
}
