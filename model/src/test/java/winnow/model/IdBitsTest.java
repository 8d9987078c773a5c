package winnow.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdBitsTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 4_000, (1L << 32) - 100, Long.MAX_VALUE - 299})
  void agreesWithAnIdSetFromEmptyWordsToFullOnes(long first) {
    SplittableRandom random = new SplittableRandom(first);
    IdBits bits = new IdBits();
    IdSet set = new IdSet();
    IdBits earlierBits = new IdBits();
    IdSet earlier = new IdSet();
    for (int step = 0; step < 4_000; step++) {
      long id = first + random.nextInt(300);
      if (step < 3_000) {
        assertThat(bits.add(id)).isEqualTo(set.add(id));
      } else {
        assertThat(bits.remove(id)).isEqualTo(set.remove(id));
      }
      if (step < 200) {
        earlierBits.add(id);
        earlier.add(id);
      }
      assertThat(bits.size()).isEqualTo(set.size());
      assertThat(bits.toSet()).isEqualTo(set);
      assertThat(bits.without(earlierBits)).isEqualTo(set.without(earlier));
      assertThat(bits.and(earlierBits)).isEqualTo(set.and(earlier));
    }
  }
}
