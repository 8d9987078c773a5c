package winnow.collector.index.past;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import winnow.model.codec.Encoder;
import winnow.model.codec.Malformed;
import winnow.world.Fuzz;

class DatesFuzzTest {
  @Test
  void aPageOfDates() {
    int harmlessWithOneList = 0b110;
    Encoder page = new Encoder().number(2).number(70_000).signed(900).number(harmlessWithOneList);

    assertThat(
            Fuzz.refusals(
                page.numbers(new long[] {5, 70_001}, 70_000).toArray(),
                20_000,
                Malformed.class,
                it -> Dates.decode(1_000, 9, it)))
        .isPositive();
  }
}
