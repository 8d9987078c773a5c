package winnow.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SweepLimitTest {
  @ParameterizedTest
  @CsvSource({
    "default, 0, 1000000",
    "default, 1000001, 1000000",
    "default, 1111112, 1000000",
    "default, 1111113, 1000001",
    "default, 10000000, 9000000",
    "default, 555555555, 499999999",
    "default, 14000000000, 500000000",
    "250000, 0, 250000",
    "250000, 14000000000, 250000",
    "25%, 0, 0",
    "25%, 103, 25",
    "25%, 104, 26",
    "0.0001%, 14000000000, 14000",
    "100%, 7, 7",
    "50%, 9223372036854775806, 4611686018427387903"
  })
  void oneMoreThanTheMostIsPastIt(String text, long reachable, long most) {
    assertThat(limit(text).isPassedBy(most, reachable)).isFalse();
    assertThat(limit(text).isPassedBy(most + 1, reachable)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"default", "1", "9223372036854775807", "0.0001%", "12.5%", "100%"})
  void itIsWrittenAsItIsRead(String text) {
    assertThat(limit(text)).hasToString(text);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "0", "-1", "1.5", "9223372036854775808", "0%", "0.00001%", "100.0001%", "%"})
  void anythingElseIsRefused(String text) {
    assertThat(SweepLimit.parse(text)).isEmpty();
  }

  /** An order that does not lower the limit takes protection away. */
  @ParameterizedTest
  @CsvSource({
    "5, 6, true",
    "6, 5, false",
    "10%, 20%, true",
    "20%, 10%, false",
    "5, 20%, false",
    "20%, 5, false",
    "default, default, true",
    "default, 5, false",
    "1000000, default, true",
    "1000001, default, false",
    "400000000, default, false"
  })
  void aLimitLowersAnotherOnlyIfItIsAsStrictInEveryDatabase(
      String text, String other, boolean lowers) {
    assertThat(limit(text).lowers(limit(other))).isEqualTo(lowers);
  }

  @Test
  void theDefaultOfEarlierReleasesBecomesTheNewOne() {
    assertThat(SweepLimit.ofStored(500_000_000)).isEqualTo(SweepLimit.DEFAULT);
    assertThat(SweepLimit.ofStored(499_999_999)).isEqualTo(limit("499999999"));
  }

  private static SweepLimit limit(String text) {
    return SweepLimit.parse(text).orElseThrow();
  }
}
