package winnow.simulator.story.index;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.model.message.Order;
import winnow.simulator.cluster.Layout;
import winnow.simulator.story.Story;

/** What a rebuild delays. */
class RebuildCostStoriesTest {
  private static final long GRACE_MS = 60_000;

  private final Story story =
      new Story(1, new Layout(3, 0, 3, 3, 2, Story.PARTITIONS, GRACE_MS, CollectorTuning.STANDARD));
  private final long[] folder = story.folder(8, 16);

  @Test
  void anOrphanGoesSoonAfterItsWindow() {
    detachAndThen(() -> {});
  }

  @Test
  void soDoesOneThatARebuildOvertakes() {
    detachAndThen(() -> story.order(new Order.Rebuild()));
  }

  /** Virtual time charges nothing for CPU, so this shows only that no step waits for the build. */
  @Test
  void noCommitWaitsForARebuild() {
    story.order(new Order.Rebuild());
    int commits = 0;
    for (; !story.status().healthy() && commits < 5_000; commits++) {
      long beganMs = story.world.millis();
      story.child(folder[1]);
      assertThat(story.world.millis() - beganMs).isLessThan(100);
    }

    assertThat(commits).isBetween(2, 4_999);
  }

  private void detachAndThen(Runnable lateInTheWindow) {
    story.unlink(ROOT, folder[0]);
    story.world.runFor(GRACE_MS - 10_000);
    lateInTheWindow.run();
    story.world.runFor(10_000 + GRACE_MS / 2);

    assertThat(story.present(folder)).isEmpty();
  }
}
