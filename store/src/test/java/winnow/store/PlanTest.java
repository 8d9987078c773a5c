package winnow.store;

import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.store.freeing.PlanMemory;
import winnow.store.objects.HeaderPage;

class PlanTest {
  private static final int IDS = 24_000;
  private static final int SIZE = 200;
  private static final long WINDOW_MS = 30_000;

  private final Stores stores = new Stores(1, "a");
  private final ScriptedLog log = stores.log;

  /** One in four, in runs of six. */
  private static LongStream scattered(int share) {
    return LongStream.range(0, IDS).filter(id -> id / 6 % 4 == share);
  }

  private long prepare() {
    stores.fill(IDS, SIZE);
    long sweep = log.condemn(scattered(0), WINDOW_MS);
    stores.world.runFor(WINDOW_MS);
    return sweep;
  }

  private long work() {
    return LongStream.of(
            stores.counter("store_rewritten_bytes"),
            stores.counter("store_set_aside_bytes"),
            stores.counter("store_punches"))
        .sum();
  }

  @Test
  void aPreparedSetGoesWithOneFileAndBeforeItsHeaders() {
    long sweep = prepare();
    assertThat(stores.fileBytes()).isLessThan(IDS * SIZE * 101L / 100);
    stores.assertReadsAllBelow(IDS);
    long before = work();

    log.execute(sweep);
    stores.world.runUntil(
        () -> !stores.disk().files(ScriptedReplica.FILES).contains("files/0-doomed.seg"));

    assertThat(stores.fileBytes()).isLessThan(log.liveBytes() * 101 / 100);
    assertThat(work()).isEqualTo(before);
    assertThat(stores.counter("store_maps_made_late")).isZero();
    assertThat(stores.counter("store_purged_objects")).isZero();
    stores.settle();
    assertThat(stores.counter("store_objects")).isEqualTo(log.objects.size());
    assertThat(stores.holdsPartOf(log.deadBodies(SIZE))).isFalse();
    stores.assertReadsAllBelow(IDS);
  }

  @Test
  void aFinalMapIsNotUsedOnceANeighbourHasDied() {
    long sweep = prepare();
    log.execute(log.condemn(LongStream.of(6), 0));
    stores.world.runFor(10_000);

    log.execute(sweep);
    stores.settle();

    assertThat(stores.counter("store_maps_made_late")).isEqualTo(1);
    assertThat(stores.counter("store_live_bytes")).isEqualTo(log.liveBytes());
    assertThat(stores.holdsPartOf(log.deadBodies(SIZE))).isFalse();
    stores.assertReadsAllBelow(IDS);
  }

  @Test
  void norOnceAMemberHasBeenSpared() {
    long sweep = prepare();
    log.spare(sweep, LongStream.of(0));

    log.execute(sweep);
    stores.settle();

    assertThat(stores.counter("store_maps_made_late")).isEqualTo(1);
    assertThat(stores.counter("store_live_bytes")).isEqualTo(log.liveBytes());
    stores.assertReadsAllBelow(IDS);
  }

  @Test
  void theHeadersOfHashedIdsWaitForIdleTime() {
    long[] ids = LongStream.range(0, 8_000).map(i -> i * 1_000_003).toArray();
    LongStream.of(ids).forEach(id -> log.write(id, stores.body(SIZE)));
    log.commit();
    long sweep = log.condemn(LongStream.of(ids).filter(id -> id % 4 == 0), WINDOW_MS);
    stores.world.runFor(WINDOW_MS);
    stores.replica().neverIdle = true;

    log.execute(sweep);
    stores.world.runFor(30_000);
    assertThat(stores.counter("store_live_bytes")).isEqualTo(log.liveBytes());
    assertThat(stores.counter("store_purged_objects")).isZero();

    stores.replica().neverIdle = false;
    stores.settle();
    assertThat(stores.counter("store_objects")).isEqualTo(6_000);
    stores.assertReads(log.position(), ids);
  }

