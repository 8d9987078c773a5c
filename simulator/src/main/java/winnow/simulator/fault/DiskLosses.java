package winnow.simulator.fault;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import winnow.model.Role;
import winnow.simulator.Dice;
import winnow.simulator.cluster.Fleet;
import winnow.simulator.cluster.Node;
import winnow.world.MemoryDisk;

/**
 * Faults that destroy data. The system promises to survive one bad disk of each role, so each role
 * with three copies has one unlucky node, which may be struck again and again. Any collector may
 * be, since the index can be rebuilt.
 */
final class DiskLosses {
  private final Fleet fleet;
  private final Dice dice;
  private final Map<Role, Node> unlucky = new EnumMap<>(Role.class);

  DiskLosses(Fleet fleet) {
    this.fleet = fleet;
    dice = fleet.dice();
    for (Role role : List.of(Role.LEDGER, Role.STORE, Role.COLLECTOR)) {
      if (fleet.nodes(role).size() >= 3) {
        unlucky.put(role, dice.among(fleet.nodes(role)));
      }
    }
  }

  Runnable wipe(Role role) {
    return strike(
        role,
        node -> {
          node.wipe();
          return node::start;
        });
  }

  Runnable loseIndex() {
    List<Node> collectors = fleet.nodes(Role.COLLECTOR);
    collectors.forEach(Node::wipe);
    return outOfReach(() -> collectors.forEach(Node::start));
  }

  /** The disk goes back to the fault's start when the fault ends. */
  Runnable rollBack(Role role) {
    return strike(
        role,
        node -> {
          Runnable restore = node.backUp();
          return () -> {
            restore.run();
            node.start();
          };
        });
  }

  Runnable damage(Role role) {
    return strike(
        role,
        node -> {
          MemoryDisk disk = node.machine().disk();
          List<String> paths = dice.chance(0.5) ? disk.files("") : disk.tables("");
          if (!paths.isEmpty()) {
            String path = dice.among(paths);
            fleet.trace().note(() -> path + " is damaged");
            disk.damage(path);
          }
          return node::start;
        });
  }

  /** The node never returns, and a new one joins, so that there is room for its copies. */
  void retire(Role role) {
    Node node = unlucky.get(role);
    if (node != null && !node.isRetired()) {
      fleet.trace().note(() -> node + " dies for good");
      node.retire();
      fleet.add(role);
    }
  }

  private Runnable strike(Role role, Function<Node, Runnable> fault) {
    Node node = role == Role.COLLECTOR ? dice.among(fleet.nodes(role)) : unlucky.get(role);
    if (node == null) {
      return () -> {};
    }
    fleet.trace().note(() -> "it strikes " + node);
    return outOfReach(fault.apply(node));
  }

  /** Feeds keep all of so short a log in memory. Only once they restart is it really cut. */
  private Runnable outOfReach(Runnable remedy) {
    return () -> {
      if (dice.chance(0.5)) {
        fleet.trace().note(() -> "every ledger member and relay restarts");
        for (Node node : fleet.nodes()) {
          if (node.role() == Role.LEDGER || node.role() == Role.RELAY) {
            node.machine().kill();
            node.start();
          }
        }
      }
      remedy.run();
    };
  }
}
