package winnow.simulator.story.sweep;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import org.junit.jupiter.api.Test;
import winnow.simulator.cluster.Node;

/** The judge's walk of a large commit. */
class SpreadSearchStoriesTest extends SpreadSearchStories {
  SpreadSearchStoriesTest() {
    super(false);
  }

  @Test
  void aLinkThatTheMarksDoNotKnowOfRaisesNoAlarm() {
    detachAndSearchMostOfIt();
    Node first = story.fleet.node(coordinator);
    story.world.wires().drop(message -> isRequest(message, "Read"));
    long linked = story.link(ROOT, linkNotWalkedBy(first));
    first.machine().crash();
    story.runUntilFloorPasses(linked);
    story.world.runFor(1_000);
    story.world.wires().heal();
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.counted("searches_resumed")).isPositive();
    assertThat(story.counted("safety_alarms")).as("alarms").isZero();
    assertThat(story.present(chain)).hasSize(LINKS);
  }

  /** Its sender has no more work, and its receiver has none yet. */
  @Test
  void aSearchDoesNotEndWhileABatchIsOnItsWay() {
    story.link(story.child(ROOT), chain[LINKS - 1]);
    detachAndSearchMostOfIt();
    story.world.wires().delay(message -> isRequest(message, "Deliver") ? 1_000 : 0);
    story.world.runFor(3_000);
    story.world.wires().heal();
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.counted("searches_spread")).isPositive();
    assertThat(story.present(chain)).hasSize(LINKS);
  }

  @Test
  void marksThatWereTakenOverKeepNoCandidate() {
    long[] list = story.newIds(2 * LINKS);
    long tail = list[list.length - 1];
    story.commit(
        draft -> {
          draft.create(list).link(ROOT, list[0]).link(ROOT, tail);
          for (int i = 1; i < list.length; i++) {
            draft.link(list[i - 1], list[i]);
          }
        });
    story.unlink(ROOT, tail);
    story.world.runUntil(() -> story.counted("searches_spread") > 0);
    story.world.runFor(2_000);
    story.fleet.node(coordinator).machine().crash();
    story.world.runUntil(() -> story.counted("searches_resumed") > 0);
    long retried = story.counted("verdicts_retried");
    long judged = story.oracle.verdicts().judged().through();

    story.world.runUntil(() -> story.oracle.verdicts().judged().through() > judged);

    assertThat(story.counted("verdicts_retried")).as("searches begun anew").isGreaterThan(retried);
  }
}
