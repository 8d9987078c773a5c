package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import winnow.model.Role;
import winnow.model.message.Order;
import winnow.model.message.UndoCalls;
import winnow.simulator.cluster.Node;
import winnow.simulator.oracle.Life;

/** What dropping commits replaced stays while their orphans wait, and nothing else does. */
class PruningFloorStoriesTest extends RescueStories {
  enum Floor {
    MOVING,
    HELD,
    BEHIND_A_LONGER_WINDOW
  }

  private final long[] folder = story.folder(40, 200);
  private final long parent = folder[0];
  private final Life.Version original = newest(parent);

  @Test
  void storesThatRestartAskTheLeaderNothingAboutWhatTheyKeep() {
    List<Object> asked = new ArrayList<>();
    story
        .world
        .wires()
        .watch(
            it -> {
              if (it.request() instanceof UndoCalls.GetKept) {
                asked.add(it.request());
              }
            });
    story.order(new Order.Pause("accident"));
    long tid = story.unlink(parent, folder[1]);
    story.world.runFor(20_000);

    story.restart(story.fleet.nodes(Role.STORE));
    story.world.runFor(20_000);

    assertThat(asked).isEmpty();
    assertThat(undo(tid, false).written()).containsExactly(parent);
  }

  @Test
  void aJudgeThatIsDownKeepsOnlyWhatDroppingCommitsReplacedAlsoInANewCopy() {
    story.order(new Order.SetSweepLimit(10));
    story.order(new Order.SetGrace(60_000));
    stopCollectors();
    Life.Version saved = newest(folder[9]);
    long tid = story.unlink(parent, folder[1]);
    story.commit(draft -> draft.write(folder[9]));
    Node store = story.fleet.node("store-1");
    store.machine().crash();
    store.machine().disk().wipe();
    store.start();
    story.world.runFor(460_000);

    assertThat(isOnDisk(saved)).as("what a plain save replaced").isFalse();
    assertThat(story.status().erasureLagMs()).isBetween(395_000L, 430_000L);
    assertThat(story.status().blockers()).anyMatch(it -> it.endsWith("with the sweep limit"));
    assertThat(undo(tid, false).written()).containsExactly(parent);
  }

  @ParameterizedTest
  @EnumSource
  void newCopiesGoOnCountingTheErasureLagUntilTheBodyIsErased(Floor floor) {
    story.order(new Order.Pause("accident"));
    story.unlink(parent, folder[1]);
    story.world.runFor(30_000);
    switch (floor) {
      case MOVING -> {}
      case HELD -> story.order(new Order.Hold("legal", 3_600_000));
      case BEHIND_A_LONGER_WINDOW -> story.order(new Order.SetGrace(3_600_000));
    }
    story.world.runFor(70_000);
    for (Node store : story.fleet.nodes(Role.STORE)) {
      store.wipe();
      store.start();
      story.world.runFor(10_000);
      story.rest.await("health", () -> story.status().healthy());
    }
    assertThat(isOnDisk(original)).isTrue();
    assertThat(story.status().erasureLagMs()).isBetween(125_000L, 140_000L);

    switch (floor) {
      case MOVING -> {}
      case HELD -> story.order(new Order.ReleaseHold("legal"));
      case BEHIND_A_LONGER_WINDOW -> story.order(new Order.SetGrace(2_000));
    }
    story.order(new Order.Resume());
    story.world.runFor(30_000);
    assertThat(isOnDisk(original)).isFalse();
    assertThat(story.status().erasureLagMs()).isLessThan(10_000);
  }

  @Test
  void aResumeKeepsADetachUntilItsOrphansHaveGone() {
    story.order(new Order.Pause("accident"));
    long tid = story.unlink(parent, folder[1]);
    story.world.runFor(400_000);
    stopCollectors();

    story.order(new Order.Resume());
    story.world.runFor(60_000);

    assertThat(undo(tid, false).written()).containsExactly(parent);
  }

  @Test
  void electionsDoNotProlongTheWaitForCollectorsThatAreDown() {
    story.unlink(parent, folder[1]);
    story.world.runFor(300);
    stopCollectors();

    for (int i = 0; i < 4; i++) {
      story.world.runFor(100_000);
      story.restart(story.fleet.nodes(Role.LEDGER));
    }
    story.world.runFor(20_000);

    assertThat(isOnDisk(original)).isFalse();
  }

  @Test
  void theFloorMovesFromOneQuestionToTheNextWhileCommitsGoOn() {
    long[] other = story.folder(40, 200);
    story.order(new Order.SetSweepLimit(10));
    long first = story.commit(draft -> draft.write(parent).clear());
    story.world.runFor(1_000);
    long second = story.unlink(ROOT, other[0]);
    story.world.runFor(20_000);

    story.order(new Order.Approve(first));
    for (int i = 0; i < 100; i++) {
      story.commit(draft -> draft.write(parent));
      story.world.runFor(300);
    }

    assertThat(isOnDisk(original)).isFalse();
    assertThat(undo(second, false).written()).containsExactly(ROOT);
  }
}
