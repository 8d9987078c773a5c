package winnow.model.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import winnow.model.IdSet;

class IdBitmapsTest {
  private final Random random = new Random(1);

  @Test
  void shuffledIdsTakeAboutABitForEachIdInTheirRange() {
    IdSet ids = IdSet.of(random.longs(100_000, 0, 409_600).toArray());

    assertThat(new Encoder().ids(ids).size()).isLessThan(52_000);
  }

  @Test
  void blocksOfEveryDensityComeBackWhateverTheirNeighbours() {
    for (long from : new long[] {0, Long.MAX_VALUE - (300L << 12) + 1}) {
      IdSet ids = new IdSet();
      for (int block = 0; block < 300; block++) {
        long start = from + ((long) block << 12);
        random.ints((1 << random.nextInt(17)) - 1, 0, 4_096).forEach(it -> ids.add(start + it));
      }

      assertThat(new Decoder(new Encoder().ids(ids).toArray()).ids()).isEqualTo(ids);
    }
  }
}
