package winnow.ledger.placement;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Heartbeat;
import winnow.model.message.ReachCalls;
import winnow.model.message.Request;
import winnow.model.message.Status;

/**
 * Which nodes and racks the cluster could not do without, going by the copies that are caught up
 * now. It needs a majority of the ledger's members, a gateway, and copies of every partition.
 */
public final class Survival {
  /** The nodes that have one job, and those of them that are known to do it. */
  private record Job(Role role, int partition, int placed, List<Member> nodes, List<Member> sound) {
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
    Predicate<Member> stays = node -> roster.staysUp(node.name()) && !inDoubt.contains(node.name());
    List<Member> members =
        membersOf(topology.nodes(Role.LEDGER)).stream()
            .filter(node -> ledgers.contains(node.address()))
            .toList();
    add(
        Role.LEDGER,
        0,
        ledgers.size(),
        members,
        stays.and(node -> roster.caughtUp(node.name(), Request.NODE, clockMs)));
    for (Role role : List.of(Role.STORE, Role.COLLECTOR)) {
      for (int number = 0; number < topology.partitions(); number++) {
        int partition = number;
        List<Member> copies = membersOf(topology.copies(role, partition));
        add(
            role,
            partition,
            copies.size(),
            copies,
            stays.and(node -> roster.caughtUp(node.name(), partition, clockMs)));
      }
    }
    Set<Member> ready =
        roster.up().stream()
            .filter(ReachCalls::isGatewayThatReachesAll)
            .map(Heartbeat::member)
            .collect(Collectors.toSet());
    List<Member> gateways = membersOf(topology.nodes(Role.GATEWAY));
    add(Role.GATEWAY, 0, gateways.size(), gateways, stays.and(ready::contains));
  }

  private void add(
      Role role, int partition, int placed, List<Member> nodes, Predicate<Member> isSound) {
    jobs.add(new Job(role, partition, placed, nodes, nodes.stream().filter(isSound).toList()));
  }

  /** For a standby, whose collectors have nothing to do. */
  public void leaveOutTheIndex() {
    jobs.removeIf(job -> job.role() == Role.COLLECTOR);
  }

  /**
   * Those whose loss would leave a partition fewer than so many copies, or stop another job. Nodes
   * come before racks. A job that has no sound node left gives an entry with no name. One that has
   * too few needs the others too, since they may be doing it unseen.
   */
  public List<Status.Needed> neededFor(int copies) {
    Map<String, Status.Needed> nodes = new LinkedHashMap<>();
    Map<String, Status.Needed> racks = new LinkedHashMap<>();
    for (Job job : jobs) {
      if (job.sound().isEmpty()) {
        nodes.computeIfAbsent("", name -> new Status.Needed(name, false, job.describe(0)));
        continue;
      }
      for (Member node : job.nodes()) {
        long others = job.sound().stream().filter(it -> !it.equals(node)).count();
        long outside = job.sound().stream().filter(it -> !it.rack().equals(node.rack())).count();
        if (others < job.needs(copies)) {
          nodes.computeIfAbsent(
              node.name(), name -> new Status.Needed(name, false, job.describe(others)));
        }
        if (outside < job.needs(copies) && !node.rack().isEmpty()) {
          racks.computeIfAbsent(
              node.rack(), name -> new Status.Needed(name, true, job.describe(outside)));
        }
      }
    }
    return Stream.concat(nodes.values().stream(), racks.values().stream()).toList();
  }

  private static List<Member> membersOf(List<Topology.Node> nodes) {
    return nodes.stream().map(Topology.Node::member).toList();
  }
}
