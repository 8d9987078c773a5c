package winnow.ledger.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.ledger.placement.PlacedNodes.RESERVE_BYTES;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.Role;

class PlacementByRoomTest {
  @Test
  void aThirdRackWithLittleRoomGetsTheCopiesThatFitAndKeepsThem() {
    var nodes = stores(8, 10, "a1", "a2", "b1");
    nodes.addWithDisk("c1", RESERVE_BYTES + 1_000);
    nodes.addWithDisk("c2", 2 * RESERVE_BYTES + 1_000);
    nodes.settle();

    assertThat(nodes.load("c2")).isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(longs = {30_000, 36_000})
  void aCopyThatIsLargerThanGuessedIsNotMovedForEver(long bytes) {
    var nodes = stores(4, 20_000, "a", "b", "c");
    nodes.copyBytes[0] = bytes;
    nodes.mostReportedBytes = 20_000;
    nodes.addWithDisk("d", 39_000);
    nodes.settle();
    assertThat(nodes.holders(0)).doesNotContain("d");

    nodes.machines.get("d").diskBytes = 1_000_000;
    nodes.settle();
    assertThat(nodes.load("d")).isEqualTo(3);
  }

  @Test
  void aStoreWhoseMoveWasCalledOffStillTakesLostCopies() {
    var nodes = stores(4, 20_000, "a", "b", "c");
    nodes.copyBytes[0] = 30_000;
    nodes.mostReportedBytes = 20_000;
    nodes.addWithDisk("d", 39_000);
    nodes.settle();

    nodes.stop("a");
    nodes.waitUntilTheStoppedAreDead();
    nodes.settle();

    assertThat(nodes.load("d")).isPositive();
  }

  @Test
  void aNewLeaderMovesNothingToAStoreThatItHasNotHeard() {
    var nodes = stores(4, 40_000, "a", "b", "c");
    nodes.addWithDisk("d", 35_000);
    nodes.settle();

    nodes.elect();
    nodes.stop("d");

    assertThat(nodes.load("d")).isZero();
  }

  @Test
  void aCopyThatWouldFillAStoreIsNotEvenTried() {
    var nodes = stores(4, 20_000, "a", "b", "c");
    nodes.copyBytes[0] = 36_000;
    nodes.addWithDisk("d", 39_000);
    nodes.run(1);

    assertThat(nodes.holders(0)).doesNotContain("d");
  }

  @Test
  void aThirdRackThatLacksRoomTakesTheSmallCopiesAndIsNamedUntilItHasAll() {
    var nodes = stores(4, 10, "a1", "a2", "b1");
    nodes.copyBytes[0] = 36_000;
    assertThat(nodes.storesStillNeeded()).isEmpty();

    nodes.addWithDisk("c1", 3 * RESERVE_BYTES);
    nodes.settle();
    assertThat(nodes.load("c1")).isEqualTo(3);
    assertThat(nodes.storesStillNeeded()).containsExactly("c1");

    nodes.machines.get("c1").diskBytes = 1_000_000;
    nodes.settle();
    assertThat(nodes.storesStillNeeded()).isEmpty();
  }

  @Test
  void aThirdStoreGetsOnlyTheCopiesThatFitHoweverSlowlyTheyArrive() {
    var nodes = twoStoresAndRoomForThreeCopiesOnAThird(false);
    nodes.machines.get("c").canCopy = true;
    nodes.settle();

    assertThat(nodes.load("c")).isEqualTo(3);
    assertThat(nodes.storesStillNeeded()).containsExactly("c");
  }

  @Test
  void aThirdCopyWaitsUntilItsSizeIsReported() {
    var nodes = stores(8, 20_000, "a", "b");
    nodes.addWithDisk("c", 2 * RESERVE_BYTES);
    nodes.settle();
    nodes.elect();
    nodes.stop("a", "b");
    nodes.start("a", "b");
    nodes.settle();
    assertThat(nodes.load("c")).isZero();

    nodes.machines.get("c").diskBytes = 1_000_000;
    nodes.settle();
    assertThat(nodes.load("c")).isEqualTo(8);
  }

  @Test
  void aThirdCopyWaitsUntilItsStoreIsHeard() {
    var nodes = twoStoresAndRoomForThreeCopiesOnAThird(true);
    nodes.elect();
    nodes.stop("c");
    nodes.start("c");
    nodes.settle();
    assertThat(nodes.load("c")).isEqualTo(3);

    nodes.machines.get("c").diskBytes = 1_000_000;
    nodes.settle();
    assertThat(nodes.load("c")).isEqualTo(8);
  }

  @Test
  void aThirdCopyKeepsItsRoomWhileItsPeersOpenOtherPartitionsFirst() {
    var nodes = twoStoresAndRoomForThreeCopiesOnAThird(false);
    nodes.machines.get("a").whole.removeIf(it -> nodes.holders(it).contains("c"));
    nodes.machines.get("b").whole.removeIf(it -> nodes.holders(it).contains("c"));
    nodes.settle();

    assertThat(nodes.load("c")).isEqualTo(3);
  }

  @Test
  void aShortStoreHandsOnTheCopiesThatItCannotTakeAgain() {
    var nodes = stores(8, 20_000, "a", "b", "c", "d");
    PlacedNodes.Machine emptied = nodes.machines.get("c");
    emptied.whole.clear();
    emptied.canCopy = false;
    emptied.diskBytes = RESERVE_BYTES + 1_000;
    nodes.settle();

    assertThat(nodes.load("c")).isZero();
  }

  @ParameterizedTest
  @MethodSource("winnow.ledger.placement.PlacementEndsTest#seeds")
  void withAnySizesAndDisksPlacementEndsAndFillsNoStore(int seed) {
    var nodes = stores(1 << (seed % 6), 0, "a", "b", "c");
    RandomGenerator random = nodes.world.random();
    Arrays.setAll(nodes.copyBytes, _ -> random.nextLong(10L << random.nextInt(13)));
    long all = Arrays.stream(nodes.copyBytes).sum();
    nodes
        .machines
        .values()
        .forEach(it -> it.diskBytes = all + random.nextLong(1, 5) * RESERVE_BYTES);
    int racks = random.nextInt(1, 6);
    for (int step = random.nextInt(8); step >= 0; step--) {
      nodes.addWithDisk(
          (char) ('a' + random.nextInt(racks)) + "-" + step,
          RESERVE_BYTES + random.nextLong(all + 4 * RESERVE_BYTES));
      for (int round = random.nextInt(30); round > 0; round--) {
        nodes.run(1);
        assertThat(nodes.machines.values()).allMatch(it -> nodes.freeBytes(it) >= RESERVE_BYTES);
      }
    }
    nodes.settle();
  }

  private static PlacedNodes twoStoresAndRoomForThreeCopiesOnAThird(boolean copiesArrive) {
    var nodes = stores(8, 20_000, "a", "b");
    nodes.addWithDisk("c", 3 * 20_000 + 3 * RESERVE_BYTES);
    nodes.machines.get("c").canCopy = copiesArrive;
    nodes.settle();
    return nodes;
  }

  private static PlacedNodes stores(int partitions, long copyBytes, String... names) {
    var nodes = new PlacedNodes(1, Role.STORE, partitions, names);
    Arrays.fill(nodes.copyBytes, copyBytes);
    return nodes;
  }
}
