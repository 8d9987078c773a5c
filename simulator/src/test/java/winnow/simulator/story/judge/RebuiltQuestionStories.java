package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static winnow.simulator.story.Story.ROOT;

import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.simulator.story.Story;
import winnow.world.Machine;

/** A rebuild gives each question its own orphans, at every cluster version. */
abstract class RebuiltQuestionStories extends SweepLimitStories {
  RebuiltQuestionStories(Story story) {
    super(story);
  }

  @Test
  void aQuestionKeepsAllItsTopsThroughRebuilds() {
    story.order(new Order.SetSweepLimit(250));
    long[] folder = story.folder(300, 1);
    long emptied = empty(folder);
    assertWaiting(emptied, 300);
    rebuild();
    assertWaiting(emptied, 300);

    var rows = story.ask(() -> story.client.preview(0, 1_000)).subtrees();
    story.commit(draft -> rows.forEach(row -> draft.link(folder[0], row.top())));
    assertWaiting(emptied, 300L - rows.size());

    rebuild();
    assertWaiting(emptied, 300L - rows.size());
  }

  @Test
  void severalQuestionsKeepTheirOrphansAndTheirUndo() {
    story.order(new Order.SetSweepLimit(10));
    long[] first = story.folder(20, 1);
    long[] second = story.folder(30, 1);
    story.link(first[1], second[1]);
    long approved = empty(first);
    long refused = empty(second);
    story.world.runFor(LONG_ENOUGH_MS);

    rebuild();
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(waiting())
        .extracting(Status.Sweep::id, Status.Sweep::objects)
        .containsExactly(tuple(approved, 20L), tuple(refused, 30L));
    story.order(new Order.Approve(approved));
    story.world.runFor(LONG_ENOUGH_MS);
    story.ask(story.client.undo(story.ask(story.client::newTicket), refused, false));
    story.settle();
    assertThat(story.present(first)).containsExactly(first[0]);
    assertThat(story.present(second)).hasSize(second.length);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void olderGarbageThatRefersIntoADetachDoesNotTakeItInLaterRebuilds(int referent) {
    story.order(new Order.SetSweepLimit(10));
    story.order(new Order.Pause("checking"));
    long[] folder = story.folder(20, 1);
    story.link(folder[1], folder[referent]);
    story.unlink(folder[0], folder[1]);
    long detach = story.unlink(ROOT, folder[0]);
    story.world.runFor(LONG_ENOUGH_MS);

    for (int rebuilds = 0; rebuilds < 3; rebuilds++) {
      rebuild();
      story.world.runFor(LONG_ENOUGH_MS);
      assertThat(waiting()).extracting(Status.Sweep::objects).isEqualTo(List.of(20L));
    }

    story.order(new Order.Resume(0));
    approveAllBut(detach);
    assertThat(story.present(folder)).hasSize(20);
    story.order(new Order.Approve(detach));
    story.world.runFor(LONG_ENOUGH_MS);
    assertThat(story.present(folder)).isEmpty();
  }

  @Test
  void anEditedDetachKeepsWhatAnEarlierOneRefersTo() {
    story.order(new Order.SetSweepLimit(10));
    long[] first = story.folder(20, 1);
    long[] second = story.folder(30, 1);
    story.link(first[1], second[1]);
    long earlier = story.unlink(ROOT, first[0]);
    long edited = story.unlink(ROOT, second[0]);
    story.unlink(second[0], second[2]);
    story.world.runFor(LONG_ENOUGH_MS);

    rebuild();
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(waiting()).extracting(Status.Sweep::id).startsWith(earlier, edited);
    assertThat(waiting())
        .extracting(Status.Sweep::objects)
        .as("the two detaches, and what has left the tops")
        .isEqualTo(List.of(21L, 31L));
    assertThat(story.ask(() -> story.client.explain(second[1])).detachment().commit())
        .as("the commit of what both refer to")
        .isEqualTo(edited);
  }

  @Test
  void anApprovalDoesNotTakeWhatHasLeftTheTopsOfAnotherQuestion() {
    story.order(new Order.SetSweepLimit(10));
    long[] first = story.folder(20, 1);
    long[] second = story.folder(20, 1);
    story.link(first[1], second[1]);
    long approved = story.unlink(ROOT, first[0]);
    story.unlink(ROOT, second[0]);
    story.unlink(second[0], second[1]);
    story.world.runFor(LONG_ENOUGH_MS);
    rebuild();

    story.order(new Order.Approve(approved));
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(second)).as("kept").hasSize(second.length);
  }

