package winnow.ledger.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.ledger.placement.PlacedNodes.racks;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import winnow.ledger.placement.PlacedNodes.Machine;
import winnow.model.Role;

/** Placement ends, evenly and on three racks, whatever came before. */
class PlacementEndsTest {
  @Test
  void aDrainedNewcomerWithTheLastCopyStaysUntilThreeOthersHaveIt() {
    var nodes = new PlacedNodes(1, Role.STORE, 1, "a", "b", "c");
    nodes.add("d", "e", "f", "g");
    nodes.stop("a", "b");
    nodes.drain("a");
    nodes.settle();
    String newcomer = nodes.holders(0).getLast();
    nodes.machines.get("c").whole.clear();
    nodes.stop("c");

    nodes.drain(newcomer);
    nodes.settle();
    assertThat(nodes.holders(0)).contains(newcomer);

    nodes.waitUntilTheStoppedAreDead();
    assertEndsWell(nodes);
  }

  @Test
  void anIndexWhoseCollectorsAreAllLostIsBuiltOnNewOnes() {
    var nodes = new PlacedNodes(1, Role.COLLECTOR, 16, "a1", "b1", "c1");
    nodes.stop("a1", "b1", "c1");
    nodes.add("a2", "b2", "c2");
    nodes.waitUntilTheStoppedAreDead();
    assertEndsWell(nodes);
  }

  @Test
  void twoDrainsEndThoughOneOfTheNodesNeverCatchesUp() {
    var nodes = new PlacedNodes(1, Role.STORE, 16, "a", "b", "c");
    nodes.machines.get("b").whole.clear();
    nodes.machines.get("b").canCopy = false;
    nodes.add("d", "e");
    nodes.drain("a");
    nodes.drain("b");
    assertEndsWell(nodes);
  }

  @Test
  void partitionsThatNobodyServesHoldUpNoOthers() {
    var nodes = new PlacedNodes(1, Role.STORE, 64, "a1", "a2", "b1", "b2", "c1", "c2");
    List<String> lost = nodes.holders(0);
    nodes.stop(lost.toArray(String[]::new));
    nodes.machines.values().stream()
        .filter(machine -> machine.up)
        .findFirst()
        .ifPresent(machine -> nodes.drain(machine.member.name()));
    nodes.add("d1");
    nodes.waitUntilTheStoppedAreDead();
    nodes.settle();

    assertThat(nodes.partitions().mapToObj(nodes::holders))
        .allMatch(it -> lost.containsAll(it) || (it.size() == 3 && Collections.disjoint(it, lost)));
  }

  @Test
  void aDeadStoreIsReplacedThoughAGatewayHasTakenItsName() {
    var nodes = new PlacedNodes(1, Role.STORE, 16, "a", "b", "c", "d");
    nodes.stop("d");
    Machine gateway = new Machine("d", Role.GATEWAY);
    gateway.canCopy = false;
    nodes.machines.put("d", gateway);
    nodes.run(10);
    nodes.waitUntilTheStoppedAreDead();
    nodes.settle();

    assertThat(nodes.load("d")).isZero();
    assertThat(nodes.listed()).contains(gateway.member);
  }

  @Test
  void aStoreAddedToOneOfThreeRacksTakesHalfOfThatRacksCopies() {
    var nodes = new PlacedNodes(1, Role.STORE, 64, "a1", "b1", "c1");
    nodes.add("a2");
    assertEndsWell(nodes);
    assertThat(nodes.load("a2")).isEqualTo(32);
  }

  @Test
  void growingEveryRackNeverTakesAPartitionOffOne() {
    var nodes = new PlacedNodes(1, Role.STORE, 64, "a1", "b1", "c1");
    nodes.add("a2", "b2", "c2");
    assertEndsWell(nodes);
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("placement.seeds", 300));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void afterAnyFaultsAndDrains(int seed) {
    Role role = seed % 2 == 0 ? Role.STORE : Role.COLLECTOR;
    var nodes = new PlacedNodes(seed, role, 1 << (seed / 2 % 7), "a", "b", "c");
    RandomGenerator random = nodes.world.random();
    int racks = random.nextInt(1, 6);
    for (int step = 0; step < 30; step++) {
      List<Machine> all = List.copyOf(nodes.machines.values());
      Machine machine = all.get(random.nextInt(all.size()));
      String name = machine.member.name();
      switch (random.nextInt(8)) {
        case 0, 1 -> nodes.add((char) ('a' + random.nextInt(racks)) + "-" + step);
        case 2 -> nodes.stop(name);
        case 3 -> machine.up |= !nodes.isDrained(name);
        case 4 -> {
          if (nodes.listed().contains(machine.member)) {
            nodes.drain(name);
          }
        }
        case 5 -> machine.canCopy = !machine.canCopy;
        case 6 -> nodes.waitUntilTheStoppedAreDead();
        default -> loseCopies(nodes, machine);
      }
      nodes.run(random.nextInt(1, 12));
    }

    // The operator's part: three sound nodes, and a store's last copy is started again.
    nodes.add("a-last", "b-last", "b-spare");
    nodes.machines.values().forEach(machine -> machine.canCopy = true);
    if (role == Role.STORE) {
      nodes.machines.values().stream()
          .filter(machine -> hasACopyThatNobodyServes(nodes, machine))
          .forEach(machine -> machine.up = true);
    }
    nodes.waitUntilTheStoppedAreDead();
    assertEndsWell(nodes);
  }

  /** A store loses only what another holder has too. An index can be built again. */
  private static void loseCopies(PlacedNodes nodes, Machine machine) {
    if (machine.up) {
      machine.whole.removeIf(
          partition ->
              machine.member.role() == Role.COLLECTOR
                  || wholeCopies(nodes, partition).stream().anyMatch(it -> !it.equals(machine)));
    }
  }

  private static boolean hasACopyThatNobodyServes(PlacedNodes nodes, Machine machine) {
    return machine.whole.stream()
        .map(partition -> wholeCopies(nodes, partition))
        .anyMatch(copies -> copies.contains(machine) && copies.stream().noneMatch(it -> it.up));
  }

  private static List<Machine> wholeCopies(PlacedNodes nodes, int partition) {
    return nodes.holders(partition).stream()
        .map(nodes.machines::get)
        .filter(machine -> machine.whole.contains(partition))
        .toList();
  }

  private static void assertEndsWell(PlacedNodes nodes) {
    nodes.settle();
    List<String> open =
        nodes.machines.keySet().stream()
            .filter(name -> nodes.machines.get(name).up && !nodes.isDrained(name))
            .toList();
    for (int partition : nodes.partitions().toArray()) {
      List<String> holders = nodes.holders(partition);
      assertThat(holders).hasSize(3).isSubsetOf(open);
      assertThat(wholeCopies(nodes, partition)).hasSize(3);
      assertThat(racks(holders)).isEqualTo(Math.min(3, racks(open)));
      for (String holder : holders) {
        long load = nodes.load(holder);
        for (String other : open) {
          List<String> moved = new ArrayList<>(holders);
          Collections.replaceAll(moved, holder, other);
          if (!holders.contains(other) && racks(moved) == racks(holders)) {
            assertThat(nodes.load(other))
                .as("the load of %s, which could relieve %s", other, holder)
                .isGreaterThanOrEqualTo(load - 1);
          }
        }
      }
    }
  }
}
