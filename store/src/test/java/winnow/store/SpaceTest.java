package winnow.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.model.message.StoreCalls;
import winnow.runtime.DataFile;
import winnow.runtime.Promise;

class SpaceTest {
  private final Stores stores = new Stores(1, "a");
  private final ScriptedLog log = stores.log;

  @Test
  void deadPagesArePunchedWithoutMovingTheirNeighbours() {
    stores.fill(100, 8_192);
    log.reclaim(LongStream.range(20, 60));
    stores.settle();

    assertThat(stores.fileBytes()).isEqualTo(60 * 8_192);
    assertThat(stores.counter("store_punches")).isEqualTo(1);
    assertThat(stores.counter("store_rewritten_bytes")).isZero();
    stores.assertReadsAllBelow(100);
  }

  @Test
  void holesThatACopyingToolHasFilledArePunchedAgain() {
    stores.fill(1_000, 8_192);
    log.reclaim(LongStream.range(0, 1_000).filter(id -> id % 100 != 99));
    stores.settle();
    long before = stores.fileBytes();
    stores.world.machine("a").crash();
    for (String path : stores.disk().files(ScriptedReplica.FILES)) {
      try (DataFile file = stores.disk().openFile(path)) {
        file.write(0, ByteBuffer.wrap(file.read(0, (int) file.size())));
        file.sync();
      }
    }
    assertThat(stores.fileBytes()).isGreaterThan(10 * before);

    stores.start("a");
    stores.settle();

    assertThat(stores.fileBytes()).isEqualTo(before);
    stores.assertReadsAllBelow(1_000);
  }

  @Test
  void tinyScatteredBodiesGiveTheirSpaceBack() {
    stores.fill(40_000, 100);
    long before = stores.fileBytes();
    log.reclaim(LongStream.range(0, 40_000).filter(id -> id % 50 == 0));
    stores.settle();
    stores.world.runFor(600_000);

    assertThat(before - stores.fileBytes()).isGreaterThan(800 * 100 / 2);
    stores.assertReadsAllBelow(40_000);
    long rewritten = stores.counter("store_rewritten_bytes");
    assertThat(rewritten).isLessThan(before);
    stores.world.runFor(600_000);
    assertThat(stores.counter("store_rewritten_bytes")).isEqualTo(rewritten);
  }

  @Test
  void inALargerPartitionWhatHasNotComeBackIsShownAsWaitingUntilItHas() {
    stores.fill(200_000, 200);
    long before = stores.fileBytes();
    log.reclaim(LongStream.range(0, 200_000).filter(id -> id % 50 == 0));
    stores.settle();
    stores.world.runFor(600_000);
    stores.world.machine("a").crash();
    stores.start("a");
    stores.settle();
    long waiting = stores.counter("store_waiting_bytes");
    long tenMinutesOn = stores.fileBytes();
    assertThat(waiting).isPositive();
    assertThat(before - tenMinutesOn + waiting).isGreaterThan(4_000 * 200 * 3 / 4);

    stores.world.runFor(3_600_000);

    assertThat(stores.counter("store_waiting_bytes")).isZero();
    assertThat(tenMinutesOn - stores.fileBytes()).isEqualTo(waiting);
  }

  @Test
  void survivorsAreMovedOnAFullDiskIfTheyFit() {
    stores.fill(10_000, 300);
    stores.settle();
    stores.disk().fill(3_000_000);
    log.reclaim(LongStream.range(0, 10_000).filter(id -> id % 10 < 5));
    stores.world.runFor(30_000);

    assertThat(stores.fileBytes()).isLessThan(log.liveBytes() * 102 / 100);
  }

  @Test
  void survivorsThatDidNotFitAreMovedOnceThereIsRoomEvenAfterARestart() {
    stores.fill(1_500, 2_000);
    stores.settle();
    stores.disk().fill(600_000);
    log.reclaim(LongStream.range(0, 1_500).filter(id -> id % 2 == 0));
    stores.world.runFor(30_000);
    assertThat(stores.holdsPartOf(log.deadBodies(2_000))).isFalse();

    stores.world.machine("a").crash();
    stores.start("a");
    stores.world.runFor(5_000);
    stores.disk().relent();
    stores.world.runFor(30_000);

    assertThat(stores.fileBytes()).isLessThan(log.liveBytes() * 102 / 100);
    stores.assertReadsAllBelow(1_500);
  }

