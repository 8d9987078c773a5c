package winnow.ledger.placement;

import static winnow.ledger.placement.ReplicaAssignment.COPIES;

import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.Topology.Node;
import winnow.model.message.Heartbeat;

/**
 * The stores that could give some partition a third copy or a third rack, and have not been asked
 * to.
 *
 * @param willTake those with room for such a copy, whose turn has not come
 * @param lackRoom those that such a copy would fill past {@link #MOST_FILL_PERCENT}
 */
public record Shortfalls(SortedSet<String> willTake, SortedSet<String> lackRoom) {
  public static final int MOST_FILL_PERCENT = Room.MOST_FILL_PERCENT;

  private record Candidate(Node node, String rack, Room room) {}

  public static Shortfalls find(Topology topology, NodeReports roster) {
    List<Candidate> open =
        topology.nodes(Role.STORE).stream()
            .filter(node -> node.up() && !node.draining())
            .map(node -> new Candidate(node, rackOf(node), roomOf(node, roster)))
            .toList();
    Set<String> openRacks = open.stream().map(Candidate::rack).collect(Collectors.toSet());
    long[] copyBytes = Planner.copyBytes(topology, Role.STORE, roster);
    Shortfalls found = new Shortfalls(new TreeSet<>(), new TreeSet<>());
    for (int partition = 0; partition < topology.partitions(); partition++) {
      List<Node> staying =
          topology.copies(Role.STORE, partition).stream()
              .filter(node -> !node.draining())
              .filter(node -> roster.absentMs(node.member().name()) < Heartbeat.DEAD_MS)
              .toList();
      Set<String> racks = staying.stream().map(Shortfalls::rackOf).collect(Collectors.toSet());
      boolean lacksCopy = staying.size() < COPIES;
      if (staying.isEmpty()
          || racks.size() >= COPIES
          || (!lacksCopy && racks.containsAll(openRacks))) {
        continue;
      }
      for (Candidate store : open) {
        if (lacksCopy ? !staying.contains(store.node()) : !racks.contains(store.rack())) {
          (store.room().welcomes(copyBytes[partition]) ? found.willTake : found.lackRoom)
              .add(store.node().member().name());
        }
      }
    }
    return found;
  }

  private static Room roomOf(Node node, NodeReports roster) {
    Heartbeat heard = roster.last(node.member().name());
    return heard == null ? Room.UNKNOWN : Room.of(heard, 0);
  }

  private static String rackOf(Node node) {
    return ReplicaAssignment.rackOf(node.member());
  }
}
