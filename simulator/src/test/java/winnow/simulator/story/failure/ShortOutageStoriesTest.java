package winnow.simulator.story.failure;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.model.Role;
import winnow.model.message.Order;
import winnow.replica.stream.StreamCalls;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;

/** The leader notices an outage only after some seconds, in which nobody could link. */
class ShortOutageStoriesTest {
  private final Story story = new Story();

  @Test
  void theStartOfEachOutageIsGivenBack() {
    long x = orphanFor(20_000);

    for (int outage = 0; outage < 5; outage++) {
      story.world.runFor(3_500);
      cutOffTheStoresFor(6_000);
    }
    story.world.runFor(2_000);

    assertThat(story.present(x)).as("after 19.5 s in which it could be linked").containsExactly(x);
    story.world.runFor(25_000);
    assertThat(story.present(x)).isEmpty();
  }

  @Test
  void aWindowEndsThoughTheOnlyGatewaysStallHalfOfTheTime() {
    long x = orphanFor(10_000);

    stallTenTimes(Role.GATEWAY, 2_600, 2_400);

    assertThat(story.present(x)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"STORE, 3200, 1500", "GATEWAY, 2600, 1000"})
  void atLeastHalfOfEachShortGoodSpellCounts(Role role, long stallMs, long spellMs) {
    long x = orphanFor(10 * spellMs / 2);

    stallTenTimes(role, stallMs, spellMs);

    assertThat(story.present(x)).isEmpty();
  }

  @Test
  void aWindowDoesNotEndInTheFirstSecondsOfAnOutage() {
    long x = orphanFor(20_000);
    story.world.runFor(19_000);

    cutOffTheStoresFor(6_000);

    assertThat(story.present(x)).containsExactly(x);
  }

  @Test
  void norWhenTheLeaderChangesBeforeItHasNoticed() {
    long x = orphanFor(20_000);
    story.world.runFor(19_000);
    story.world.after(2_000, () -> story.fleet.quorum().depose(0));

    cutOffTheStoresFor(8_000);
    story.world.runFor(700);

    assertThat(story.present(x)).containsExactly(x);
  }

  @Test
  void norWhileTheStoresAnswerButGetNoLog() {
    long x = orphanFor(20_000);
    story.world.runFor(18_000);

    story
        .world
        .wires()
        .drop(
            message ->
                message.request() instanceof StreamCalls.Pull pull
                    && pull.audience() == Role.STORE);
    story.world.runFor(10_000);
    story.world.wires().heal();
    story.world.runFor(1_000);

    assertThat(story.present(x)).containsExactly(x);
  }

  private long orphanFor(long graceMs) {
    story.order(new Order.SetGrace(graceMs));
    long x = story.child(ROOT);
    story.unlink(ROOT, x);
    return x;
  }

  private void stallTenTimes(Role role, long stallMs, long spellMs) {
    List<Node> nodes = story.fleet.nodes(role);
    for (int stall = 0; stall < 10; stall++) {
      nodes.forEach(node -> node.machine().pause());
      story.world.runFor(stallMs);
      nodes.forEach(node -> node.machine().resume());
      story.world.runFor(spellMs);
    }
  }

  private void cutOffTheStoresFor(long millis) {
    story.world.wires().partition(names(Role.GATEWAY), names(Role.STORE));
    story.world.runFor(millis);
    story.world.wires().heal();
  }

  private List<String> names(Role role) {
    return story.fleet.nodes(role).stream().map(Node::name).toList();
  }
}
