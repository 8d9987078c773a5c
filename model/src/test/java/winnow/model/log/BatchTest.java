package winnow.model.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import winnow.model.IdSet;
import winnow.model.Topology;
import winnow.model.codec.Malformed;

class BatchTest {
  private static final Batch BATCH =
      new Batch(
          7,
          List.of(
              new Entry(
                  8,
                  new Commit(
                      new RequestKey(-1, 2, 3),
                      List.of(
                          Write.creating(
                              65_536, new long[] {0, Long.MAX_VALUE}, new byte[] {1, 2, 3}),
                          Write.replacing(
                              0, new long[] {5, 6}, new long[] {5, 65_536}, new byte[0])))),
              new Entry(9, new Notice.Pause("für später")),
              new Entry(10, new SweepRecord.Condemn(-4, IdSet.of(4_095, 4_096, 4_097, 1L << 40))),
              new Entry(11, new SweepRecord.Execute(-4, 4, 100, new int[] {0, 3})),
              new Entry(12, new LedgerRecord.Placement(Topology.unplaced(12, 2)))));

  @Test
  void comesBackAsItWent() {
    assertThat(Batch.decode(BATCH.encode()))
        .usingRecursiveComparison()
        .withEqualsForType(IdSet::equals, IdSet.class)
        .isEqualTo(BATCH);
  }

  @Test
  void aLaterFormatIsRefusedByName() {
    byte[] bytes = BATCH.encode();
    bytes[0] = 99;
    assertThatThrownBy(() -> Batch.decode(bytes))
        .isInstanceOf(Malformed.class)
        .hasMessageContaining("format 99");
  }

  @Test
  void everyTruncationIsMalformed() {
    byte[] bytes = BATCH.encode();
    for (int length = 0; length < bytes.length; length++) {
      byte[] cut = Arrays.copyOf(bytes, length);
      assertThatThrownBy(() -> Batch.decode(cut)).isInstanceOf(Malformed.class);
    }
  }

  @Test
  void fuzzedBytesDecodeOrAreMalformedAndNothingElse() {
    SplittableRandom random = new SplittableRandom(1);
    int refused = 0;
    for (int i = 0; i < 200_000; i++) {
      byte[] bytes = BATCH.encode();
      for (int flips = random.nextInt(1, 6); flips > 0; flips--) {
        bytes[random.nextInt(1, bytes.length)] =
            (byte) (random.nextBoolean() ? random.nextInt() : 0xFF);
      }
      try {
        assertThat(Batch.decode(bytes).encode().length).isLessThan(2 * bytes.length);
      } catch (Malformed e) {
        refused++;
      }
    }
    assertThat(refused).isBetween(1, 199_999);
  }
}
