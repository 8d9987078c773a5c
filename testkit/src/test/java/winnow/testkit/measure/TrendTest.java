package winnow.testkit.measure;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TrendTest {
  @Test
  void peaksThatAreGivenBackAreFlat() {
    assertThat(Trend.of(100, 400, 900, 100, 700, 101).isFlat(1, 0)).isTrue();
  }

  @Test
  void aRisingFloorIsNotFlatHoweverHighTheEarlyPeaks() {
    Trend trend = Trend.of(100, 900, 104, 106, 108, 110);

    assertThat(trend.isFlat(2, 5)).isFalse();
    assertThat(trend.isFlat(3, 5)).isTrue();
  }
}
