package winnow.backup.continuous;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import winnow.backup.Workers;

class ReadLimitTest {
  /** A busy machine only makes it slower. */
  @Test
  void allThreadsTogetherStayBelowIt() {
    long began = System.nanoTime();
    ReadLimit limit = new ReadLimit(1_000_000);

    Workers.each(4, 4, _ -> limit.pay(100_000, () -> {}));

    assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(Duration.ofMillis(350));
  }
}