  @Test
  void smallBodiesThatShareEveryPageWithTheDeadAreMoved() {
    stores.fill(10_000, 300);
    log.reclaim(LongStream.range(0, 10_000).filter(id -> id % 10 < 5));
    stores.settle();

    assertThat(stores.fileBytes()).isLessThan(log.liveBytes() * 102 / 100);
    stores.assertReadsAllBelow(10_000);
  }

  @Test
  void aCleanerThatHasFallenBehindCatchesUpInBulk() {
    stores.fill(50_000, 300);
    stores.replica().diskHeld = true;
    log.reclaim(LongStream.range(0, 50_000).filter(id -> id % 10 < 5));
    stores.settle();
    stores.replica().diskHeld = false;
    stores.settle();

    assertThat(stores.fileBytes()).isLessThan(log.liveBytes() * 102 / 100);
    assertThat(stores.counter("store_punches")).isLessThan(10);
  }

  @Test
  void aStarvedCleanerReturnsSpaceBeforeItHasMovedAll() {
    stores.fill(400, 100_000);
    stores.replica().diskHeld = true;
    log.reclaim(LongStream.range(0, 400).filter(id -> id % 10 < 5));
    stores.settle();
    long before = stores.fileBytes();

    stores.replica().turnMs = 1_000;
    stores.replica().diskHeld = false;
    stores.world.runFor(30_000);

    assertThat(stores.fileBytes()).isLessThan(before - 2_000_000);
    stores.assertReadsAllBelow(400);
  }

  @Test
  void sparseDeathsAmongColdSmallBodiesComeBack() {
    stores.fill(20_000, 500);

    log.reclaim(LongStream.range(0, 20_000).filter(id -> id % 100 < 3));
    stores.settle();

    assertThat(stores.fileBytes() - log.liveBytes()).isLessThan(600 * 500 / 10);
    assertThat(stores.counter("store_rewritten_bytes")).isLessThan(log.liveBytes() / 5);
    stores.assertReadsAllBelow(20_000);
  }

  @Test
  void aVersionThatSnapshotsStillReadIsMovedLikeAnyOther() {
    stores.fill(1_000, 500);
    long before = log.position();
    log.reclaim(LongStream.range(0, 1_000).filter(id -> id % 2 == 0));
    LongStream.range(0, 500).forEach(id -> log.write(2 * id + 1, new byte[0]));
    log.commit();
    log.holdFloor();

    stores.settle();

    assertThat(stores.fileBytes()).isLessThan(500 * 500 + 2 * DataFile.PAGE_BYTES);
    assertThat(stores.read(before, 1)).isInstanceOf(StoreCalls.Found.class);
    stores.assertReads(before, LongStream.range(0, 500).map(id -> 2 * id + 1).toArray());
  }

  @Test
  void onlyALargeReadWaitsForMemory() {
    stores.fill(10, 100_000);

    stores.assertReadsAllBelow(2);
    assertThat(stores.replica().memoryAsked).isZero();

    stores.assertReadsAllBelow(10);
    assertThat(stores.replica().memoryAsked).isEqualTo(4 * 10 * 100_000);
  }

  @Test
  void referencesCountTowardMemoryAndAReadPastItsLimitWaitsForNone() {
    long at = log.write(1, stores.body(0), new long[100_000]).commit();

    assertThat(stores.ask(new StoreCalls.Read(0, at, at, new long[] {1}, 799_999)))
        .isInstanceOf(StoreCalls.TooLarge.class);
    assertThat(stores.replica().memoryAsked).isZero();

    assertThat(stores.read(at, 1)).isInstanceOf(StoreCalls.Found.class);
    assertThat(stores.replica().memoryAsked).isEqualTo(4 * 800_000);
  }

  @Test
  void aSpeckOfGarbageIsNotWorthARewrite() {
    stores.fill(10_000, 100);
    log.reclaim(LongStream.range(0, 10_000).filter(id -> id % 100 == 0));
    stores.settle();

    assertThat(stores.counter("store_purged_objects")).isEqualTo(100);
    assertThat(stores.counter("store_rewritten_bytes")).isZero();
  }

