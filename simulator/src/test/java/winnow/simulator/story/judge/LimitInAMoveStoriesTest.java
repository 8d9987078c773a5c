package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.model.message.Order;

/** What awaits approval must not depend on how many commits the judge sees at once. */
class LimitInAMoveStoriesTest extends SweepLimitStories {
  @Test
  void whatIsDroppedInTheTrashWaitsAfterItsFolderIsLinkedAgain() {
    dropInsideACutFolder(() -> story.world.runFor(1_000));

    assertNothingGoes();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/cut-folder-freed-waiting-orphans.md",
      withExceptions = AssertionError.class)
  void andAlsoIfTheJudgeSeesAllThatAtOnce() {
    var judge = story.judge().machine();
    dropInsideACutFolder(judge::pause);
    judge.resume();

    assertNothingGoes();
  }

  private void dropInsideACutFolder(Runnable beforeEachCommit) {
    story.order(new Order.SetGrace(10_000));
    story.order(new Order.SetSweepLimit(10));
    long[] project = project(4, 4);
    story.world.runFor(1_000);

    beforeEachCommit.run();
    story.unlink(ROOT, project[0]);
    for (int folder = 1; folder <= 3; folder++) {
      beforeEachCommit.run();
      story.unlink(project[0], project[folder]);
    }
    beforeEachCommit.run();
    story.link(ROOT, project[0]);
  }

  private void assertNothingGoes() {
    story.world.runFor(LONG_ENOUGH_MS + 10_000);
    assertThat(story.status().objectsReclaimed()).as("reclaimed unasked").isZero();
  }
}
