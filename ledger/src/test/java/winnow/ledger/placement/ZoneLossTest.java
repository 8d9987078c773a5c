package winnow.ledger.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.model.Role;

/** Six stores in three zones hold 24 copies each. Their disks are far larger than the reserve. */
class ZoneLossTest {
  private static final long COPY_BYTES = 1_000_000;
  private static final List<String> SURVIVORS = List.of("b1", "b2", "c1", "c2");

  @Test
  void repairStopsAtTheStatedFillAndTheCopiesSpreadOutWhenTheZoneReturns() {
    PlacedNodes nodes = afterTheLossOfZoneA(70);

    assertThat(SURVIVORS).allSatisfy(name -> assertThat(fill(nodes, name)).isBetween(82L, 85L));
    assertThat(nodes.shortfalls().lackRoom()).containsExactlyElementsOf(SURVIVORS);
    assertThat(nodes.shortfalls().willTake()).isEmpty();

    nodes.start("a1", "a2");
    nodes.run(1);
    while (nodes.partitions().anyMatch(it -> PlacedNodes.racks(nodes.holders(it)) < 3)) {
      assertThat(nodes.shortfalls().willTake()).isNotEmpty().isSubsetOf("a1", "a2");
      nodes.run(1);
    }
    nodes.settle();
    assertThat(nodes.machines.keySet()).allMatch(name -> nodes.load(name) == 24);
    assertThat(nodes.shortfalls().sharingARack().isEmpty()).isTrue();
    assertThat(nodes.storesStillNeeded()).isEmpty();
  }

  @Test
  void withRoomEveryCopyIsMadeAgain() {
    PlacedNodes nodes = afterTheLossOfZoneA(55);

    assertThat(SURVIVORS).allMatch(name -> nodes.load(name) == 36);
    assertThat(nodes.shortfalls().sharingARack().cardinality()).isEqualTo(48);
    assertThat(nodes.storesStillNeeded()).isEmpty();
  }

  @Test
  void repairGoesOnWhenRoomIsAdded() {
    PlacedNodes nodes = afterTheLossOfZoneA(70);

    nodes.add("d1");
    nodes.settle();

    assertThat(nodes.load("d1")).isEqualTo(48);
  }

  @Test
  void aLastCopyGetsASecondPastTheStatedFill() {
    PlacedNodes nodes = afterTheLossOfZoneA(84);

    nodes.stop("b1", "b2");
    nodes.waitUntilTheStoppedAreDead();
    nodes.settle();

    assertThat(List.of("c1", "c2")).allMatch(name -> fill(nodes, name) > 90);
  }

  private static PlacedNodes afterTheLossOfZoneA(int percentFull) {
    var nodes = new PlacedNodes(1, Role.STORE, 48, "a1", "a2", "b1", "b2", "c1", "c2");
    Arrays.fill(nodes.copyBytes, COPY_BYTES);
    nodes.machines.values().forEach(it -> it.diskBytes = 24 * COPY_BYTES * 100 / percentFull);
    nodes.stop("a1", "a2");
    nodes.waitUntilTheStoppedAreDead();
    nodes.settle();
    return nodes;
  }

  private static long fill(PlacedNodes nodes, String name) {
    PlacedNodes.Machine machine = nodes.machines.get(name);
    return Math.ceilDiv(100 * (machine.diskBytes - nodes.freeBytes(machine)), machine.diskBytes);
  }
}
