package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.collector.index.CollectorTuning;
import winnow.model.message.Order;
import winnow.simulator.cluster.Layout;
import winnow.simulator.story.Story;

/** At cluster version 4 the ledger has only the tops and the count of each question. */
class QuestionsInAnUpgradeStoriesTest extends RebuiltQuestionStories {
  QuestionsInAnUpgradeStoriesTest() {
    super(
        new Story(
            1,
            new Layout(3, 0, 3, 3, 2, 4, Story.GRACE_MS, CollectorTuning.STANDARD)
                .atClusterVersion(4)));
  }

  @Test
  void aHalfSpentWindowGoesOnThroughRestartsAndTheFinalizing() {
    story.order(new Order.SetGrace(120_000));
    long document = story.child(ROOT);
    story.unlink(ROOT, document);
    story.world.runFor(60_000);

    story.restart(story.fleet.nodes());
    story.world.runFor(5_000);
    story.order(new Order.FinalizeUpgrade(5));
    rebuild();

    story.world.runFor(40_000);
    assertThat(story.present(document)).containsExactly(document);
    story.world.runFor(30_000);
    assertThat(story.present(document)).isEmpty();
  }

  @Test
  void aDetachFromBeforeTheUpgradeKeepsItsCommitThroughARebuild() {
    story.order(new Order.Pause("checking"));
    long document = story.child(ROOT);
    long detach = story.unlink(ROOT, document);
    story.world.runFor(LONG_ENOUGH_MS);

    finalizeUpgrade();
    rebuild();

    assertThat(story.ask(() -> story.client.explain(document)).detachment().commit())
        .isEqualTo(detach);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEditThatKeepsTheCountGivesNothingToAnotherApproval(boolean isFinalized) {
    story.order(new Order.SetSweepLimit(10));
    long[] folder = story.folder(20, 1);
    long detach = story.unlink(ROOT, folder[0]);
    long fresh = story.newId();
    story.commit(draft -> draft.create(fresh).link(folder[0], fresh).unlink(folder[0], folder[1]));
    story.world.runFor(LONG_ENOUGH_MS);
    if (isFinalized) {
      finalizeUpgrade();
    }

    rebuild();
    assertThat(waiting()).hasSize(isFinalized ? 1 : 2);
    approveAllBut(detach);
    finalizeUpgrade();
    rebuild();
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(folder)).hasSize(folder.length);
    story.order(new Order.Approve(detach));
    story.world.runFor(LONG_ENOUGH_MS);
    assertThat(story.present(folder)).isEmpty();
  }

  @Test
  void anUndoneDetachKeepsWhatMayBeItsRestUntilThatIsApproved() {
    story.order(new Order.SetSweepLimit(10));
    story.order(new Order.Pause("checking"));
    long other = story.child(ROOT);
    long[] folder = story.folder(20, 1);
    story.unlink(ROOT, other);
    long detach = story.unlink(ROOT, folder[0]);
    story.link(ROOT, folder[1]);
    story.world.runFor(LONG_ENOUGH_MS);
    rebuild();
    story.order(new Order.Resume(0));
    approveAllBut(detach);
    assertThat(story.status().blockers())
        .anyMatch(line -> line.contains("nothing that was detached"));

    story.link(ROOT, folder[0]);
    story.world.runFor(LONG_ENOUGH_MS);

    assertWaiting(detach, 1);
    story.order(new Order.Approve(detach));
    story.world.runFor(LONG_ENOUGH_MS);
    assertThat(waiting()).isEmpty();
    assertThat(story.present(other)).isEmpty();
    assertThat(story.present(folder)).hasSize(folder.length);
  }

  @Test
  void itsQuestionEndsIfNothingThatOldIsLeft() {
    story.order(new Order.SetSweepLimit(10));
    long top = story.folder(20, 1)[0];
    assertWaiting(story.unlink(ROOT, top), 21);
    rebuild();

    story.link(ROOT, top);
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.status().blockers()).isEmpty();
  }

  @Test
  void aQuestionThatWasAskedInsideAMoveKeepsWhatHasLeftItsTops() {
    assertAQuestionInAMoveKeepsEditedTrash();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/rebuild-in-a-pause-asked-about-small-detaches.md",
      withExceptions = AssertionError.class)
  void aSmallDetachBesideAQuestionNeedsNoApprovalAfterARebuild() {
    story.order(new Order.Pause("checking"));
    story.unlink(ROOT, story.child(ROOT));
    story.order(new Order.SetSweepLimit(10));
    long large = story.unlink(ROOT, story.folder(20, 1)[0]);
    assertWaiting(large, 21);

    rebuild();

    assertWaiting(large, 21);
  }

  @Test
  void aQuestionWhoseTopsAreBackKeepsItsOwnCommit() {
    story.order(new Order.SetSweepLimit(10));
    story.order(new Order.Pause("checking"));
    story.unlink(ROOT, story.child(ROOT));
    long[] project = project(1, 20);
    long detach = story.unlink(ROOT, project[0]);
    assertWaiting(detach, 22);
    story.commit(draft -> draft.unlink(project[0], project[1]).link(ROOT, project[0]));
    assertWaiting(detach, 21);

    rebuild();
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(waiting()).anyMatch(question -> question.id() == detach);
  }

  @Test
  void aRelinkOfOnlyTheTopFreesNoOtherApproval() {
    story.order(new Order.SetSweepLimit(10));
    story.order(new Order.Pause("checking"));
    story.unlink(ROOT, story.child(ROOT));
    long[] project = project(1, 20);
    long detach = story.unlink(ROOT, project[0]);
    story.unlink(project[0], project[1]);
    story.world.runFor(LONG_ENOUGH_MS);
    rebuild();
    story.order(new Order.Resume(0));
    approveAllBut(detach);

    story.link(ROOT, project[0]);
    story.restart(story.fleet.nodes());

    story.world.runFor(LONG_ENOUGH_MS);
    assertThat(story.status().objectsReclaimed()).isZero();
    story.order(new Order.Approve(detach));
    story.world.runFor(LONG_ENOUGH_MS);
    assertThat(story.status().objectsReclaimed()).isEqualTo(22);
  }

  @Test
  void laterDetachesGoWhileAnInheritedQuestionStands() {
    story.order(new Order.SetSweepLimit(10));
    long large = story.unlink(ROOT, story.folder(20, 1)[0]);
    assertWaiting(large, 21);
    rebuild();

    story.unlink(ROOT, story.child(ROOT));
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.status().objectsReclaimed()).isEqualTo(1);
  }

  private void finalizeUpgrade() {
    story.order(new Order.FinalizeUpgrade(5));
    story.world.runFor(3_000);
  }
}
