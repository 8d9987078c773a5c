package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import org.junit.jupiter.api.Test;
import winnow.model.message.DetachCalls;
import winnow.model.message.Order;
import winnow.model.message.Upkeep;
import winnow.simulator.story.Story;

/** The nodes' figures from which the status tells live bytes from the trash and old versions. */
class BodyBytesStoriesTest {
  private final Story story = new Story();

  @Test
  void theyLastThroughARestartAndEndWithTheWindow() {
    story.order(new Order.SetGrace(120_000));
    long[] folder = story.folder(9, 1_000);
    long kept = story.child(ROOT);
    story.commit(100, draft -> draft.link(ROOT, kept).write(kept));
    story.world.runFor(10_000);
    long before = story.counted(Upkeep.OLD_VERSION_BYTES);
    story.commit(50_000, draft -> draft.write(kept));
    story.commit(0, draft -> draft.write(kept));
    story.commit(0, draft -> draft.unlink(ROOT, folder[0]));
    story.world.runFor(10_000);
    long trash = story.ask(() -> story.client.preview(0, 1_000)).totals().bytes();
    assertThat(trash).isGreaterThanOrEqualTo(9_000);

    for (int round = 0; round < 2; round++) {
      assertThat(story.counted(DetachCalls.SMALL_BYTES)).isEqualTo(3 * trash);
      assertThat(story.counted(Upkeep.OLD_VERSION_BYTES) - before).isEqualTo(3 * 50_200);
      story.restart(story.fleet.nodes());
      story.world.runFor(10_000);
    }

    story.world.runFor(400_000);
    assertThat(story.counted(DetachCalls.SMALL_BYTES)).isZero();
    assertThat(story.counted(Upkeep.OLD_VERSION_BYTES)).isZero();
  }
}
