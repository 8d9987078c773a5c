package winnow.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.codec.Encoder;
import winnow.runtime.DataFile;
import winnow.runtime.Keys;

class ErasureTest {
  private final Stores stores = new Stores(1, "a");

  @Test
  void bodiesThatAreNotWorthAMoveAreGoneWithinAMinute() {
    stores.fill(2_000, 300);
    List<byte[]> dead = stores.reclaim(LongStream.range(0, 20).map(i -> 100 * i));
    assertThat(stores.holdsPartOf(dead)).isTrue();
    stores.settle();

    assertThat(stores.holdsPartOf(dead)).isFalse();
    stores.assertReadsAllBelow(2_000);
  }

  @Test
  void anExpiredVersionIsGoneWithinAMinute() {
    stores.fill(100, 300);
    byte[] old = stores.log.newest(50).body();
    stores.log.write(50, stores.body(300)).commit();
    stores.settle();

    assertThat(stores.holdsPartOf(List.of(old))).isFalse();
    stores.assertReadsAllBelow(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anExpiredVersionGoesThoughTheWindowStopsBeforeTheNext(boolean dropsAReference) {
    stores.fill(100, 300);
    byte[] expired = stores.body(300);
    byte[] kept = stores.body(300);
    stores.log.write(50, expired, 6).write(51, kept, 6).commit();
    stores.settle();
    long[] refs = dropsAReference ? new long[0] : new long[] {6};
    stores.log.holdAt(stores.log.write(50, stores.body(300), refs).commit());
    stores.log.write(51, stores.body(300), refs).commit();
    stores.world.runFor(120_000);

    assertThat(stores.holdsPartOf(List.of(expired))).isFalse();
    assertThat(stores.holdsPartOf(List.of(kept))).isTrue();

    stores.world.machine("a").crash();
    stores.start("a");
    stores.log.holdAt(Long.MAX_VALUE);
    stores.settle();
    assertThat(stores.holdsPartOf(List.of(kept))).isFalse();
    stores.assertReadsAllBelow(100);
  }

  @Test
  void theLagCountsFromTheWindowsEndUntilAKeptBodyIsErased() {
    stores.fill(10, 300);
    byte[] kept = stores.body(300);
    long linked = stores.log.write(5, kept, 6).commit();
    stores.log.keepDetachesAfter(linked);
    stores.log.write(5, stores.body(300)).commit();
    long endedMs = stores.replica().time().clockMs() + ScriptedLog.GRACE_MS;
    stores.world.runFor(600_000);
    stores.world.machine("a").crash();
    stores.start("a");
    stores.world.runFor(1_000);
    assertThat(stores.holdsPartOf(List.of(kept))).isTrue();
    assertThat(stores.counter("store_copies_keeping_versions")).isOne();

    stores.log.keepDetachesAfter(0);
    while (stores.holdsPartOf(List.of(kept))) {
      assertThat(stores.replica().store.upkeep().erasedMs())
          .isBetween(endedMs - 1_000, endedMs + 200);
      stores.world.runFor(100);
    }
    stores.settle();

    assertThat(stores.replica().store.upkeep().erasedMs())
        .isEqualTo(stores.replica().time().clockMs());
    assertThat(stores.counter("store_copies_keeping_versions")).isZero();
  }

  @Test
  void noLagStaysAfterVersionsArrivedWhileTheKeptOnesWerePruned() {
    for (int writes = 1; writes <= 12; writes++) {
      Stores slow = new Stores(writes, "a");
      slow.fill(10, 300);
      slow.log.keepDetachesAfter(1);
      slow.replica().turnMs = 400;
      for (int i = 0; i < 2 * writes; i++) {
        slow.log.keepDetachesAfter(i < writes ? 1 : 0);
        slow.log.write(5, slow.body(300), i % 3).commit();
        slow.world.runFor(350);
      }
      slow.settle();

      assertThat(slow.holdsPartOf(slow.log.deadBodies(300))).isFalse();
      assertThat(slow.replica().store.settledMs()).isEqualTo(slow.replica().time().clockMs());
      assertThat(slow.replica().store.upkeep().erasedMs())
          .isEqualTo(slow.replica().time().clockMs());
    }
  }

  @Test
  void aPowerCutAtAnyStepOfAVisitLeavesNoCopyOfABodyThatDiesThenOrLater() {
    for (int step = 0; step < 40; step++) {
      Stores cut = new Stores(step, "a");
      cut.fill(400, 500);
      List<byte[]> first =
          cut.reclaim(LongStream.range(0, 400).filter(id -> id < 100 ? id % 2 == 0 : id % 50 == 0));
      cut.world.runUntil(() -> cut.counter("store_rewritten_bytes") > 0);
      cut.disk().crashAfter(step);
      cut.world.runUntil(() -> !cut.world.machine("a").isUp());
      cut.start("a");
      cut.settle();
      List<byte[]> moved = cut.reclaim(LongStream.of(1, 51, 99));
      cut.settle();
      cut.world.machine("a").crash();
      cut.start("a");

      assertThat(cut.holdsPartOf(first) || cut.holdsPartOf(moved)).as("dead bytes").isFalse();
      cut.assertReadsAllBelow(400);
    }
  }

  @Test
  void whatTheFirstVersionLeftOnLivePagesIsErasedAfterTheUpgrade() {
    stores.fill(100, 300);
    List<byte[]> dead = stores.reclaim(LongStream.of(50));
    stores.settle();
    try (DataFile file = stores.disk().openFile("files/0.seg")) {
      file.write(50 * 300, ByteBuffer.wrap(dead.getFirst()));
      file.sync();
    }
    Encoder oldTotals = new Encoder().number(2).number(30_000).number(99).number(29_700);
    oldTotals.number(30_000).number(0).number(0).number(0);
    stores.replica().put(Keys.of(Kinds.TOTALS), oldTotals.toArray());
    stores.world.runFor(1_000);
    stores.world.machine("a").crash();

    stores.start("a");
    stores.settle();

    assertThat(stores.holdsPartOf(dead)).isFalse();
    stores.assertReadsAllBelow(100);
  }
}
