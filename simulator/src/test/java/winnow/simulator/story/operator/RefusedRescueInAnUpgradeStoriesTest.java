package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.message.Order;
import winnow.simulator.cluster.Layout;
import winnow.simulator.story.Story;

/** An undo that finds no room at cluster version 4 stops the window under later leaders too. */
class RefusedRescueInAnUpgradeStoriesTest extends RescueStories {
  private final long[] folder = story.folder(20, 200);

  RefusedRescueInAnUpgradeStoriesTest() {
    super(
        new Story(
            1,
            new Layout(3, 0, 3, 3, 2, 4, Story.GRACE_MS, CollectorTuning.STANDARD)
                .atClusterVersion(4)));
  }

  @Test
  void theNextLeaderWaitsForRoom() {
    long tid = detachWhoseUndoFindsNoRoom(folder);
    elect();

    assertItWaitsForRoom(folder, tid);
  }

  @Test
  void alsoIfTheUpgradeIsFinalizedInBetween() {
    long tid = detachWhoseUndoFindsNoRoom(folder);
    story.order(new Order.FinalizeUpgrade(5));
    elect();

    assertItWaitsForRoom(folder, tid);
  }

  @Test
  void electionsDoNotLengthenTheWait() {
    detachWhoseUndoFindsNoRoom(folder);
    story.world.runFor(400_000);
    elect();
    story.world.runFor(260_000);

    assertThat(story.present(folder[1])).isEmpty();
  }

  private void elect() {
    story.world.runFor(500);
    story.restart(story.fleet.nodes(Role.LEDGER));
  }
}
