package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.IdSet;
import winnow.model.log.JudgeRecord;
import winnow.model.log.JudgeRecord.Judged;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.model.message.Status;

/**
 * A cut is a detach, even if it is pasted. So what awaits approval does not depend on how many
 * commits the judge sees at once.
 */
class CutAndPasteStoriesTest extends SweepLimitStories {
  private static final int LIMIT = 10;
  private static final int MORE_THAN_A_BATCH = 2_100;
  private static final long WINDOW_MS = 10_000;

  CutAndPasteStoriesTest() {
    story.order(new Order.SetGrace(WINDOW_MS));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatIsDroppedFromACutFolderCountsForTheCut(boolean judgeKeepsUp) {
    story.order(new Order.SetSweepLimit(LIMIT));
    long[] project = project(4, 4);
    story.child(project[0]);

    long cut =
        whileCut(
            project[0],
            () -> {
              if (judgeKeepsUp) {
                story.world.runFor(3_000);
              }
              dropOneByOne(project);
            },
            judgeKeepsUp);

    assertWaitsBeyondTheWindow(cut, 20);
  }

  @Test
  void orphansThatPassThroughACutFolderKeepTheirDetach() {
    long[] project = project(4, 4);
    long folder = story.folder(1, 1)[0];
    long dropped = story.unlink(ROOT, project[0]);

    whileCut(folder, () -> passThrough(folder, project), false);
    story.world.runFor(2_000);
    story.order(new Order.SetSweepLimit(LIMIT));

    assertWaitsBeyondTheWindow(dropped, 21);
  }

  @Test
  void soDoThoseOfALargeDetachBetweenTheCutAndThePaste() {
    story.order(new Order.SetSweepLimit(LIMIT));
    long[] project = project(4, 4);
    long folder = story.folder(1, 1)[0];
    long large = story.folder(MORE_THAN_A_BATCH, 1)[0];
    long[] dropped = {0};

    whileCut(
        folder,
        () -> {
          dropped[0] = drop(ROOT, new long[] {project[0], large});
          passThrough(folder, project);
        },
        false);

    assertWaitsBeyondTheWindow(dropped[0], 21 + 1 + MORE_THAN_A_BATCH);
  }

  @Test
  void aPasteOfOneOfTwoFoldersDoesNotLetTheOtherGo() {
    story.order(new Order.SetSweepLimit(LIMIT));
    long[] tops = {story.folder(20, 1)[0], story.folder(4, 1)[0]};
    var judge = story.judge().machine();

    judge.pause();
    long cut = drop(ROOT, tops);
    story.link(ROOT, tops[0]);
    judge.resume();

    assertWaitsBeyondTheWindow(cut, 5);
  }

  @ParameterizedTest
  @ValueSource(ints = {2 * LIMIT, MORE_THAN_A_BATCH})
  void aCutThatIsPastedLeavesNoQuestion(int documents) {
    story.order(new Order.SetSweepLimit(LIMIT));
    long[] folder = story.folder(documents, 1);
    long other = story.child(ROOT);

    whileCut(
        folder[0],
        () -> {
          story.unlink(ROOT, other);
          story.unlink(folder[0], folder[1]);
        },
        false);
    story.world.runFor(WINDOW_MS / 2);

    assertThat(waiting()).isEmpty();
    story.world.runFor(LONG_ENOUGH_MS);
    assertThat(story.present(folder[0], folder[1], other)).containsExactly(folder[0]);
  }

  /** The judge of 0.4.0 has passed the cut, and has pinned the folder until its paste. */
  @ParameterizedTest
  @ValueSource(ints = {4, MORE_THAN_A_BATCH})
  void aMoveThatTheLastReleaseLeftPinnedHidesNothingMore(int documents) {
    story.order(new Order.SetSweepLimit(LIMIT));
    long[] project = project(4, 4);
    long rest = story.folder(documents, 1)[0];
    story.commit(draft -> draft.unlink(ROOT, rest).link(project[0], rest));
    story.world.runFor(2_000);
    Judged last = story.oracle.verdicts().judged();
    var judge = story.judge().machine();

    judge.pause();
    long cut = story.unlink(ROOT, project[0]);
    dropOneByOne(project);
    var pin = new JudgeRecord.Pin(project[0], cut, story.link(ROOT, project[0]));
    story.oracle.verdicts().excuseUntilRebuilt();
    var pinned = new Judged(last.name() + 1, cut, last.reachable(), List.of(pin));
    story.forge(
        new LedgerCalls.Submit(
            new JudgeRecord.Verdict(
                last.name(), pinned, 0, List.of(), List.of(), new IdSet(), List.of())));
    judge.resume();
    story.world.runFor(WINDOW_MS + LONG_ENOUGH_MS);

    // The oracle's rule on lags would look for a question about the cut itself.
    Status status = story.forge(new Status.Get());
    assertThat(status.objectsReclaimed()).as("reclaimed unasked").isZero();
    assertThat(status.sweeps())
        .extracting(Status.Sweep::id, Status.Sweep::objects, Status.Sweep::awaitsApproval)
        .containsExactly(tuple(cut + 1, 20L, true));
    assertThat(story.oracle.verdicts().judged().reachable()).isEqualTo(last.reachable() - 20);
    assertThat(story.counted("safety_alarms")).isZero();
  }

  /**
   * Returns the cut. Unless the judge keeps up, it sees that, the commits and the paste at once.
   */
  private long whileCut(long folder, Runnable commits, boolean judgeKeepsUp) {
    story.world.runFor(2_000);
    var judge = story.judge().machine();
    if (!judgeKeepsUp) {
      judge.pause();
    }
    long cut = story.unlink(ROOT, folder);
    commits.run();
    story.link(ROOT, folder);
    judge.resume();
    return cut;
  }

  private void dropOneByOne(long[] project) {
    Arrays.stream(project).skip(1).forEach(part -> story.unlink(project[0], part));
  }

  private void passThrough(long folder, long[] project) {
    for (long part : Arrays.copyOfRange(project, 1, project.length)) {
      story.commit(draft -> draft.unlink(project[0], part).link(folder, part));
      story.unlink(folder, part);
    }
  }

  private void assertWaitsBeyondTheWindow(long commit, long objects) {
    story.world.runFor(WINDOW_MS);
    assertWaiting(commit, objects);
  }
}