  @Test
  void anEmptiedSegmentIsDeletedAndABodyMaySpanTwo() {
    stores.fill(4, 30 << 20);
    stores.assertReadsAllBelow(4);
    log.reclaim(LongStream.range(0, 3));
    stores.settle();

    assertThat(stores.disk().files(ScriptedReplica.FILES)).containsExactly("files/1.seg");
    assertThat(stores.fileBytes()).isEqualTo(30 << 20);
    stores.assertReadsAllBelow(4);
  }

  @Test
  void theLagShowsWhileTheDiskGetsNoTurn() {
    stores.fill(10, 8_192);
    stores.replica().diskHeld = true;
    long reclaimedAt = stores.world.millis();
    log.reclaim(LongStream.range(0, 10));
    stores.settle();

    assertThat(stores.fileBytes()).isEqualTo(10 * 8_192);
    assertThat(stores.replica().store.settledMs()).isLessThanOrEqualTo(reclaimedAt + 100);

    stores.replica().diskHeld = false;
    stores.settle();
    assertThat(stores.fileBytes()).isZero();
    assertThat(stores.replica().store.settledMs()).isEqualTo(stores.replica().time().clockMs());
  }

  @Test
  void theLagKeepsCountingABurstWhoseDeathsQueueBehindNewerOnes() {
    stores.fill(40_000, 200);
    stores.replica().turnMs = 2_000;
    long reclaimedAt = stores.world.millis();
    log.reclaim(LongStream.range(0, 39_000));
    for (long id = 39_000; stores.counter("store_returned_bytes") < 38_000 * 200; id++) {
      stores.world.runFor(500);
      log.reclaim(LongStream.of(id));
      if (stores.fileBytes() > 5_000 * 200) {
        assertThat(stores.replica().store.settledMs()).isLessThanOrEqualTo(reclaimedAt + 100);
      }
    }
  }

  @Test
  void theLagOfPruningOutlastsARestart() {
    stores.fill(20_000, 200);
    LongStream.range(0, 20_000).forEach(id -> log.write(id, stores.body(200)));
    log.commit();
    stores.replica().turnMs = 1_000;
    stores.passWindow();
    long dueBy = stores.world.millis();
    stores.world.runFor(30_000);

    stores.world.machine("a").crash();
    stores.start("a");
    stores.replica().turnMs = 1_000;

    while (stores
        .replica()
        .rowKinds()
        .matches(".*[" + Kinds.TO_PRUNE + Kinds.PLAIN_TO_PRUNE + "].*")) {
      assertThat(stores.replica().store.settledMs()).isLessThan(dueBy);
      stores.world.runFor(1_000);
    }
    assertThat(stores.counter("store_pruned_versions")).isGreaterThan(10_000);
  }

  @Test
  void soDoesThatOfPruningThatHasNotBegun() {
    stores.fill(100, 200);
    LongStream.range(0, 100).forEach(id -> log.write(id, stores.body(200)));
    log.commit();
    stores.replica().turnMs = 600_000;
    stores.passWindow();

    assertLagOutlastsARestart(replica -> replica.turnMs = 600_000);
  }

  @Test
  void soDoesThatOfACompaction() {
    stores.fill(2_000, 200);
    stores.replica().neverIdle = true;
    log.reclaim(LongStream.range(0, 2_000));
    stores.settle();
    assertThat(stores.fileBytes()).isLessThan(10_000);

    assertLagOutlastsARestart(replica -> replica.neverIdle = true);

    stores.replica().neverIdle = false;
    stores.settle();
    assertThat(stores.replica().store.settledMs()).isEqualTo(stores.replica().time().clockMs());
  }

  private void assertLagOutlastsARestart(Consumer<ScriptedReplica> holdUp) {
    stores.world.runFor(60_000);
    long dueMs = stores.replica().store.settledMs();
    assertThat(dueMs).isLessThan(stores.world.millis() - 55_000);

    stores.world.machine("a").crash();
    stores.start("a");
    holdUp.accept(stores.replica());

    for (int look = 0; look < 20; look++) {
      stores.world.runFor(1_000);
      assertThat(stores.replica().store.settledMs()).isEqualTo(dueMs);
    }
  }

