package winnow.ledger.placement;

import static winnow.ledger.placement.ReplicaAssignment.COPIES;

import java.util.BitSet;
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
 * Where the stores' copies fall short of three on three racks, and who could mend that.
 *
 * @param sharingARack the partitions with two copies in one rack
 * @param willTake the stores with room for a third copy or rack, whose turn has not come
 * @param lackRoom the stores that such a copy would fill past {@link #MOST_FILL_PERCENT}
 */
public record Shortfalls(
    BitSet sharingARack, SortedSet<String> willTake, SortedSet<String> lackRoom) {
  public static final int MOST_FILL_PERCENT = Room.MOST_FILL_PERCENT;

  private record Candidate(Node node, String rack, Room room) {}

  public static Shortfalls find(Topology topology, NodeReports roster, long clockMs) {
    List<Candidate> open =
        topology.nodes(Role.STORE).stream()
            .filter(node -> node.up() && !node.draining())
            .map(node -> new Candidate(node, rackOf(node), roomOf(node, roster)))
            .toList();
    Set<String> openRacks = open.stream().map(Candidate::rack).collect(Collectors.toSet());
    long[] copyBytes = Planner.copyBytes(topology, Role.STORE, roster);
    Shortfalls found = new Shortfalls(new BitSet(), new TreeSet<>(), new TreeSet<>());
    for (int partition = 0; partition < topology.partitions(); partition++) {
      List<Node> staying =
          topology.copies(Role.STORE, partition).stream()
              .filter(node -> !node.draining())
              .filter(
                  node ->
                      !topology
                          .repairs()
                          .givesUp(node.member(), roster.absentMs(node.member().name()), clockMs))
              .toList();
      Set<String> racks = staying.stream().map(Shortfalls::rackOf).collect(Collectors.toSet());
      found.sharingARack.set(partition, racks.size() < Math.min(COPIES, staying.size()));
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
