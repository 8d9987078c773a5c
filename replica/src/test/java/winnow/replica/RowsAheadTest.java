package winnow.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RowsAheadTest {
  private static final int ROWS = 1_024;
  private static final int IDS_A_ROW = 16;

  private final List<Long> ids =
      LongStream.range(0, ROWS * IDS_A_ROW)
          .filter(id -> id % 8 == 0)
          .boxed()
          .collect(Collectors.toCollection(ArrayList::new));
  private final List<long[]> stretches = new ArrayList<>();
  private final Rows cold = Reflection.newProxy(Rows.class, (_, _, _) -> true);
  private final RowsAhead ahead =
      new RowsAhead(
          stretches::add, cold, id -> id < ROWS * IDS_A_ROW ? id : -1, id -> id | (IDS_A_ROW - 1));

  @Test
  void anAscendingPassReadsEachRowOnceInLongStretches() {
    ids.forEach(ahead::reach);

    assertThat(stretches).hasSize(ROWS / 128).allMatch(stretch -> stretch.length == 128);
  }

  @Test
  void aShuffledPassDoesNotReadAStretchForEachId() {
    Collections.shuffle(ids, new Random(1));

    assertEachRowIsReadAFewTimes();
  }

  @Test
  void norDoesADescendingOne() {
    Collections.reverse(ids);

    assertEachRowIsReadAFewTimes();
  }

  private void assertEachRowIsReadAFewTimes() {
    ids.forEach(ahead::reach);

    List<Long> rows =
        stretches.stream().flatMapToLong(LongStream::of).mapToObj(id -> id / IDS_A_ROW).toList();
    assertThat(rows.stream().distinct().count()).isEqualTo(ROWS);
    assertThat(rows.size()).isLessThanOrEqualTo(ROWS + ids.size());
  }
}
