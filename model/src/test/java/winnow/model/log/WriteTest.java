package winnow.model.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.model.ReferenceDiff;

class WriteTest {
  @Test
  void theSpliceGivesBackAnyPreviousReferences() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 20_000; i++) {
      long[] before = random.longs(random.nextInt(6), 0, 3).toArray();
      long[] after = random.longs(random.nextInt(6), 0, 3).toArray();
      assertThat(Write.replacing(9, before, after, new byte[0]).previousRefs())
          .containsExactly(before);
    }
  }

  @Test
  void oneEditOfAWideObjectCarriesOneOldReference() {
    long[] before = LongStream.range(0, 10_000).toArray();
    long[] after = before.clone();
    after[5_000] = 77_777;
    assertThat(Write.replacing(20_000, before, after, new byte[0]).undo().middle())
        .containsExactly(5_000);
  }

  @Test
  void aReferenceThatStaysOutsideTheEditedStretchIsNoChange() {
    ReferenceDiff diff =
        ReferenceDiff.of(9, new long[] {1, 2, 1, 5, 3}, new long[] {1, 2, 3, 6, 3});
    assertThat(diff.added()).containsExactly(6);
    assertThat(diff.dropped()).containsExactly(5);
  }

  @Test
  void theDiffIgnoresOrderRepeatsAndSelf() {
    ReferenceDiff diff =
        Write.replacing(9, new long[] {3, 1, 1, 2, 9}, new long[] {4, 1, 3, 4}, new byte[0]).diff();
    assertThat(diff.added()).containsExactly(4);
    assertThat(diff.dropped()).containsExactly(2);
  }
}
