package winnow.store;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.model.IdSet;
import winnow.model.message.StoreCalls;
import winnow.model.message.StoreCalls.State;
import winnow.model.view.StoreView;
import winnow.runtime.Keys;
import winnow.store.objects.Header;

class SnapshotTest {
  private final Stores stores = new Stores(1, "a");
  private final ScriptedLog log = stores.log;

  @Test
  void aReplacedVersionReadsUntilTheWindowHasPassed() {
    long before = log.write(1, stores.body(10)).commit();
    long first = log.write(7, stores.body(100), 1, 1, 7).commit();
    long second = log.write(7, stores.body(0)).commit();

    stores.assertReads(before, 7, 1);
    stores.assertReads(first, 7, 1);
    stores.assertReads(second, 7, 1);

    stores.passWindow();
    assertThat(stores.read(first, 7)).isEqualTo(new StoreCalls.TooOld(second));
    assertThat(stores.read(second, 7)).isInstanceOf(StoreCalls.Found.class);
  }

  @Test
  void aHotWideFolderCostsItsEditsAndReadsAtEverySnapshot() {
    LongArrayList refs = new LongArrayList(stores.random.longs(5_000, 0, 1L << 30).toArray());
    for (int edit = 0; edit < 1_000; edit++) {
      refs.set(stores.random.nextInt(refs.size()), edit);
      log.write(7, stores.body(20), refs.toLongArray()).commit();
    }
    for (long at = log.position(); at > 0; at -= 7) {
      stores.assertReads(at, 7);
    }

    stores.world.runFor(500);
    long wholeCopies = 1_000L * Header.wideRow(refs.toLongArray()).length;
    stores.world.run(
        stores.replica().loop(), () -> stores.replica().compact(Keys.of('a'), Keys.of('z')));
    assertThat(stores.disk().allocatedBytes(ScriptedReplica.TABLE)).isLessThan(wholeCopies / 10);
  }

  @Test
  void aReclaimedIdIsReclaimedAtEverySnapshotAndInTheAuditsView() {
    stores.fill(3, 10);
    long at = log.position();
    log.reclaim(LongStream.of(1));

    stores.assertReads(at, 0, 1, 2, 3);
    var inspected =
        stores.ask(
            new StoreCalls.Inspect(
                0,
                log.position(),
                new long[] {2},
                new long[] {log.newest(2).tid()},
                new long[] {1, 3},
                0));
    assertThat(inspected.heads())
        .extracting(StoreCalls.Head::state)
        .containsExactly(State.PRESENT, State.RECLAIMED, State.ABSENT);
    StoreView view = StoreKind.view(stores.replica().checkpoint(0));
    assertThat(view.scan(0, 10)).extracting(StoreView.Header::id).containsExactly(0L, 2L);
    assertThat(view.scan(1, 1)).extracting(StoreView.Header::id).containsExactly(2L);
    List<Long> visited = new ArrayList<>();
    view.read(IdSet.of(1, 2, 3), header -> visited.add(header.id()));
    assertThat(visited).containsExactly(2L);
  }

  @Test
  void aScanOfWideObjectsStopsEarlyAndGoesOnFromThere() {
    long[] wide = new long[StoreView.SCAN_REFS / 2];
    LongStream.range(0, 3).forEach(id -> log.write(id, stores.body(1), wide).commit());
    stores.passWindow();

    StoreView view = StoreKind.view(stores.replica().checkpoint(0));
    assertThat(view.scan(0, 10)).extracting(StoreView.Header::id).containsExactly(0L, 1L);
    assertThat(view.scan(2, 10)).extracting(StoreView.Header::id).containsExactly(2L);
  }

  @Test
  void aScanOfThePastCountsTheObjectsThatCameLater() {
    long before = log.write(100, stores.body(1)).commit();
    LongStream.range(0, 50).forEach(id -> log.write(id, stores.body(1)).commit());
    stores.passWindow();

    StoreView view = StoreKind.view(stores.replica().checkpoint(0)).asOf(before);
    assertThat(view.scan(0, 10, _ -> {})).isEqualTo(10);
    assertThat(view.scan(0, 10)).extracting(StoreView.Header::id).containsExactly(100L);
  }

  @Test
  void aReadPastItsLimitIsRefused() {
    long at = log.write(1, stores.body(100), 2, 3).commit();

    assertThat(stores.ask(new StoreCalls.Read(0, at, at, new long[] {1, 1}, 231)))
        .isInstanceOf(StoreCalls.TooLarge.class);
    assertThat(stores.ask(new StoreCalls.Read(0, at, at, new long[] {1, 1}, 232)))
        .isInstanceOf(StoreCalls.Found.class);
  }
}
