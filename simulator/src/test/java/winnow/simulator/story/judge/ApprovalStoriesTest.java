package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.Role;
import winnow.model.message.Order;
import winnow.simulator.story.Story;

/** One approval lets all of a commit's orphans go, with no second question. */
class ApprovalStoriesTest extends SweepLimitStories {
  private static final int RING = 400;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateSaveInsideTheSetNeedsNoApprovalOfItsOwn(boolean paused) {
    long[] project = project(1, 40);
    story.order(new Order.SetSweepLimit(10));
    if (paused) {
      story.order(new Order.Pause("an accident"));
    }
    long dropped = story.unlink(ROOT, project[0]);
    assertWaiting(dropped, 42);
    story.world.runFor(LONG_ENOUGH_MS);
    story.commit(draft -> draft.write(project[1]));
    assertWaiting(dropped, 42);

    story.order(new Order.Approve(dropped));
    if (paused) {
      story.order(new Order.Resume());
    }

    assertAllGo(42);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 20})
  void norDoesARingThatDocumentsOfManyPartitionsShare(int count) {
    long[] documents = story.newIds(count);
    ringUnder(documents);
    long dropped = drop(ROOT, documents);
    assertWaiting(dropped, RING + count);

    story.order(new Order.Approve(dropped));

    assertAllGo(RING + count);
  }

  /** After the restart the documents share a quick sweep. The save makes the ring due later. */
  @Test
  void norDoesOneThatAQuickSweepCannotDecide() {
    long[] ids = story.newIds(1 + 16 * Story.PARTITIONS);
    long[] documents = {ids[0], ids[ids.length - 1]};
    long[] ring = ringUnder(documents);
    story.order(new Order.Pause("an accident"));
    long dropped = drop(ROOT, documents);
    story.commit(draft -> draft.write(ring[0]));
    assertWaiting(dropped, RING + 2);

    story.order(new Order.Approve(dropped));
    story.restart(story.fleet.nodes(Role.COLLECTOR));
    story.order(new Order.Resume());

    assertAllGo(RING + 2);
  }

  /** A ring past the limit, of which these new documents are the only users. */
  private long[] ringUnder(long[] documents) {
    long[] ring = story.newIds(RING);
    story.commit(
        draft -> {
          draft.create(documents).create(ring);
          IntStream.range(0, RING).forEach(i -> draft.link(ring[i], ring[(i + 1) % RING]));
          Arrays.stream(documents).forEach(id -> draft.link(ROOT, id).link(id, ring[0]));
        });
    story.world.runFor(LONG_ENOUGH_MS);
    story.order(new Order.SetSweepLimit(100));
    return ring;
  }

  private void assertAllGo(long objects) {
    story.world.runFor(LONG_ENOUGH_MS);
    assertThat(waiting()).isEmpty();
    assertThat(story.status().objectsReclaimed()).isEqualTo(objects);
  }
}