  @Test
  void norDoesAQuestionThatAHigherLimitHasEnded() {
    story.order(new Order.SetSweepLimit(10));
    story.order(new Order.Pause("checking"));
    long small = story.folder(20, 1)[0];
    long[] large = story.folder(30, 1);
    story.link(small, large[1]);
    story.unlink(ROOT, small);
    story.unlink(ROOT, large[0]);
    story.unlink(large[0], large[1]);
    story.world.runFor(LONG_ENOUGH_MS);
    story.order(new Order.SetSweepLimit(25));

    rebuild();
    story.order(new Order.Resume(0));
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(large)).hasSize(large.length);
  }

  @Test
  void whatHasLeftTheTopsWaitsAmongOtherOldGarbage() {
    long[] folder = story.folder(20, 1);

    detachAndEditAmongOtherOldGarbage(folder);

    assertThat(story.present(folder)).hasSize(folder.length);
  }

  @Test
  void whatHasLeftTheTopsWaitsForTheApprovalOfItsOwnDetach() {
    long[] folder = story.folder(20, 1);
    long detach = detachAndEditAmongOtherOldGarbage(folder);

    approveAllBut(detach);

    assertThat(story.present(folder)).hasSize(folder.length);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatPassesThroughAFolderThatIsCutGoesOnWaiting(boolean isAskedFirst) {
    story.order(new Order.SetGrace(10_000));
    story.order(new Order.SetSweepLimit(10));
    long moved = story.folder(2, 1)[0];
    long[] project = project(3, 4);
    story.world.runFor(1_000);
    Machine judge = story.judge().machine();
    if (!isAskedFirst) {
      judge.pause();
    }
    long detach = story.unlink(ROOT, project[0]);
    if (isAskedFirst) {
      story.world.runFor(2_000);
      judge.pause();
    }

    story.unlink(ROOT, moved);
    story.commit(draft -> draft.unlink(project[0], project[1]).link(moved, project[1]));
    story.unlink(moved, project[1]);
    story.link(ROOT, moved);
    judge.resume();

    assertWaiting(detach, 16);
  }

  void approveAllBut(long detach) {
    waiting().stream()
        .filter(question -> question.id() != detach)
        .forEach(question -> story.order(new Order.Approve(question.id())));
    story.world.runFor(LONG_ENOUGH_MS);
  }

  private long detachAndEditAmongOtherOldGarbage(long[] folder) {
    story.order(new Order.SetSweepLimit(10));
    story.order(new Order.Pause("checking"));
    story.unlink(ROOT, story.child(ROOT));
    long detach = story.unlink(ROOT, folder[0]);
    story.unlink(folder[0], folder[1]);
    story.world.runFor(LONG_ENOUGH_MS);
    rebuild();

    story.order(new Order.Resume(0));
    story.world.runFor(LONG_ENOUGH_MS);
    return detach;
  }

  void assertAQuestionInAMoveKeepsEditedTrash() {
    story.order(new Order.SetGrace(10_000));
    long moved = story.folder(2, 1)[0];
    long[] folder = story.folder(10, 1);
    story.commit(draft -> draft.unlink(ROOT, folder[0]).link(moved, folder[0]));
    duringAMoveOf(moved, () -> story.unlink(moved, folder[0]));
    long cut = story.oracle.verdicts().markOf(folder[0]);
    story.order(new Order.SetSweepLimit(8));
    story.unlink(folder[0], folder[1]);
    story.world.runFor(3_000);

    rebuild();
    story.world.runFor(LONG_ENOUGH_MS);
    approveAllBut(cut);

    assertThat(story.present(folder)).hasSize(folder.length);
  }

  /** The judge sees the cut, the commit and the paste together. Returns the commit's TID. */
  long duringAMoveOf(long folder, LongSupplier commit) {
    story.world.runFor(1_000);
    Machine judge = story.judge().machine();
    judge.pause();
    story.unlink(ROOT, folder);
    long tid = commit.getAsLong();
    long paste = story.link(ROOT, folder);
    judge.resume();
    story.world.runUntil(() -> story.oracle.verdicts().judged().through() >= paste);
    return tid;
  }
}
