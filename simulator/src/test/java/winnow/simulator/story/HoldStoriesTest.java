package winnow.simulator.story;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import org.junit.jupiter.api.Test;
import winnow.model.log.SweepRecord;
import winnow.model.message.Order;

class HoldStoriesTest {
  private final Story story = new Story();

  @Test
  void aHoldWhoseOwnerDiedIsNamedAsTheBlockerAndThenExpires() {
    long x = story.child(ROOT);
    story.order(new Order.Hold("nightly-export", 30_000));
    story.unlink(ROOT, x);

    story.world.runFor(20_000);
    assertThat(story.present(x)).containsExactly(x);
    assertThat(story.status().blockers()).anyMatch(blocker -> blocker.contains("nightly-export"));

    story.settle();
    assertThat(story.present(x)).isEmpty();
    assertThat(story.status().holds()).isEmpty();
  }

  @Test
  void commitsGoOnWhileTheOrphansOfAReleasedHoldAreReclaimed() {
    story.order(new Order.Hold("long", 3_600_000));
    for (int i = 0; i < 20; i++) {
      story.unlink(ROOT, story.folder(100, 16)[0]);
    }
    story.world.runFor(60_000);
    assertThat(story.status().objectsReclaimed()).isZero();

    story.order(new Order.ReleaseHold("long"));
    story.runUntil(record -> record instanceof SweepRecord.Seal);
    long written = story.child(ROOT);
    story.settle();

    assertThat(story.present(written)).containsExactly(written);
    assertThat(story.status().objectsReclaimed()).isEqualTo(20 * 101);
  }
}
