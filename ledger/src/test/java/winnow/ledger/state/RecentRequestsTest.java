package winnow.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import winnow.model.log.RequestKey;
import winnow.runtime.Host;
import winnow.runtime.KeyValues;
import winnow.runtime.Loop;
import winnow.world.World;

class RecentRequestsTest {
  private final World world = new World(1);
  private final Host host = world.host("ledger");
  private final Loop loop = host.newLoop("ledger");
  private final KeyValues table = host.disk().openKeyValues("table");
  private final RecentRequests requests = new RecentRequests(table, new ReadDamage());
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void remembersEveryRequestUntilItIsOldAlsoAcrossARestart() {
    List<RequestKey> keys = new ArrayList<>();
    for (int tid = 1; tid <= 50_000; tid++) {
      keys.add(new RequestKey(random.nextLong(), random.nextLong(), tid));
      requests.add(keys.getLast(), tid);
      if (tid % 1_000 == 0) {
        save(tid / 1_000 * 31_000L);
      }
    }
    RecentRequests restored = new RecentRequests(table, new ReadDamage());

    for (int tid = 1; tid <= keys.size(); tid++) {
      RecentRequests.Known known = tid > 30_000 ? new RecentRequests.Known(tid, tid) : null;
      assertThat(find(requests, keys.get(tid - 1))).isEqualTo(known);
      assertThat(find(restored, keys.get(tid - 1))).isEqualTo(known);
    }
    assertThat(List.of(requests.count(), restored.count())).containsOnly(20_000L);
  }

  @Test
  void idsThatTheIndexCannotTellApartAreToldApartByTheirRows() {
    for (int tid = 1; tid <= 4; tid++) {
      requests.add(new RequestKey(7, tid, tid), tid);
      save(tid);
    }

    for (int tid = 1; tid <= 4; tid++) {
      assertThat(find(requests, new RequestKey(7, tid, 0)))
          .isEqualTo(new RecentRequests.Known(tid, tid));
    }
    assertThat(find(requests, new RequestKey(7, 5, 0))).isNull();
  }

  @Test
  void anIdTakesNoMoreHeapThanTheLeaderCountsForIt() {
    int ids = 2_000_000;
    long before = liveBytes();
    for (int tid = 1; tid <= ids; tid++) {
      requests.add(new RequestKey(random.nextLong(), random.nextLong(), tid), tid);
      if (tid % 10_000 == 0) {
        requests.save(0, _ -> {});
      }
    }

    assertThat(liveBytes() - before)
        .isLessThan(requests.count() * RecentRequests.BYTES_EACH + (4 << 20));
  }

  private static long liveBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private void save(long clockMs) {
    List<KeyValues.Change> rows = new ArrayList<>();
    requests.save(clockMs, rows::add);
    table.write(rows);
  }

  private RecentRequests.Known find(RecentRequests in, RequestKey key) {
    RecentRequests.Lookup lookup = in.lookUp(key);
    world.call(loop, () -> lookup.readRows(loop));
    return lookup.known();
  }
}
