package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static winnow.simulator.story.Story.ROOT;

import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.collector.index.CollectorTuning;
import winnow.model.log.Notice;
import winnow.model.log.SweepRecord;
import winnow.model.message.Order;
import winnow.simulator.cluster.Layout;
import winnow.simulator.story.Story;

class HoldStoriesTest {
  private final Story story = new Story();

  @Test
  void aHoldWhoseOwnerDiedIsNamedAsTheBlockerAndThenExpires() {
    long x = story.child(ROOT);
    story.order(new Order.Hold("nightly-export", 30_000));
    story.unlink(ROOT, x);

    story.world.runFor(20_000);
    assertThat(story.present(x)).containsExactly(x);
    assertThat(story.status().blockers()).anyMatch(blocker -> blocker.contains("nightly-export"));

    story.settle();
    assertThat(story.present(x)).isEmpty();
    assertThat(story.status().holds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -86_400_000, 86_400_000})
  void whatIsLeftOfAWindowIsToldTrulyWhateverTheTimeOfDayDoes(long jumpMs) {
    story.order(new Order.SetGrace(60_000));
    long x = story.child(ROOT);
    long detached = story.unlink(ROOT, x);
    story.fleet.nodes().forEach(node -> node.machine().jumpClock(jumpMs));
    story.world.runFor(20_000);

    long leftMs = story.ask(() -> story.client.windowLeftMs(detached));
    story.world.runFor(leftMs - 500);
    assertThat(story.present(x)).containsExactly(x);
    story.world.runFor(1_500);
    assertThat(story.present(x)).isEmpty();
    assertThat(story.ask(() -> story.client.windowLeftMs(detached))).isZero();
  }

  @Test
  void aHoldKeepsWhatWasOverdueWhenItWasTaken() {
    long x = story.child(ROOT);
    story.order(new Order.Pause("looking"));
    story.runUntilFloorPasses(story.unlink(ROOT, x));
    story.order(new Order.Hold("legal", 3_600_000));
    story.order(new Order.Resume());

    story.world.runFor(60_000);

    assertThat(story.present(x)).containsExactly(x);
    long lagMs = worstLagInTenSeconds();
    assertThat(lagMs).as("the wait before the hold").isLessThan(500);
    story.world.runFor(60_000);
    assertThat(worstLagInTenSeconds()).as("the lag, a minute later").isCloseTo(lagMs, within(5L));
    story.order(new Order.ReleaseHold("legal"));
    story.settle();
    assertThat(story.present(x)).isEmpty();
  }

  @Test
  void aRenewalShortensAHoldOnlyWhenAskedTo() {
    story.order(new Order.Hold("legal", 3_600_000));
    story.order(new Order.Hold("legal", 1_000));
    assertThat(story.status().holds().getFirst().remainingMs()).isGreaterThan(3_000_000);

    story.order(new Order.Hold("legal", 1_000, 0, true));
    assertThat(story.status().holds().getFirst().remainingMs()).isLessThan(2_000);
  }

  @Test
  void overlappingHoldsThatStartAtTidsLetOlderGarbageGo() {
    long older = story.child(ROOT);
    long newer = story.child(ROOT);
    story.order(new Order.Hold("monday", 3_600_000, story.oracle.lastCommit(), false));
    story.unlink(ROOT, older);
    story.world.runFor(10_000);
    long tuesday = story.commit(draft -> draft.write(ROOT));
    story.order(new Order.Hold("tuesday", 3_600_000, tuesday, false));
    story.unlink(ROOT, newer);
    story.world.runFor(10_000);
    assertThat(story.present(older, newer)).containsExactly(older, newer);

    story.order(new Order.ReleaseHold("monday"));
    story.world.runFor(10_000);
    assertThat(story.present(older, newer)).containsExactly(newer);
  }

  @Test
  void aHoldThatIsTakenJustBeforeATickLastsItsWholeLifetime() {
    story.runUntil(record -> record instanceof Notice.Tick);
    story.world.runFor(90);
    long asked = story.world.millis();
    story.order(new Order.Hold("brief", 1_000));

    while (!story.status().holds().isEmpty()) {
      story.world.runFor(1);
    }

    assertThat(story.world.millis() - asked).isGreaterThanOrEqualTo(1_000);
  }

  @Test
  void commitsGoOnWhileTheOrphansOfAReleasedHoldAreReclaimed() {
    story.order(new Order.Hold("long", 3_600_000));
    for (int i = 0; i < 20; i++) {
      story.unlink(ROOT, story.folder(100, 16)[0]);
    }
    story.world.runFor(60_000);
    assertThat(story.status().objectsReclaimed()).isZero();

    story.order(new Order.ReleaseHold("long"));
    story.runUntil(record -> record instanceof SweepRecord.Seal);
    long written = story.child(ROOT);
    story.settle();

    assertThat(story.present(written)).containsExactly(written);
    assertThat(story.status().objectsReclaimed()).isEqualTo(20 * 101);
  }

  /** Time is virtual and work takes none, so this shows that commits never wait for a sweep. */
  @Test
  void theReleaseOfALongHoldDelaysNoCommit() {
    Story small =
        new Story(
            1,
            new Layout(
                3,
                0,
                3,
                3,
                2,
                Story.PARTITIONS,
                Story.GRACE_MS,
                new CollectorTuning(64, 256, 4, 64, 64, 64, 32, 32, 100_000)));
    long document = small.child(ROOT);
    small.order(new Order.Hold("long", 3_600_000));
    for (int i = 0; i < 100; i++) {
      small.unlink(ROOT, small.folder(29, 16)[0]);
    }
    small.world.runFor(60_000);
    LongSummaryStatistics held =
        LongStream.generate(() -> nanosToWrite(small, document)).limit(200).summaryStatistics();

    small.order(new Order.ReleaseHold("long"));
    LongSummaryStatistics released = new LongSummaryStatistics();
    while (small.oracle.reclaimed().objects() < 3_000) {
      released.accept(nanosToWrite(small, document));
    }

    assertThat(released.getCount()).isGreaterThan(20);
    assertThat(released.getMax()).isLessThan(2 * held.getMax());
  }

  private static long nanosToWrite(Story story, long document) {
    long start = story.world.nanos();
    story.tryOnce(story.transaction(16, draft -> draft.write(document)));
    return story.world.nanos() - start;
  }

  /** The lag swings by two ticks as reports and ticks drift past each other. */
  private long worstLagInTenSeconds() {
    long worst = 0;
    for (int i = 0; i < 200; i++) {
      worst = Math.max(worst, story.status().reclaimLagMs());
      story.world.runFor(50);
    }
    return worst;
  }
}
