package winnow.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LIST;

import org.junit.jupiter.api.Test;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

class PromiseTest {
  private final World world = new World(1);
  private final Loop loop = world.host("a").newLoop("main");

  @Test
  void aWaitThatTimesOutLeavesNothingBehindAndOtherWaitersAreStillTold() {
    Promise<Boolean> distant = new Promise<>();
    Promise<Boolean> patient = loop.fork(distant::await);

    for (int i = 0; i < 100; i++) {
      assertThat(world.call(loop, () -> distant.doneWithin(100))).isFalse();
    }
    assertThat(distant).extracting("listeners", LIST).hasSize(1);

    loop.execute(() -> distant.complete(true));
    assertThat(world.call(loop, () -> patient.doneWithin(100))).isTrue();
  }
}
