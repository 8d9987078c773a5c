package winnow.replica.partition;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import winnow.model.log.Notice;
import winnow.runtime.Loop;
import winnow.world.World;

class PacerTest {
  private static final long HEALTHY_MICROS = 3_000;
  private static final long SLOW_MICROS = 50_000;

  private final World world = new World(1);
  private final Loop loop = world.host("a").newLoop("lane");
  private final Pacer pacer = new Pacer(loop);
  private long clockMs;

  @Test
  void slowCommitsShrinkTheBudgetUntilTheyRecover() {
    long usual = slicesInASecond(0);

    tick(20, SLOW_MICROS, false);
    assertThat(slicesInASecond(0)).isBetween(usual / 10, usual / 4);

    tick(40, HEALTHY_MICROS, false);
    assertThat(slicesInASecond(0)).isGreaterThan(usual * 9 / 10);
  }

  @Test
  void aLaneThatIsBehindShrinksIt() {
    long usual = slicesInASecond(0);

    tick(20, HEALTHY_MICROS, true);

    assertThat(slicesInASecond(0)).isLessThan(usual / 4);
  }

  @Test
  void thePromiseAndAFillingDiskOutrankCommitLatency() {
    long usual = slicesInASecond(0);
    tick(20, SLOW_MICROS, false);
    assertThat(slicesInASecond(480_000)).isGreaterThan(usual);

    world.machine("a").disk().fill(1 << 20);
    pacer.observe(world.machine("a").disk());

    assertThat(slicesInASecond(0)).isGreaterThan(usual);
  }

  private void tick(int times, long commitMicros, boolean behind) {
    for (int i = 0; i < times; i++) {
      clockMs += 100;
      pacer.observe(new Notice.Tick(clockMs, 0, 0, commitMicros), behind);
    }
  }

  private long slicesInASecond(long overdueMs) {
    return world.call(
        loop,
        () -> {
          long slices = 0;
          for (long end = loop.millis() + 1_000; loop.millis() < end; slices++) {
            pacer.pace(overdueMs);
          }
          return slices;
        });
  }
}
