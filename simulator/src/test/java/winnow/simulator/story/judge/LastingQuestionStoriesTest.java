package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import winnow.model.Role;
import winnow.model.SweepLimit;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.simulator.story.Story;
import winnow.world.Machine;

/** Neither a rebuild nor a move ends a question, shrinks it, or keeps it from being asked. */
class LastingQuestionStoriesTest extends RebuiltQuestionStories {
  private static final SweepLimit A_QUARTER = SweepLimit.parse("25%").orElseThrow();

  LastingQuestionStoriesTest() {
    super(new Story());
  }

  @Test
  void aRebuildDoesNotTakeAnAskedCommitForAMove() {
    story.order(new Order.SetGrace(10_000));
    story.order(new Order.SetSweepLimit(10));
    long cut = cutAndPasteWithoutItsFolders(project(4, 4));

    rebuild();

    assertWaiting(cut, 20);
  }

  @Test
  void aQuestionWhoseTopsAreBackKeepsTheRestAfterItsWindow() {
    story.order(new Order.SetSweepLimit(10));
    long cut = cutAndPasteWithoutItsFolders(project(4, 4));
    assertWaiting(cut, 20);

    rebuild();

    assertWaiting(cut, 20);
  }

  @Test
  void aQuestionThatWasAskedInsideAMoveOutlastsARebuild() {
    story.order(new Order.SetGrace(10_000));
    long[] project = project(2, 8);
    story.child(project[0]);
    duringAMoveOf(project[0], () -> drop(project[0], new long[] {project[1], project[2]}));
    long cut = story.oracle.verdicts().markOf(project[2]);
    story.order(new Order.SetSweepLimit(8));
    story.world.runFor(3_000);
    story.link(ROOT, project[1]);

    rebuild();
    long[] other = story.folder(2, 1);
    story.unlink(ROOT, other[0]);
    story.world.runFor(2 * LONG_ENOUGH_MS);

    assertThat(waiting()).extracting(Status.Sweep::id).containsExactly(cut);
    assertThat(story.status().objectsReclaimed()).isEqualTo(other.length);
  }

  @Test
  void soDoesWhatHasLeftItsTops() {
    assertAQuestionInAMoveKeepsEditedTrash();
  }

  @Test
  void aPauseKeepsADetachThatAMoveHides() {
    story.order(new Order.Pause("accident"));
    long[] folder = story.folder(3, 1);
    long page = story.child(ROOT);
    story.link(page, folder[1]);
    long hidden = duringAMoveOf(folder[0], () -> story.unlink(page, folder[1]));
    story.world.runFor(2 * LONG_ENOUGH_MS);

    assertUndone(hidden);
  }

  @Test
  void aLimitThatIsSetJustBeforeAResumeKeepsWhatThePauseKept() {
    long detach = detachThatFellDueInAPause();
    Machine judge = story.judge().machine();
    judge.pause();

    story.order(new Order.SetSweepLimit(10));
    story.order(new Order.Resume(0));
    story.world.runFor(2_500);
    judge.resume();

    assertWaiting(detach, 21);
    assertUndone(detach);
  }

  @Test
  void soDoesAHold() {
    long detach = detachThatFellDueInAPause();

    story.order(new Order.Hold("inquiry", 600_000));
    story.order(new Order.Resume(0));
    story.world.runFor(LONG_ENOUGH_MS);

    assertUndone(detach);
  }

  @Test
  void soDoCollectorsThatAreDown() {
    long top = story.folder(20, 1)[0];
    story.order(new Order.SetGrace(10_000));
    long detach = story.unlink(ROOT, top);
    story.world.runFor(1_000);

    story.fleet.nodes(Role.COLLECTOR).forEach(node -> node.machine().crash());
    story.world.runFor(2 * LONG_ENOUGH_MS);

    assertUndone(detach);
  }

  @Test
  void soDoesARebuild() {
    long top = story.folder(20, 1)[0];
    story.world.wires().drop(message -> is("GetBuild", message.request()));
    long detach = story.unlink(ROOT, top);

    story.order(new Order.Rebuild());
    story.world.runFor(LONG_ENOUGH_MS);

    assertUndone(detach);
  }

  private long detachThatFellDueInAPause() {
    story.order(new Order.Pause("accident"));
    long detach = story.unlink(ROOT, story.folder(20, 1)[0]);
    story.world.runFor(LONG_ENOUGH_MS);
    return detach;
  }

