package winnow.model.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DroppedLinksTest {
  @Test
  void whatWasOnlyDroppedComesBackInItsOrder() {
    var random = new Random(1);
    for (int i = 0; i < 5_000; i++) {
      long[] before = random.longs(random.nextInt(12), 1, 9).toArray();
      int mask = random.nextInt();
      long[] after = Arrays.stream(before).filter(id -> (mask >> id) % 2 == 0).toArray();

      assertThat(putBack(before, after, after)).containsExactly(before);
    }
  }

  @Test
  void aReferenceFollowsItsNeighbourAndLaterEditsStay() {
    assertThat(putBack(ids(1, 2, 3, 4), ids(1, 4), ids(9, 4, 1, 8)))
        .containsExactly(9, 4, 1, 2, 3, 8);
  }

  @Test
  void withoutItsNeighbourItTakesItsEarlierPlace() {
    assertThat(putBack(ids(1, 2, 3, 4), ids(1, 2, 4), ids(7, 8, 9))).containsExactly(7, 8, 3, 9);
    assertThat(putBack(ids(1, 2, 3, 4), ids(1, 2, 4), ids())).containsExactly(3);
  }

  @Test
  void whatWasMovedOrHasComeBackIsNotAddedAgain() {
    assertThat(putBack(ids(1, 2, 3, 4), ids(4, 1), ids(3, 4, 1))).containsExactly(3, 4, 1, 2);
  }

  private static long[] putBack(long[] before, long[] after, long[] now) {
    Write write = Write.replacing(100, before, after, new byte[0]);
    DroppedLinks dropped = DroppedLinks.of(write);
    return dropped.putBack(dropped.ids(write.undo()).toArray(), now);
  }

  private static long[] ids(long... ids) {
    return ids;
  }
}
