package winnow.collector.index.sort;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PairSortTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 100, 1 << 20, 1L << 31, 1L << 40, Long.MAX_VALUE})
  void agreesWithALibrarySort(long bound) {
    Random random = new Random(bound);
    for (int count : new int[] {0, 1, 500, 9_000}) {
      long[] firsts = random.longs(10_000, 0, bound).toArray();
      long[] seconds = random.longs(10_000, 0, Long.MAX_VALUE).toArray();
      long[][] expected = {firsts.clone(), seconds.clone()};
      LongArrays.radixSort(expected[0], expected[1], 0, count);

      PairSort.sort(firsts, seconds, count);

      assertThat(new long[][] {firsts, seconds}).isDeepEqualTo(expected);
    }
  }
}
