package winnow.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ClockHistoryTest {
  @Test
  void aWeekOfTicksTakesFewSamplesAndErrsOnlyALittleAndOnlyOneWay() {
    ClockHistory history = new ClockHistory(List.of());
    long nowMs = 7 * 86_400_000L;
    for (long clockMs = 1_000; clockMs <= nowMs; clockMs += 1_000) {
      history.tick(clockMs / 1_000, clockMs);
    }

    assertThat(history.save()).hasSizeLessThan(400);
    for (long ageMs = 20_000; ageMs < nowMs; ageMs *= 2) {
      long position = (nowMs - ageMs) / 1_000;
      assertThat(history.ageMs(position, nowMs)).isBetween(ageMs * 9 / 10, ageMs);
      assertThat(nowMs - history.at(nowMs - ageMs).clockMs()).isBetween(ageMs, ageMs * 11 / 10);
    }
  }
}
