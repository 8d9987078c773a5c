package winnow.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** The ledger loses every disk, and starts a new database under stores that hold the old one. */
class OriginTest {
  private final Scene scene = new Scene(1);

  @Test
  void aRunningNodeStops() {
    scene.work(2_000);

    scene.foundAgain();

    assertThatThrownBy(() -> scene.world.runFor(5_000)).hasStackTraceContaining("empty folders");
  }

  @Test
  void aStoreThatWasDownStopsBeforeItOpensAPartition() {
    scene.work(2_000);
    scene.stores.forEach(store -> scene.world.machine(store).crash());
    scene.world.machine("client").crash();
    scene.foundAgain();
    scene.world.runFor(1_000);

    scene.start("store-0");

    assertThatThrownBy(() -> scene.world.runFor(5_000)).hasStackTraceContaining("empty folders");
    assertThat(scene.replica("store-0", 0)).isNull();
  }
}
