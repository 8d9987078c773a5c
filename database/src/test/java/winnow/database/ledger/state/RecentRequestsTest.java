package winnow.database.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import winnow.model.log.RequestKey;

class RecentRequestsTest {
  @Test
  void remembersEveryRequestUntilToldToForget() {
    SplittableRandom random = new SplittableRandom(1);
    RecentRequests requests = new RecentRequests();
    List<RequestKey> keys = new ArrayList<>();
    for (int tid = 1; tid <= 50_000; tid++) {
      keys.add(new RequestKey(random.nextLong(), random.nextLong(), tid));
      requests.add(keys.getLast(), tid);
      requests.forgetThrough(Math.max(0, tid - 20_000));
    }
    RecentRequests restored = new RecentRequests();
    restored.restore(requests.takeUnsaved());

    for (int tid = 1; tid <= keys.size(); tid++) {
      RecentRequests.Known known = new RecentRequests.Known(tid, tid);
      assertThat(requests.find(keys.get(tid - 1))).isEqualTo(tid > 30_000 ? known : null);
      assertThat(restored.find(keys.get(tid - 1))).isEqualTo(known);
    }
  }
}
