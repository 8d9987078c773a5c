package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.Role;
import winnow.model.message.Heartbeat;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;

class DrainStoriesTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoreThatWasDownThroughoutItsDrainIsFilledOnlyOnceItsFolderIsEmptied(boolean emptied) {
    Story story = new Story(1, 4, 3);
    Node store = story.fleet.nodes(Role.STORE).getLast();
    store.machine().crash();
    story.world.runFor(3_000);
    story.order(new Order.Drain(store.name()));
    story.world.runFor(Heartbeat.DEAD_MS + 5_000);
    assertThat(story.status().nodes()).noneMatch(it -> it.member().name().equals(store.name()));

    if (emptied) {
      store.wipe();
    }
    store.start();
    story.world.runFor(20_000);

    Status.Node listed =
        story.status().nodes().stream()
            .filter(it -> it.member().name().equals(store.name()))
            .findAny()
            .orElseThrow();
    assertThat(listed.draining()).isEqualTo(!emptied);
    assertThat(listed.copies()).isEqualTo(emptied ? 3 : 0);
  }
}
