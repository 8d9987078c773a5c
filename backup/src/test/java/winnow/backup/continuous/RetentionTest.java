package winnow.backup.continuous;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RetentionTest {
  private static final long TB = 1_000_000_000_000L;

  @Test
  void largeBasesAreFurtherApartButNeverFurtherThanWhatIsKept() {
    assertThat(Backup.Retention.STANDARD.after(8 * TB)).hasDays(1);
    assertThat(Backup.Retention.STANDARD.after(60 * TB).toHours()).isEqualTo(166);
    assertThat(Backup.Retention.STANDARD.after(600 * TB)).hasDays(7);
  }

  @Test
  void aPeriodThatWasGivenHoldsAtAnySize() {
    assertThat(new Backup.Retention(Duration.ofDays(7), Duration.ofDays(1)).after(60 * TB))
        .hasDays(1);
  }
}
