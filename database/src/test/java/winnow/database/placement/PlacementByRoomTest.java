package winnow.database.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.database.placement.PlacedNodes.RESERVE_BYTES;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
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
  @ExpectedToFail(
      value = "journal/bugs/placement-by-room-regressions.md",
      withExceptions = AssertionError.class)
  void aCopyThatWouldFillAStoreIsNotEvenTried() {
    var nodes = stores(4, 20_000, "a", "b", "c");
    nodes.copyBytes[0] = 36_000;
    nodes.addWithDisk("d", 39_000);
    nodes.run(1);

    assertThat(nodes.holders(0)).doesNotContain("d");
  }

  private static PlacedNodes stores(int partitions, long copyBytes, String... names) {
    var nodes = new PlacedNodes(1, Role.STORE, partitions, names);
    Arrays.fill(nodes.copyBytes, copyBytes);
    return nodes;
  }
}