  @Test
  void versionsThatAreKeptForAnUndoGoWithTheirObjectsAndNoOthersDo() {
    stores.fill(IDS, SIZE);
    LongStream.range(0, 60).forEach(id -> log.write(id, stores.body(SIZE), id));
    log.keepDetachesAfter(log.commit());
    Map<Boolean, List<byte[]>> kept =
        LongStream.range(0, 60)
            .boxed()
            .collect(
                partitioningBy(
                    id -> scattered(0).anyMatch(id::equals),
                    mapping(id -> log.newest(id).body(), toList())));
    LongStream.range(0, 60).forEach(id -> log.write(id, stores.body(SIZE)));
    log.commit();
    long sweep = log.condemn(scattered(0), WINDOW_MS);
    stores.world.runFor(WINDOW_MS);

    log.execute(sweep);
    stores.settle();

    assertThat(stores.holdsPartOf(kept.get(true))).as("those of reclaimed objects").isFalse();
    assertThat(kept.get(false)).allMatch(body -> stores.holdsPartOf(List.of(body)));

    log.keepDetachesAfter(0);
    stores.settle();
    assertThat(stores.counter("store_live_bytes")).isEqualTo(log.liveBytes());
    stores.assertReadsAllBelow(IDS);
  }

  @Test
  void aSetWhosePlanDoesNotFitInMemoryIsFreedWithoutOne() {
    stores.world.tune(new PlanMemory(1_000));
    restart();
    long sweep = prepare();
    assertThat(stores.counter("store_set_aside_bytes")).isZero();

    log.execute(sweep);
    stores.settle();

    assertThat(stores.holdsPartOf(log.deadBodies(SIZE))).isFalse();
    assertThat(stores.counter("store_live_bytes")).isEqualTo(log.liveBytes());
    stores.assertReadsAllBelow(IDS);
  }

  private void purgeAQuarter() {
    log.execute(prepare());
    stores.settle();
  }

  private void restart() {
    stores.world.machine("a").crash();
    stores.start("a");
  }

  private void assertOnlyTheLivingAreLeft() {
    assertThat(headers()).isEqualTo(log.objects.size());
    assertThat(stores.counter("store_dead_headers")).isZero();
    assertThat(stores.counter("store_tables_to_shrink")).isZero();
    assertThat(stores.counter("store_objects")).isEqualTo(log.objects.size());
    assertThat(stores.counter("store_live_bytes")).isEqualTo(log.liveBytes());
    stores.assertReadsAllBelow(IDS);
  }

  @Test
  void erasedHeadersShowAsWaitingAndGoWithinAMinuteEvenAfterARestart() {
    log.execute(prepare());
    long executedMs = stores.world.millis();
    stores.world.runUntil(() -> stores.counter("store_dead_headers") == IDS / 4);
    assertThat(stores.counter("store_purged_objects")).isEqualTo(IDS / 4);
    assertThat(stores.counter("store_waiting_bytes"))
        .isGreaterThanOrEqualTo(IDS / 4 * Totals.HEADER_BYTES);
    assertThat(stores.counter("store_tables_to_shrink")).isPositive();
    stores.world.runUntil(() -> stores.counter("store_dead_headers") < IDS / 8);

    restart();
    stores.world.runFor(executedMs + 60_000 - stores.world.millis());

    assertOnlyTheLivingAreLeft();
  }

  @Test
  void aLargePassRemovesTheHeadersRangeByRange() {
    StoreTuning usual = StoreTuning.STANDARD;
    var shortItems = new StoreTuning.Purging(500, 100, 512, 256, 32, 5);
    stores.world.tune(
        new StoreTuning(
            usual.planning(), shortItems, usual.cleaning(), usual.reading(), usual.checking()));
    restart();

    purgeAQuarter();

    assertOnlyTheLivingAreLeft();
  }

  @Test
  void headersWithAPageToThemselvesGoAtOnce() {
    LongStream.range(0, 8_000).forEach(page -> log.write(16 * page, new byte[SIZE]));
    log.commit();
    long sweep = log.condemn(LongStream.range(0, 2_000).map(page -> 64 * page), WINDOW_MS);
    stores.world.runFor(WINDOW_MS);
    log.execute(sweep);
    stores.settle();

    assertThat(headers()).isEqualTo(6_000);
  }

