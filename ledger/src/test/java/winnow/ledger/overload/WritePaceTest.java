package winnow.ledger.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;
import winnow.runtime.Loop;
import winnow.world.World;

class WritePaceTest {
  private static final int LIMIT = 1_000;

  private final World world = new World(1);
  private final Loop loop = world.host("leader").newLoop("main");
  private final WritePace pace = new WritePace(loop);
  private long written;
  private long refusals;

  @Test
  void writersTogetherKeepToTheLimitAndWaitAlike() {
    pace.setLimit(LIMIT);
    LongSummaryStatistics waits = startWriters(100, 5);
    world.runFor(20_100);

    assertThat(written).isBetween(19_600L, 20_100L);
    assertThat(waits.getMax()).isBetween(490L, 510L);
    assertThat(refusals).isZero();
  }

  @Test
  void aLargeCommitPassesAndHoldsUpNoSmallOne() {
    pace.setLimit(LIMIT);
    LongSummaryStatistics small = startWriters(10, 1);
    LongSummaryStatistics large = startWriters(1, 10 * LIMIT);
    world.runFor(100_000);

    assertThat(small.getMax()).isLessThan(50);
    assertThat(large.getCount()).isBetween(4L, 6L);
    assertThat(written).isBetween(90L * LIMIT, 111L * LIMIT);
  }

  @Test
  void aCrowdThatCannotAllPassIsRefusedSeldomAndStillUsesTheLimit() {
    pace.setLimit(LIMIT);
    startWriters(1_000, 5);
    world.runFor(60_000);

    assertThat(written).isBetween(50L * LIMIT, 62L * LIMIT);
    assertThat(refusals).isBetween(1L, 1_000 * 60_000 / WritePace.LONGEST_WAIT_MS);
  }

  @Test
  void liftingTheLimitLetsEveryoneGo() {
    pace.setLimit(LIMIT);
    world.after(100, () -> pace.setLimit(0));

    assertThat(world.call(loop, () -> pace.awaitTurn(LIMIT))).isTrue();
    assertThat(world.millis()).isLessThan(110);
  }

  /** Returns the waits of the commits that passed. */
  private LongSummaryStatistics startWriters(int writers, int objects) {
    LongSummaryStatistics waits = new LongSummaryStatistics();
    for (int writer = 0; writer < writers; writer++) {
      loop.repeat(
          1,
          () -> {
            long beganMs = loop.millis();
            if (pace.awaitTurn(objects)) {
              written += objects;
              waits.accept(loop.millis() - beganMs);
            } else {
              refusals++;
            }
          });
    }
    return waits;
  }
}
