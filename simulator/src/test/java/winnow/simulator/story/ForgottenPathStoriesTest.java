package winnow.simulator.story;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import org.junit.jupiter.api.Test;
import winnow.model.message.Order;

/**
 * A commit drops a small folder that holds a large one, which an earlier commit had cut. Then the
 * path above is taken apart, so the index cannot tell that commit from an edit of detached objects.
 */
class ForgottenPathStoriesTest extends SweepLimitStories {
  private final long grandparent = story.child(ROOT);
  private final long parent = story.child(grandparent);
  private final long small = story.child(parent);
  private final long large = story.folder(12, 1)[0];

  @Test
  void aCommitCountsInFullIfARowHasForgottenWhoHeldIt() {
    long stranger = story.newId();
    cutPasteAndDrop();
    story.commit(draft -> draft.create(stranger).link(stranger, parent));
    story.unlink(grandparent, parent);
    story.unlink(stranger, parent);

    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(small, large)).containsExactly(small, large);
  }

  @Test
  void aCommitCountsInFullIfWhatHeldItsParentHasBeenReclaimed() {
    cutPasteAndDrop();
    story.unlink(grandparent, parent);
    story.world.runFor(Story.GRACE_MS / 2);
    story.unlink(ROOT, grandparent);
    story.world.runFor(LONG_ENOUGH_MS);
    assertThat(story.present(grandparent)).isEmpty();

    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(small, large)).containsExactly(small, large);
  }

  private void cutPasteAndDrop() {
    story.order(new Order.SetSweepLimit(10));
    story.unlink(ROOT, large);
    story.link(small, large);
    story.unlink(parent, small);
  }
}
