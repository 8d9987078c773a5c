package winnow.ledger.leader.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.ledger.leader.commit.UnusedIds.SPAN;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.model.log.Commit;
import winnow.model.log.RequestKey;
import winnow.model.log.Write;

class UnusedIdsTest {
  private final UnusedIds ids = new UnusedIds();

  @Test
  void idsThatShareABitAreNotMistakenForEachOther() {
    ids.given(100, SPAN - 1);
    ids.admitted(creating(100));
    ids.admitted(creating(102));
    ids.given(99 + SPAN, 3);
    ids.admitted(creating(101));

    assertThat(
            unused(
                99, 100, 101, 102, 103, 99 + SPAN, 100 + SPAN, 101 + SPAN, 102 + SPAN, 103 + SPAN))
        .containsExactly(103, 99 + SPAN, 100 + SPAN, 101 + SPAN);
  }

  @Test
  void skippedIdsAreNotTakenForGiven() {
    ids.given(100, 1_000);
    ids.given(1_200, 1);

    assertThat(unused(100, 1_199, 1_200, 1_201)).containsExactly(1_200);
  }

  private long[] unused(long... asked) {
    return LongStream.of(asked).filter(id -> ids.hasAllCreatedBy(creating(id))).toArray();
  }

  private static Commit creating(long id) {
    return new Commit(
        new RequestKey(0, 0, 0), List.of(Write.creating(id, new long[0], new byte[0])));
  }
}
