package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static winnow.simulator.story.Story.ROOT;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.log.JudgeRecord;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.simulator.story.Story;

/**
 * A commit drops a small folder that holds a large one, which an earlier commit had cut. Then the
 * path above is taken apart, so only the dates tell that commit from an edit of detached objects.
 */
class ForgottenPathStoriesTest extends SweepLimitStories {
  private final long grandparent = story.child(ROOT);
  private final long parent = story.child(grandparent);
  private final long small = story.child(parent);
  private final long large = story.folder(12, 1)[0];

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommitCountsInFullIfARowHasForgottenWhoHeldIt(boolean judgeLags) {
    long stranger = story.newId();
    long drop = cutPasteAndDrop(judgeLags);
    story.commit(draft -> draft.create(stranger).link(stranger, parent));
    story.unlink(grandparent, parent);
    story.unlink(stranger, parent);

    letTheJudgeCatchUp();

    assertCountedInFull(drop);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommitCountsInFullIfWhatHeldItsParentHasBeenReclaimed(boolean judgeLags) {
    long drop = cutPasteAndDrop(judgeLags);
    story.unlink(grandparent, parent);
    story.world.runFor(Story.GRACE_MS / 2);
    story.unlink(ROOT, grandparent);

    letTheJudgeCatchUp();

    assertThat(story.present(grandparent)).isEmpty();
    assertCountedInFull(drop);
  }

  private void letTheJudgeCatchUp() {
    story.world.runFor(LONG_ENOUGH_MS);
    story.world.wires().heal();
    story.world.runFor(2 * LONG_ENOUGH_MS);
  }

  private void assertCountedInFull(long drop) {
    assertThat(story.present(small, large)).containsExactly(small, large);
    assertThat(waiting())
        .extracting(Status.Sweep::id, Status.Sweep::objects)
        .containsExactly(tuple(drop, 14L));
  }

  private long cutPasteAndDrop(boolean judgeLags) {
    story.order(new Order.SetSweepLimit(10));
    if (judgeLags) {
      story
          .world
          .wires()
          .drop(
              message -> message.request() instanceof LedgerCalls.Submit(JudgeRecord.Verdict _, _));
    }
    story.unlink(ROOT, large);
    story.link(small, large);
    return story.unlink(parent, small);
  }
}
