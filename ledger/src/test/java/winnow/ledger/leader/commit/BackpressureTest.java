package winnow.ledger.leader.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.AbstractList;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.ledger.CommitCalls.Propose;
import winnow.ledger.feed.FeedTuning;
import winnow.ledger.state.LedgerFolder;
import winnow.ledger.state.LedgerState;
import winnow.model.log.Commit;
import winnow.model.log.RequestKey;
import winnow.model.log.Write;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.world.World;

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

    assertThat(new Backpressure(null, null, emptyState(), null).excess(proposal)).isEmpty();
    assertThat(looks).isZero();
  }

  private static LedgerState emptyState() {
    World world = new World(1);
    Host host = world.host("ledger");
    Loop loop = host.newLoop("ledger");
    return world.call(
        loop,
        () ->
            new LedgerFolder(
                    loop, host.network(loop), host.disk(), null, FeedTuning.STANDARD, _ -> false)
                .table()
                .state());
  }
}
