package winnow.database.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import winnow.runtime.Unavailable;

class RepairTest {
  private final Stores stores = new Stores(1, "a", "b", "c");

  @Test
  void aDamagedBodyIsReadFromTheOneSoundCopyAndRepaired() {
    stores.fill(10, 1_000);
    damage("a");
    damage("b");

    stores.assertReadsAllBelow(10);
    assertThat(stores.counter("store_repaired_bodies")).isEqualTo(1);

    stores.world.machine("c").crash();
    stores.world.machine("a").crash();
    stores.start("a");
    stores.assertReadsAllBelow(10);
  }

  @Test
  void aBodyWithNoSoundCopyIsNeverServed() {
    stores.fill(10, 1_000);
    Stream.of("a", "b", "c").forEach(this::damage);

    assertThatThrownBy(() -> stores.assertReadsAllBelow(10))
        .isInstanceOf(Unavailable.class)
        .hasMessageContaining("object 3");
    stores.assertReadsAllBelow(3);
  }

  @Test
  void theScrubRepairsABodyThatNobodyReads() {
    stores.fill(200, 1_000);
    stores.disk().damage("files/0.seg", 150_500);
    stores.settle();

    assertThat(stores.counter("store_repaired_bodies")).isEqualTo(1);
  }

  private void damage(String address) {
    stores.world.machine(address).disk().damage("files/0.seg", 3_500);
  }
}
