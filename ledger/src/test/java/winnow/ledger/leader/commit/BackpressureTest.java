package winnow.ledger.leader.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.AbstractList;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.ledger.CommitCalls.Propose;
import winnow.model.log.Commit;
import winnow.model.log.RequestKey;
import winnow.model.log.Write;

class BackpressureTest {
  private int looks;

  @Test
  void withNoSmallHeapTheLeaderDoesNotWalkACommitToSeeIfItFits() {
    List<Write> writes =
        new AbstractList<>() {
          @Override
          public Write get(int index) {
            looks++;
            return Write.creating(index, new long[0], new byte[0]);
          }

          @Override
          public int size() {
            return 1_000;
          }
        };
    long[] none = {};
    var proposal =
        new Propose(new Commit(new RequestKey(1, 1, 1), writes), 1, 1, none, none, none, true);

    assertThat(new Backpressure(null, null, null, null).excess(proposal)).isEmpty();
    assertThat(looks).isZero();
  }
}
