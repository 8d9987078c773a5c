package winnow.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.log.LedgerRecord;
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
      requests.addCommit(keys.getLast(), tid, false);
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
      requests.addCommit(new RequestKey(7, tid, tid), tid, false);
      save(tid);
    }

    for (int tid = 1; tid <= 4; tid++) {
      assertThat(find(requests, new RequestKey(7, tid, 0)))
          .isEqualTo(new RecentRequests.Known(tid, tid));
    }
    assertThat(find(requests, new RequestKey(7, 5, 0))).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, LastingOutcomes.MOST_FILTERED + 10})
  void lastingOutcomesAreNeverForgotten(int aborts) {
    for (int tid = 1; tid <= aborts; tid++) {
      requests.add(new LedgerRecord.Aborted(numbered(tid), tid != 2), tid);
    }
    requests.addCommit(numbered(0), aborts + 1, false);
    save(0);
    save(700_000);

    assertThat(requests.count()).isZero();
    for (RecentRequests each : List.of(requests, new RecentRequests(table, new ReadDamage()))) {
      assertThat(find(each, numbered(1))).isEqualTo(new RecentRequests.Known(-2, 0));
      assertThat(find(each, numbered(2))).isNull();
      assertThat(find(each, numbered(aborts))).isEqualTo(new RecentRequests.Known(-2, 0));
    }
  }

  @Test
  void aCommitAndMorePartsThanFitItsRowAreAllSaved() {
    requests.addCommit(numbered(1), 1, false, LongStream.range(0, 256).toArray());
    save(0);

    RecentRequests restored = new RecentRequests(table, new ReadDamage());
    assertThat(find(restored, numbered(1))).isNotNull();
    assertThat(find(restored, numbered(1).withContent(255).ofPart())).isNotNull();
  }

  @Test
  void anIdTakesNoMoreHeapThanTheLeaderCountsForIt() {
    int ids = 2_000_000;
    long before = liveBytes();
    for (int tid = 1; tid <= ids; tid++) {
      requests.addCommit(new RequestKey(random.nextLong(), random.nextLong(), tid), tid, false);
      if (tid % 10_000 == 0) {
        requests.save(0, _ -> {});
      }
    }

    assertThat(liveBytes() - before)
        .isLessThan(requests.count() * RecentRequests.BYTES_EACH + (4 << 20));
  }

  private static RequestKey numbered(long number) {
    return new RequestKey(number, HashCommon.mix(number), 0);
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
