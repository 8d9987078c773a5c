package winnow.simulator.story.load;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.model.message.Order;
import winnow.replica.stream.StreamCalls;
import winnow.simulator.story.SteadyLoad;
import winnow.world.World;

/** Work takes no time in the simulator, so this counts what competes with commits. */
class RebuildUnderLoadStoriesTest {
  /** On real machines, commits stalled while the new copies caught up with the log. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/rebuild-slows-commits.md",
      withExceptions = AssertionError.class)
  void newCopiesCatchUpAtAFewTimesTheUsualRate() {
    SteadyLoad load = new SteadyLoad();
    World world = load.story.world;
    NavigableMap<Long, Long> pulledBySecond = new TreeMap<>();
    world
        .wires()
        .watch(
            it -> {
              if (it.reply() != null
                  && it.request() instanceof StreamCalls.Pull
                  && it.to().startsWith("collector")) {
                pulledBySecond.merge(world.millis() / 1_000, (long) it.bytes(), Long::sum);
              }
            });
    load.start();
    world.runFor(10_000);
    long usual = Collections.max(pulledBySecond.values());

    // The stores' graph takes a while to arrive, as a large one would.
    world
        .wires()
        .delay(it -> it.from().startsWith("store") && it.to().startsWith("collector") ? 300 : 0);
    load.order(new Order.Rebuild());
    world.runFor(2_000);
    while (!load.status().healthy() && world.millis() < 300_000) {
      world.runFor(1_000);
    }
    checkState(load.status().healthy(), "the rebuild has not ended");
    world.runFor(5_000);

    assertThat(Collections.max(pulledBySecond.values()))
        .as("most bytes of the log in a second")
        .isLessThan(4 * usual);
  }
}