  private void assertUndone(long commit) {
    var undo = story.client.undo(story.ask(story.client::newTicket), commit, false);

    assertThatCode(() -> story.ask(undo)).as("the undo fails").doesNotThrowAnyException();
  }

  @Test
  void aShareDoesNotCountAFolderThatIsCut() {
    long archive = story.folder(100, 1)[0];
    long site = story.folder(19, 1)[0];
    story.order(new Order.SetSweepLimit(A_QUARTER));

    assertWaiting(duringAMoveOf(archive, () -> story.unlink(ROOT, site)), 20);
  }

  @Test
  void norDoesAShareThatIsSetAfterALargeDetach() {
    assertAskedUnderALaterShare(1_000);
  }

  @Test
  void norDoesOneThatIsSetAfterASmallDetach() {
    assertAskedUnderALaterShare(20);
  }

  @Test
  void butItDoesNotAskAboutADetachThatWasWithinIt() {
    story.order(new Order.SetGrace(10_000));
    project(10, 10);
    long[] tops = folders(2, 19);
    duringAMoveOf(tops[0], () -> story.unlink(ROOT, tops[1]));

    story.order(new Order.SetSweepLimit(A_QUARTER));
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.status().objectsReclaimed()).isEqualTo(20);
  }

  @Test
  void smallDetachesThatFellDueInAPauseNeedNoApprovalAfterARebuild() {
    story.order(new Order.SetSweepLimit(10));
    detachInAPauseAndRebuild();

    story.order(new Order.Resume(0));
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.status().objectsReclaimed()).isEqualTo(30);
  }

  @Test
  void norDoTheyBesideAnotherQuestion() {
    story.order(new Order.SetSweepLimit(10));
    long large = story.unlink(ROOT, story.folder(20, 1)[0]);
    detachInAPauseAndRebuild();

    story.order(new Order.Resume(0));
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.status().objectsReclaimed()).isEqualTo(30);
    assertThat(waiting()).extracting(Status.Sweep::id).containsExactly(large);
  }

  @Test
  void norUnderALaterLimitThatOnlyAnEarlierDetachWasPast() {
    story.unlink(ROOT, story.folder(20, 1)[0]);
    story.world.runFor(LONG_ENOUGH_MS);
    detachInAPauseAndRebuild();

    story.order(new Order.SetSweepLimit(10));
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(waiting()).isEmpty();
  }

  @Test
  void butTheyWaitForALimitThatIsLowerThanEach() {
    story.order(new Order.SetSweepLimit(10));
    detachInAPauseAndRebuild();

    story.order(new Order.SetSweepLimit(4));
    story.order(new Order.Resume(0));
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.status().objectsReclaimed()).isZero();
  }

  @Test
  void aLimitThatIsLoweredBetweenTwoRebuildsAppliesToWhatTheFirstDidNotReplay() {
    story.order(new Order.SetGrace(10_000));
    long[] folder = story.folder(20, 1);
    story.unlink(ROOT, folder[0]);
    story.world.runFor(1_000);
    story.world.wires().drop(message -> is("GetEvents", message.request()));
    rebuild();

    story.order(new Order.SetSweepLimit(10));
    story.world.runFor(LONG_ENOUGH_MS);
    rebuild();
    story.world.wires().heal();
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(folder)).hasSize(folder.length);
  }

  private void detachInAPauseAndRebuild() {
    story.order(new Order.Pause("checking"));
    Arrays.stream(folders(6, 4)).forEach(top -> story.unlink(ROOT, top));
    story.world.runFor(LONG_ENOUGH_MS);
    rebuild();
  }

  private void assertAskedUnderALaterShare(int objects) {
    story.order(new Order.SetGrace(10_000));
    long archive = story.folder(4 * objects, 1)[0];
    long site = story.folder(objects - 1, 1)[0];
    long dropped = duringAMoveOf(archive, () -> story.unlink(ROOT, site));

    story.order(new Order.SetSweepLimit(A_QUARTER));

    assertWaiting(dropped, objects);
  }

  private long cutAndPasteWithoutItsFolders(long[] project) {
    story.child(project[0]);
    long cut = story.unlink(ROOT, project[0]);
    story.world.runUntil(() -> story.oracle.verdicts().judged().through() >= cut);
    Arrays.stream(project).skip(1).forEach(folder -> story.unlink(project[0], folder));
    story.link(ROOT, project[0]);
    story.runUntil(LedgerRecord.Recount.class::isInstance);
    return cut;
  }
}
