package winnow.simulator.fault;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import winnow.model.Role;
import winnow.simulator.Dice;
import winnow.simulator.cluster.Fleet;
import winnow.simulator.cluster.Node;
import winnow.simulator.quorum.Quorum;
import winnow.world.MemoryDisk;

/**
 * Faults that destroy data. The system promises to survive one bad disk of each role, so each role
 * with three copies has one unlucky node, which may be struck again and again. Any collector may
 * be, since the index can be rebuilt.
 */
final class DiskLosses {
  /** By then the status no longer shows a stopped node as it was. */
  private static final long NOTICED_MS = 3_000;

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

  /** A member starts with an empty folder and a list that names only itself, and so founds anew. */
  Runnable foundAlone() {
    return strike(
        Role.LEDGER,
        node -> {
          node.wipe();
          node.startAlone(new Quorum(fleet.world(), dice, fleet.trace(), _ -> {}));
          return () -> {
            node.wipe();
            node.start();
          };
        });
  }

  Runnable loseIndex() {
    List<Node> collectors = fleet.nodes(Role.COLLECTOR);
    if (dice.chance(0.5)) {
      collectors.forEach(Node::wipe);
    } else {
      int partition = dice.below(fleet.layout().partitions());
      fleet.trace().note(() -> "it is only partition " + partition);
      collectors.forEach(node -> node.losePartition(partition));
    }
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
            if (role == Role.STORE && disk.files("").contains(path)) {
              damageFile(node, path);
            } else {
              disk.damage(path);
            }
          }
          return node::start;
        });
  }

  /**
   * In a cluster at rest: damages every file of one store, and then empties each of the others.
   * {@code awaitHealth} is all that the operator does in between.
   */
  void replaceStoresInTurn(Runnable awaitHealth) {
    Node damaged = unlucky.get(Role.STORE);
    if (damaged == null || damaged.isRetired()) {
      return;
    }
    damaged.machine().disk().files("").forEach(path -> damageFile(damaged, path));
    damaged.start();
    for (Node node : fleet.nodes(Role.STORE)) {
      if (!node.equals(damaged) && !node.isRetired()) {
        fleet.trace().note(() -> node + " is emptied in its turn");
        node.wipe();
        fleet.world().runFor(NOTICED_MS);
        node.start();
        awaitHealth.run();
      }
    }
  }

  private void damageFile(Node store, String path) {
    MemoryDisk disk = store.machine().disk();
    switch (dice.below(5)) {
      case 0 -> disk.spoilPage(path);
      case 1 -> disk.failReads(1 + dice.below(4));
      case 2 -> disk.shorten(path, dice.random().nextLong(disk.size(path) + 1));
      case 3 -> {
        store.machine().crash();
        disk.lose(path);
      }
      default -> disk.damage(path);
    }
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
