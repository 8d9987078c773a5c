package winnow.platform;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimerGridTest {
  @Test
  void longTimersShareTheNextMomentAndNoneIsEarly() {
    TimerGrid grid = new TimerGrid(300);

    assertThat(grid.latest(300_000_001)).isEqualTo(grid.latest(600_000_000)).isEqualTo(600_000_000);
    assertThat(grid.mustHurry(49)).isTrue();
    assertThat(grid.mustHurry(50)).isFalse();
  }

  @Test
  void withoutAGridEveryTimerRingsWhenItIsDue() {
    assertThat(new TimerGrid(0).latest(300_000_001)).isEqualTo(300_000_001);
  }
}
