package winnow.ledger.placement;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Request;
import winnow.model.message.Status;

/**
 * Which nodes and racks the cluster could not do without, going by the copies that are caught up
 * now. It needs a majority of the ledger's members, a gateway, and copies of every partition.
 */
public final class Survival {
  /** The sound nodes that do one job. */
  private record Job(Role role, int partition, int placed, List<Member> nodes) {
    int needs(int copies) {
      return switch (role) {
        case LEDGER -> placed / 2 + 1;
        case GATEWAY, RELAY -> 1;
        case STORE, COLLECTOR -> Math.clamp(placed - 1, 1, copies);
      };
    }

    String describe(long left) {
      return switch (role) {
        case LEDGER -> "%d of the ledger's %d members".formatted(left, placed);
        case GATEWAY, RELAY -> "no gateway";
        case STORE, COLLECTOR ->
            "partition #%d with %s %s".formatted(partition, left == 0 ? "no" : "one", role.word());
      };
    }
  }

  private final List<Job> jobs = new ArrayList<>();

  /** Nodes that are {@code inDoubt} count as down. */
  public Survival(
      Topology topology,
      List<String> ledgers,
      NodeReports roster,
      Set<String> inDoubt,
      long clockMs) {
    List<Member> members =
        sound(topology.nodes(Role.LEDGER), inDoubt)
            .filter(node -> ledgers.contains(node.address()))
            .filter(node -> roster.caughtUp(node.name(), Request.NODE, clockMs))
            .toList();
    jobs.add(new Job(Role.LEDGER, 0, ledgers.size(), members));
    for (Role role : List.of(Role.STORE, Role.COLLECTOR)) {
      for (int number = 0; number < topology.partitions(); number++) {
        int partition = number;
        List<Topology.Node> placed = topology.copies(role, partition);
        List<Member> copies =
            sound(placed, inDoubt)
                .filter(node -> roster.caughtUp(node.name(), partition, clockMs))
                .toList();
        jobs.add(new Job(role, partition, placed.size(), copies));
      }
    }
    List<Member> gateways =
        sound(topology.nodes(Role.GATEWAY), inDoubt)
            .filter(node -> roster.isUp(node.name()))
            .toList();
    jobs.add(new Job(Role.GATEWAY, 0, gateways.size(), gateways));
  }

  /** For a standby, whose collectors have nothing to do. */
  public void leaveOutTheIndex() {
    jobs.removeIf(job -> job.role() == Role.COLLECTOR);
  }

  /**
   * Those whose loss would leave a partition fewer than so many copies, or stop another job. Nodes
   * come before racks. A job that has no sound node left gives an entry with no name.
   */
  public List<Status.Needed> neededFor(int copies) {
    Map<String, Status.Needed> nodes = new LinkedHashMap<>();
    Map<String, Status.Needed> racks = new LinkedHashMap<>();
    for (Job job : jobs) {
      int sound = job.nodes().size();
      if (sound == 0) {
        nodes.computeIfAbsent("", name -> new Status.Needed(name, false, job.describe(0)));
      }
      for (Member node : job.nodes()) {
        long outside = job.nodes().stream().filter(it -> !it.rack().equals(node.rack())).count();
        if (sound - 1 < job.needs(copies)) {
          nodes.computeIfAbsent(
              node.name(), name -> new Status.Needed(name, false, job.describe(sound - 1L)));
        }
        if (outside < job.needs(copies) && !node.rack().isEmpty()) {
          racks.computeIfAbsent(
              node.rack(), name -> new Status.Needed(name, true, job.describe(outside)));
        }
      }
    }
    return Stream.concat(nodes.values().stream(), racks.values().stream()).toList();
  }

  private static Stream<Member> sound(List<Topology.Node> nodes, Set<String> inDoubt) {
    return nodes.stream().map(Topology.Node::member).filter(node -> !inDoubt.contains(node.name()));
  }
}
