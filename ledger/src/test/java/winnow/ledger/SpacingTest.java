package winnow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpacingTest {
  @Test
  void onlyManyCallersOnAFullMachineWaitLonger() {
    Spacing full = new Spacing(2, () -> 1);

    assertThat(new Spacing(2, () -> 0.5).afterMs(1_000)).isEqualTo(2);
    assertThat(full.afterMs(4)).isEqualTo(2);
    assertThat(full.afterMs(10)).isEqualTo(5);
    assertThat(full.afterMs(1_000)).isEqualTo(8);
  }
}
