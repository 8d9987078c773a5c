package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import winnow.model.message.Order;

/** What awaits approval must not depend on how many commits the judge sees at once. */
class LimitInAMoveStoriesTest extends SweepLimitStories {
  @Test
  void whatIsDroppedInTheTrashWaitsAfterItsFolderIsLinkedAgain() {
    dropInsideACutFolder(() -> story.world.runFor(1_000));

    assertNothingGoes();
  }

  @Test
  void andAlsoIfTheJudgeSeesAllThatAtOnce() {
    var judge = story.judge().machine();
    dropInsideACutFolder(judge::pause);
    judge.resume();

    assertNothingGoes();
  }

  @Test
  void aLaterLimitProtectsWhatPassedThroughACutFolder() {
    story.order(new Order.SetGrace(10_000));
    long[] project = project(4, 4);
    long folder = story.folder(1, 1)[0];
    story.unlink(ROOT, project[0]);
    story.world.runFor(1_000);

    whileCut(folder, () -> passThrough(folder, project));
    story.world.runFor(2_000);
    story.order(new Order.SetSweepLimit(10));

    assertNothingGoes();
  }

  @Test
  void aLargeDetachInsideAMoveKeepsWhatPassesThroughTheFolder() {
    story.order(new Order.SetGrace(10_000));
    story.order(new Order.SetSweepLimit(10));
    long[] project = project(4, 4);
    long folder = story.folder(1, 1)[0];
    long moreThanABatch = story.folder(2_100, 1)[0];
    story.world.runFor(2_000);

    whileCut(
        folder,
        () -> {
          drop(ROOT, new long[] {project[0], moreThanABatch});
          passThrough(folder, project);
        });

    assertNothingGoes();
  }

  @Test
  void aLargeMoveAroundAnotherDeleteNeedsNoApproval() {
    story.order(new Order.SetSweepLimit(10));
    long folder = story.folder(2_100, 1)[0];
    long other = story.child(ROOT);
    story.world.runFor(2_000);

    whileCut(folder, () -> story.unlink(ROOT, other));
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(waiting()).isEmpty();
    assertThat(story.present(folder, other)).containsExactly(folder);
  }

  /** The judge sees the cut, the commits and the paste at once. */
  private void whileCut(long folder, Runnable commits) {
    var judge = story.judge().machine();
    judge.pause();
    story.unlink(ROOT, folder);
    commits.run();
    story.link(ROOT, folder);
    judge.resume();
  }

  private void passThrough(long folder, long[] project) {
    for (long part : Arrays.copyOfRange(project, 1, project.length)) {
      story.commit(draft -> draft.unlink(project[0], part).link(folder, part));
      story.unlink(folder, part);
    }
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