  @Test
  void withoutRoomTheBodiesGoAndTheHeadersWaitEvenAfterARestart() {
    stores.fill(IDS, SIZE);
    stores.settle();
    stores.disk().fill(200_000);
    log.execute(log.condemn(LongStream.range(0, 500).map(page -> 16 * page), 0));
    stores.world.runFor(30_000);
    assertThat(stores.world.machine("a").isUp()).isTrue();
    assertThat(stores.counter("store_purged_objects")).isEqualTo(500);
    assertThat(stores.holdsPartOf(log.deadBodies(SIZE))).isFalse();
    assertThat(headers()).isEqualTo(IDS);

    stores.world.machine("a").crash();
    stores.disk().relent();
    stores.start("a");
    stores.settle();

    assertThat(headers()).isEqualTo(log.objects.size());
    assertThat(stores.counter("store_objects")).isEqualTo(log.objects.size());
    stores.assertReadsAllBelow(IDS);
  }

  @Test
  void headersAfterAPlanAreOverdueLongBeforeThePromiseEnds() {
    stores.fill(IDS, SIZE);
    long sweep = log.condemn(LongStream.range(0, IDS / 2), WINDOW_MS);
    stores.world.runFor(WINDOW_MS);
    log.execute(sweep);
    stores.world.runUntil(() -> stores.counter("store_purged_objects") > 0);

    assertThat(stores.replica().lastBriefOverdueMs).isGreaterThan(-120_000);
  }

  private int headers() {
    return HeaderPage.scan(stores.replica().rows(), _ -> true, 0, IDS).size();
  }

  @Test
  void aThinlyScatteredSetGivesItsSpaceBackToo() {
    int ids = 160_000;
    stores.fill(ids, 80);
    long sweep = log.condemn(LongStream.range(0, ids).filter(id -> id % 50 == 0), WINDOW_MS);
    stores.world.runFor(WINDOW_MS);

    log.execute(sweep);
    stores.world.runFor(2_000);

    assertThat(ids * 80L - stores.fileBytes()).isGreaterThan(ids / 50 * 80L * 85 / 100);
  }

  @Test
  void soDoesOneThatHadNoTimeToPrepare() {
    int ids = 160_000;
    stores.fill(ids, 80);

    log.execute(log.condemn(LongStream.range(0, ids).filter(id -> id % 50 == 0), 0));
    stores.settle();

    assertThat(stores.counter("store_set_aside_bytes")).isZero();
    assertThat(ids * 80L - stores.fileBytes()).isGreaterThan(ids / 50 * 80L * 85 / 100);
    assertThat(stores.holdsPartOf(log.deadBodies(80))).isFalse();
    stores.assertReadsAllBelow(ids);
  }

  @Test
  void aSetThatHasLittleInARegionDoesNotPayForTheGapsOfOthers() {
    int ids = 160_000;
    stores.fill(ids, 80);
    log.reclaim(LongStream.range(0, ids).filter(id -> id % 100 == 1));
    stores.world.runFor(10_000);

    log.execute(log.condemn(LongStream.range(0, ids).filter(id -> id % 150 == 0), 0));
    stores.settle();

    assertThat(stores.counter("store_maps_made_late")).as("regions of its plan").isPositive();
    assertThat(stores.counter("store_rewritten_bytes")).isZero();
  }

  @Test
  void theTableShrinksWhenOneObjectInFortyDiesThoughOthersKeepDying() {
    int ids = 240_000;
    stores.fill(ids, 80);
    long before = stores.disk().allocatedBytes(ScriptedReplica.TABLE);
    long sweep = log.condemn(LongStream.range(0, ids).filter(id -> id / 6 % 40 == 0), WINDOW_MS);
    stores.world.runFor(WINDOW_MS);

    log.execute(sweep);
    for (long id = ids; id < ids + 60; id++) {
      log.write(id, stores.body(80)).commit();
      stores.world.runFor(1_000);
      log.reclaim(LongStream.of(id));
    }

    assertThat(stores.disk().allocatedBytes(ScriptedReplica.TABLE)).isLessThan(before);
    assertThat(stores.counter("store_compactions")).isEqualTo(1);
    stores.assertReadsAllBelow(ids);
  }

