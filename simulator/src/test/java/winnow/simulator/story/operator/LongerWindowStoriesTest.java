package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.log.SweepRecord;
import winnow.model.message.Order;
import winnow.model.message.SweepStep;
import winnow.simulator.story.Story;

/** Whatever still exists when the window is lengthened gets the longer window. */
class LongerWindowStoriesTest {
  private static final long LONGER_MS = 60_000;

  private Story story = new Story();
  private long[] folder = story.folder(5, 1);

  @Test
  void anOrphanWhoseWindowEndedInAPauseStaysAndThenGoes() {
    long detach = lengthenInAPause();

    story.world.runFor(LONGER_MS / 2);

    assertThat(story.present(folder)).hasSize(folder.length);
    long leftMs = story.ask(() -> story.client.windowLeftMs(detach));
    assertThat(leftMs).isBetween(LONGER_MS / 4, LONGER_MS / 2);
    assertThat(story.status().reclaimLagMs()).isZero();
    story.world.runFor(leftMs - 500);
    assertThat(story.present(folder)).hasSize(folder.length);
    story.world.runFor(LONGER_MS / 2 - (leftMs - 500));
    assertThat(story.present(folder)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 3, 4, 5, 6, 7})
  void itGoesAsSoonAsTheLongerWindowEnds(long seed) {
    story = new Story(seed, 3, 3);
    folder = story.folder(5, 1);
    long detach = lengthenInAPause();

    story.world.runFor(story.ask(() -> story.client.windowLeftMs(detach)) + 500);

    assertThat(story.present(folder)).isEmpty();
  }

  /** By the longer window it fell due under the hold, and has waited ever since that ended. */
  @Test
  void theTimeThatItAddsUnderAHoldIsTakenOffTheLagOnlyOnce() {
    story.order(new Order.Pause(""));
    story.runUntilFloorPasses(story.unlink(ROOT, folder[0]));
    story.world.runFor(3_000);
    story.order(new Order.Hold("export", 40_000));
    story.world.runFor(40_000 + 25_000);

    story.order(new Order.SetGrace(Story.GRACE_MS + 20_000));
    story.world.runFor(2_000);

    assertThat(story.status().reclaimLagMs()).isBetween(25_000L, 29_000L);
  }

  @Test
  void itsDetachCanStillBeUndone() {
    long detach = lengthenInAPause();
    story.world.runFor(LONGER_MS / 2);

    story.ask(story.client.undo(story.ask(story.client::newTicket), detach, false));

    story.settle();
    assertThat(story.present(folder)).hasSize(folder.length);
  }

  @Test
  void shorteningTheWindowAgainLetsItGo() {
    lengthenInAPause();

    story.order(new Order.SetGrace(Story.GRACE_MS));
    story.world.runFor(5_000);

    assertThat(story.present(folder)).isEmpty();
  }

  @Test
  void aSetThatIsSealedAlreadyStays() {
    story.world.wires().delay(message -> message.request() instanceof SweepStep ? 100 : 0);
    story.unlink(ROOT, folder[0]);
    story.runUntil(SweepRecord.Seal.class::isInstance);

    story.order(new Order.SetGrace(LONGER_MS));
    story.world.runFor(LONGER_MS / 2);

    assertThat(story.present(folder)).hasSize(folder.length);
  }

  @Test
  void theLagLosesOnlyTheTimeThatWasAdded() {
    long lagMs = fallBehind();

    story.order(new Order.SetGrace(Story.GRACE_MS + 5_000));
    story.world.runFor(8_000);

    assertThat(story.status().reclaimLagMs()).isBetween(lagMs + 2_000, lagMs + 4_000);
  }

  @Test
  void shorteningTheWindowAgainBringsTheLagBack() {
    long lagMs = fallBehind();
    story.order(new Order.SetGrace(LONGER_MS));
    story.world.runFor(5_000);

    story.order(new Order.SetGrace(Story.GRACE_MS));

    assertThat(story.status().reclaimLagMs()).isBetween(lagMs - 1_000, lagMs + 1_000);
  }

  private long fallBehind() {
    story.world.wires().drop(message -> message.request() instanceof SweepStep);
    story.unlink(ROOT, folder[0]);
    story.world.runFor(Story.GRACE_MS + 25_000);
    long lagMs = story.status().reclaimLagMs();
    assertThat(lagMs).isGreaterThan(20_000);
    return lagMs;
  }

  private long lengthenInAPause() {
    long detach = story.unlink(ROOT, folder[0]);
    story.order(new Order.Pause("accident"));
    story.world.runFor(5 * Story.GRACE_MS);
    story.order(new Order.SetGrace(LONGER_MS));
    story.order(new Order.Resume(0));
    return detach;
  }
}