  @Test
  void bodiesThatWereWrittenButNeverSavedAreCutOffAtTheNextStart() {
    stores.fill(1, 4_096);
    log.write(1, stores.body(65 << 20)).commit();
    stores.world.runUntil(() -> stores.fileBytes() > 4_096);
    stores.world.machine("a").kill();
    log.steps.subList((int) log.newest(1).tid() - 1, log.steps.size()).clear();

    stores.start("a");
    assertThat(stores.fileBytes()).isEqualTo(4_096);
  }

  @Test
  void nothingMovesForADeathThatACrashCouldUndo() {
    stores.fill(200, 1_024);
    stores.replica().diskHeld = true;
    log.reclaim(LongStream.range(0, 100));
    stores.settle();

    stores.replica().savesHeld = true;
    log.reclaim(LongStream.range(100, 200).filter(id -> id % 2 == 0));
    stores.world.runUntil(() -> stores.counter("store_purged_objects") == 150);
    stores.replica().diskHeld = false;
    stores.settle();
    assertThat(stores.counter("store_rewritten_bytes")).isZero();

    stores.replica().savesHeld = false;
    stores.settle();
    assertThat(stores.counter("store_rewritten_bytes")).isEqualTo(50 * 1_024);
  }

  @Test
  void thePageThatIsStillBeingFilledStaysWhereItIs() {
    stores.fill(100, 1_000);
    log.reclaim(LongStream.range(0, 100).filter(id -> id % 2 == 0));
    stores.settle();

    log.write(100, stores.body(1_000)).commit();
    stores.passWindow();

    assertThat(stores.counter("store_rewritten_bytes")).isBetween(40_000L, 50_000L);
    stores.assertReadsAllBelow(101);
  }

  @Test
  void aSlowReadFinishesBeforeItsBodyIsPunched() {
    stores.fill(1, 1 << 20);
    stores.world.run(stores.replica().loop(), stores.replica()::awaitSaved);
    stores.world.machine("a").setSlowestOffload(100_000);
    Promise<StoreCalls.ReadResult> slow =
        stores.send(new StoreCalls.Read(0, 0, log.position(), new long[] {0}, 1 << 20));
    stores.world.runFor(10);
    stores.world.machine("a").setSlowestOffload(2);
    log.reclaim(LongStream.of(0));
    stores.world.runUntil(slow::isDone);

    assertThat(slow.await()).isInstanceOf(StoreCalls.Found.class);
  }

  @Test
  void theRowsShrinkAfterAllWritingStops() {
    stores.fill(20_000, 0);
    long before = stores.disk().allocatedBytes(ScriptedReplica.TABLE);
    log.reclaim(LongStream.range(0, 20_000).filter(id -> id % 100 < 75));
    stores.settle();

    assertThat(stores.disk().allocatedBytes(ScriptedReplica.TABLE)).isLessThan(before / 2);
  }

  @Test
  void rowsThatComeAsFastAsTheyGoCallForNoCompactionAndASlowDeclineDoes() {
    stores.fill(2_000, 0);
    for (long first = 0; first < 6_000; first += 100) {
      log.reclaim(LongStream.range(first, first + 100));
      stores.world.runFor(1_000);
      LongStream.range(first, first + 100).forEach(id -> log.write(2_000 + id, new byte[0]));
      log.commit();
      stores.world.runFor(1_000);
    }
    assertThat(stores.counter("store_compactions")).isZero();

    for (long id = 6_000; id < 6_400; id += 4) {
      log.reclaim(LongStream.range(id, id + 4));
      stores.world.runFor(1_000);
    }
    assertThat(stores.counter("store_compactions")).isPositive();
  }

  @Test
  void theRowsOfAFewLongListsAmongManySmallObjectsComeBack() {
    stores.fill(20_000, 0);
    long before = stores.disk().allocatedBytes(ScriptedReplica.TABLE);
    for (long id = 20_000; id < 20_010; id++) {
      log.write(id, new byte[0], stores.random.longs(50_000, 0, 20_000).toArray()).commit();
    }
    stores.settle();
    log.reclaim(LongStream.range(20_000, 20_010));
    stores.settle();

    assertThat(stores.disk().allocatedBytes(ScriptedReplica.TABLE)).isLessThan(2 * before);
  }
}
