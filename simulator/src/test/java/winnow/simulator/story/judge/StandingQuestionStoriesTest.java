package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.model.Role;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.message.ExplainCalls.Pending;
import winnow.model.message.ExplainCalls.Subtree;
import winnow.model.message.LimitCalls;
import winnow.model.message.Order;

/** While a question stands, the status tells the truth about it, and no work piles up behind it. */
class StandingQuestionStoriesTest extends SweepLimitStories {
  @Test
  @ExpectedToFail(
      value = "journal/bugs/rebuild-past-the-judge-asks.md",
      withExceptions = AssertionError.class)
  void anOrderedRebuildAsksNothingThoughTheJudgeIsAWindowBehind() {
    assertRebuildAsksNothing(false);
  }

  @Test
  void norDoesItUnderAHold() {
    assertRebuildAsksNothing(true);
  }

  private void assertRebuildAsksNothing(boolean isHeld) {
    story.order(new Order.SetSweepLimit(10));
    long[] folder = story.folder(20, 1);
    story.world.runFor(LONG_ENOUGH_MS);
    if (isHeld) {
      story.order(new Order.Hold("rebuild", 20_000, 0, false));
    }
    story.world.wires().drop(message -> is("GetEvents", message.request()));
    story.unlink(folder[0], folder[1]);
    story.world.runFor(6_000);
    story.order(new Order.Rebuild());
    story.runUntil(Notice.Rebuild.class::isInstance);
    story.world.wires().heal();
    story.world.runFor(3 * LONG_ENOUGH_MS);

    assertThat(waiting()).isEmpty();
    assertThat(story.present(folder[1])).isEmpty();
  }

  @Test
  void candidatesThatAreSettledWhileAQuestionStandsAreNotSweptAgain() {
    long[] large = story.folder(20, 1);
    askAndThenSettleManyCandidates(large[0]);
    long[] small = story.folder(2, 1);

    story.restart(story.fleet.nodes(Role.COLLECTOR));
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.counted("candidates_kept")).isZero();
    story.unlink(ROOT, small[0]);
    story.order(new Order.Approve(waiting().getFirst().id()));
    story.world.runFor(LONG_ENOUGH_MS);
    assertThat(story.status().objectsReclaimed()).isEqualTo(large.length + small.length);
  }

  @Test
  void candidatesThatAreSettledWhileAQuestionStandsDoNotFillAPreview() {
    long top = story.folder(20, 1)[0];
    askAndThenSettleManyCandidates(top);

    Pending pending = story.ask(() -> story.client.preview(0, 100));

    assertThat(pending.complete()).isTrue();
    assertThat(pending.subtrees()).extracting(Subtree::top).containsExactly(top);
  }

  @Test
  void theLagLeavesOutTheWaitForAnAnswerButNotOtherOrphans() {
    story.order(new Order.SetSweepLimit(10));
    long dropped = story.unlink(ROOT, story.folder(20, 1)[0]);
    story.runUntilFloorPasses(dropped);
    assertWaiting(dropped, 21);
    assertThat(story.status().reclaimLagMs()).isLessThan(3_000);

    story.order(new Order.Pause("so that due work waits"));
    story.runUntilFloorPasses(story.unlink(ROOT, story.child(ROOT)));
    story.world.runFor(LONG_ENOUGH_MS);
    assertThat(story.status().reclaimLagMs())
        .isBetween(LONG_ENOUGH_MS - 2_000, LONG_ENOUGH_MS + 2_000);

    story.order(new Order.Resume());
    story.order(new Order.Approve(dropped));
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.status().reclaimLagMs()).isLessThan(1_000);
  }

  private void askAndThenSettleManyCandidates(long top) {
    story.order(new Order.SetSweepLimit(10));
    long[] shared = story.folder(400, 1);
    story.commit(draft -> draft.write(ROOT).addAll(draft.write(shared[0])));
    assertWaiting(story.unlink(ROOT, top), 21);
    empty(shared);
    story.world.runFor(LONG_ENOUGH_MS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theCountFollowsRelinksThatNoSweepSees(boolean afterARebuild) {
    story.order(new Order.SetSweepLimit(10));
    long[] project = project(2, 4);
    long other = story.folder(4, 1)[0];
    long dropped = drop(ROOT, new long[] {project[0], other});
    assertWaiting(dropped, 16);
    story.order(afterARebuild ? new Order.Rebuild() : new Order.Pause("to relink"));
    assertWaiting(dropped, 16);

    story.link(ROOT, other);
    assertWaiting(dropped, 11);
    story.link(ROOT, project[1]);
    assertWaiting(dropped, 6);
  }

  @Test
  void aRelinkEndsAQuestionSoonHoweverLongItsReviewTakes() {
    story.order(new Order.SetSweepLimit(10));
    long top = ring(400)[0];
    story.unlink(ROOT, top);
    story.runUntil(LedgerRecord.AskApproval.class::isInstance);
    story.world.wires().delay(message -> is("GetRemains", message.request()) ? 20 : 0);
    story.world.runFor(2 * LONG_ENOUGH_MS);

    story.link(ROOT, top);
    story.world.runFor(5_000);

    assertThat(waiting()).isEmpty();
  }

  @Test
  void aLateReviewAsksNothingAboutWhatHasBeenApproved() {
    long[] ring = ring(12);
    story.link(ROOT, ring[1]);
    story.order(new Order.SetSweepLimit(10));
    story.world.wires().delay(message -> message.request() instanceof LimitCalls.Ask ? 1_800 : 0);
    long dropped = drop(ROOT, new long[] {ring[0], ring[1]});
    story.world.runUntil(() -> story.oracle.verdicts().judged().through() >= dropped);
    story.world.runFor(1_000);

    story.order(new Order.Approve(dropped));
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(ring)).isEmpty();
    assertThat(waiting()).isEmpty();
  }
}
