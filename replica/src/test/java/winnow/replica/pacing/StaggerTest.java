package winnow.replica.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StaggerTest {
  @ParameterizedTest
  @ValueSource(longs = {-8_000, 0, 4_000})
  void partitionsThatStartTogetherTakeTheirTurnsEvenlyApart(long startMs) {
    assertThat(IntStream.range(0, 4).mapToLong(it -> new Stagger(it, 4).nextTurnMs(startMs, 4_000)))
        .containsExactly(startMs + 4_000, startMs + 1_000, startMs + 2_000, startMs + 3_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000, 1_001, 4_999})
  void aLateTurnDoesNotPutOffTheNext(long takenMs) {
    assertThat(new Stagger(1, 4).nextTurnMs(takenMs, 4_000)).isEqualTo(5_000);
  }
}
