package winnow.collector.judge;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchSpanTest {
  private static final long SECOND = 1_000_000;
  private static final long DAY = 86_400 * SECOND;

  private final BatchSpan few = new BatchSpan(4);
  private final BatchSpan many = new BatchSpan(1_024);

  @Test
  void eachFailureHalvesTheBatchButNeverEmptiesIt() {
    assertThat(few.end(0, DAY)).isEqualTo(DAY);
    few.failed();
    assertThat(few.end(0, DAY)).isEqualTo(DAY / 2);
    for (int i = 0; i < 100; i++) {
      few.failed();
      assertThat(few.end(0, DAY)).isBetween(SECOND / 20, DAY / 4);
    }
    few.caughtUp(SECOND, 0);
    assertThat(few.end(0, DAY)).isEqualTo(DAY);
  }

  @Test
  void manyPartitionsAreNeverAskedBlindlyForALongBacklog() {
    assertThat(many.end(0, DAY)).isBetween(1L, SECOND);
    many.caughtUp(DAY, 0);
    assertThat(many.end(0, DAY)).isBetween(1L, 3 * SECOND);
    many.took(DAY, false, 0);
    assertThat(many.end(0, DAY)).isEqualTo(DAY);
    many.failed();
    assertThat(many.end(0, DAY)).isBetween(1L, SECOND);
  }

  @Test
  void onManyPartitionsASteadyBacklogSoonGetsFullBatchesAndKeepsThem() {
    double secondsToFill = 10;
    for (int batches = 0; batches < 3; batches++) {
      long span = many.end(0, DAY);
      many.took(span, false, span / secondsToFill / SECOND);
      assertThat(many.end(0, DAY)).isLessThan((long) (2 * secondsToFill * SECOND));
    }
    long span = many.end(0, DAY);
    many.took(span, false, span / secondsToFill / SECOND);
    many.caughtUp(SECOND, 1 / secondsToFill);

    assertThat(many.end(0, DAY)).isBetween(15 * SECOND, 17 * SECOND);
  }

  @Test
  void aQuietDayTakesFewBatchesEvenAfterAnOverfullOne() {
    many.took(1, true, 1_000);
    long after = 0;
    for (int batches = 0; batches < 30 && after < DAY; batches++) {
      long end = many.end(after, DAY);
      many.took(end - after, false, 0);
      after = end;
    }
    assertThat(after).isEqualTo(DAY);
  }
}