  @Test
  void longRunsOfDoomedPagesStayWhereTheyAre() {
    stores.fill(IDS, 512);
    long sweep = log.condemn(LongStream.range(0, IDS).filter(id -> id / 2_048 % 2 == 0), WINDOW_MS);
    stores.world.runFor(WINDOW_MS);
    log.execute(sweep);
    stores.settle();

    assertThat(stores.counter("store_set_aside_bytes")).isZero();
    assertThat(stores.fileBytes()).isEqualTo(log.liveBytes());
  }

  @Test
  void anAbandonedSetLeavesTheFilesNoLargerAndMovesNothingWhenItComesAgain() {
    log.abandon(prepare());
    stores.settle();
    assertThat(stores.fileBytes()).isLessThan(IDS * SIZE * 101L / 100);
    long before = work();

    log.condemn(scattered(0), WINDOW_MS);
    stores.settle();

    assertThat(work()).isEqualTo(before);
    stores.assertReadsAllBelow(IDS);
  }

  @Test
  void twoSetsShareARegionAndTheFirstTakesOnlyItsOwn() {
    long first = prepare();
    long second = log.condemn(scattered(2), WINDOW_MS);
    stores.world.runFor(WINDOW_MS);

    for (long sweep : List.of(first, second)) {
      log.execute(sweep);
      stores.settle();
      assertThat(stores.fileBytes()).isLessThan(log.liveBytes() * 102 / 100);
      stores.assertReadsAllBelow(IDS);
    }
  }

  @Test
  void aMemberThatIsRewrittenAndSparedKeepsItsOldVersion() {
    long sweep = prepare();
    long before = log.position();
    log.holdFloor();
    log.write(0, stores.body(SIZE)).commit();
    log.execute(sweep);
    stores.settle();

    stores.assertReads(before, 0);
    stores.assertReadsAllBelow(IDS);
  }

  @Test
  void aRestartInsideTheWindowPlansAgain() {
    long sweep = prepare();
    stores.world.machine("a").crash();
    stores.start("a");
    stores.settle();
    log.execute(sweep);
    stores.world.runUntil(() -> stores.fileBytes() < log.liveBytes() * 101 / 100);

    assertThat(stores.counter("store_purged_objects")).isZero();
    assertThat(work()).isZero();
  }

  @Test
  void aPowerCutAtAnyStepLeavesEverySurvivorAndNoDeadByte() {
    for (int step = 0; step < 60; step++) {
      Stores cut = new Stores(step, "a");
      cut.fill(4_800, SIZE);
      long sweep = cut.log.condemn(scattered(0), 2_000);
      cut.world.after(3_000, () -> cut.log.execute(sweep));
      cut.disk().crashAfter(step);
      cut.world.runUntil(() -> !cut.world.machine("a").isUp());
      cut.start("a");
      cut.settle();

      assertThat(cut.holdsPartOf(cut.log.deadBodies(SIZE))).as("dead bytes").isFalse();
      assertThat(cut.fileBytes()).isLessThan(cut.log.liveBytes() * 102 / 100);
      cut.assertReadsAllBelow(4_800);
    }
  }

  @Test
  void aLargeSetDoesNotWaitUntilAllThatAnEarlierReleaseLeftIsErased() {
    stores.fill(IDS, SIZE);
    Totals totals = new Totals(stores.replica());
    totals.unerasedRegions = 1_000_000;
    totals.flush(stores.replica());
    stores.world.runFor(1_000);
    stores.world.machine("a").crash();
    stores.start("a");

    log.execute(log.condemn(scattered(0), 0));
    stores.settle();

    assertThat(new Totals(stores.replica()).unerasedRegions).isPositive();
    assertThat(stores.holdsPartOf(log.deadBodies(SIZE))).isFalse();
  }
}
