package winnow.simulator.story.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.ROOT;

import org.junit.jupiter.api.Test;
import winnow.model.message.Api;
import winnow.model.message.LedgerCalls;
import winnow.simulator.story.Story;

class OverloadStoriesTest {
  private final Story story = new Story();

  @Test
  void commitsSlowDownAndAreThenRefusedWhileTwoStoresCannotKeepUp() {
    story
        .world
        .wires()
        .drop(
            message ->
                message.from().matches("store-[23]")
                    && message.reply() == null
                    && !(message.request() instanceof LedgerCalls.Heartbeats));
    story.world.runFor(8_000);
    long start = story.world.millis();
    story.child(ROOT);
    assertThat(story.world.millis() - start).isGreaterThan(400);

    story.world.runFor(10_000);
    long id = story.newId();
    Api.Transaction transaction = story.transaction(16, draft -> draft.create(id).link(ROOT, id));
    assertThatThrownBy(() -> story.tryOnce(transaction)).hasMessageContaining("behind the log");

    story.world.wires().heal();
    story.ask(() -> story.client.commit(transaction));
    assertThat(story.present(id)).containsExactly(id);
  }
}
