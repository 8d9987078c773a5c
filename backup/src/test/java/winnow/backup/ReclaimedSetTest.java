package winnow.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.transfer.ReclaimedSet;

class ReclaimedSetTest {
  @Test
  void fortyBillionIdsInWholeBlocksTakeAFewMegabytes() {
    ReclaimedSet set = new ReclaimedSet();
    for (long block = 0; block < 10_000_000; block++) {
      if (block % 100 == 0) {
        set.addRun((block << Ids.BLOCK_BITS) + 96, 4_000);
        set.addRun(block << Ids.BLOCK_BITS, 96);
      } else {
        set.addRun(block << Ids.BLOCK_BITS, 4_096);
      }
    }

    assertThat(set.size()).isEqualTo(40_960_000_000L);
    assertThat(set.bytes()).isLessThan(4 << 20);
  }

  @Test
  void itAgreesWithAPlainSet() {
    Random random = new Random(1);
    for (int runs : new int[] {0, 1, 30, 3_000}) {
      ReclaimedSet set = new ReclaimedSet();
      IdSet model = new IdSet();
      for (int i = 0; i < runs; i++) {
        int offset = 1_024 * random.nextInt(4);
        long first = (random.nextLong(1_500) << Ids.BLOCK_BITS) + offset;
        int length = random.nextBoolean() ? 1_024 : 4_096 - offset;
        set.addRun(first, length);
        model.addRun(first, length);
      }
      IdSet some = IdSet.of(random.longs(500, 0, 1_500L << Ids.BLOCK_BITS).toArray());

      assertThat(set.size()).isEqualTo(model.size());
      assertThat(set.last()).isEqualTo(model.last());
      assertThat(set.among(some)).isEqualTo(some.and(model));
      some.forEach(id -> assertThat(set.contains(id)).isEqualTo(model.contains(id)));
      IdSet rest = model.without(some);
      set.without(some).forEachBatch(100_001, ids -> assertThat(ids).isEqualTo(rest.take(100_001)));
      assertThat(rest.size()).isZero();
    }
  }
}
