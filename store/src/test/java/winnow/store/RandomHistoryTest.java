package winnow.store;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import winnow.runtime.DataFile;
import winnow.store.objects.Headers;

/** Random writes, sweeps, reclaims and power cuts, with every read compared with the log. */
class RandomHistoryTest {
  private static final int IDS = 1_500;

  @TestFactory
  Stream<DynamicTest> readsStayRightAndNoByteIsLeftBehind() {
    long first = Long.getLong("seed", 0);
    long count = Long.getLong("seeds", System.getProperty("seed") == null ? 24 : 1);
    return LongStream.range(first, first + count)
        .mapToObj(seed -> DynamicTest.dynamicTest("seed " + seed, () -> runOrExplain(seed)));
  }

  private static void runOrExplain(long seed) {
    try {
      StoreTuning usual = StoreTuning.STANDARD;
      var planning = new StoreTuning.Planning(1, 16, seed % 2 == 0 ? 64 : 3, 50, 1_000);
      run(
          new Stores(
              seed,
              new StoreTuning(
                  planning, usual.purging(), usual.cleaning(), usual.reading(), usual.checking()),
              "a"));
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "replay with: ./winnow test -pl store -am -Dtest=RandomHistoryTest -Dseed=" + seed, e);
    }
  }

  private static void run(Stores stores) {
    ScriptedLog log = stores.log;
    RandomGenerator random = stores.random;
    stores.world.machine("a").setSlowestOffload(random.nextBoolean() ? 2 : 200);
    for (int step = 0; step < 400; step++) {
      long from = random.nextInt(IDS - 50);
      long[] run = LongStream.range(from, from + 1 + random.nextInt(50)).toArray();
      switch (random.nextInt(25)) {
        case 0 -> cutPowerSoon(stores);
        case 1, 2 -> log.reclaim(LongStream.of(run));
        case 3, 4, 5, 6, 7 ->
            stores.assertReads(random.nextLong(log.oldestSnapshot(), log.position() + 1), run);
        case 8, 9, 10, 11, 12 -> write(stores, random.longs(3, 0, 8).distinct().toArray());
        case 13, 14, 15, 16, 17 -> stepOfASweep(stores, run);
        default -> write(stores, run);
      }
      stores.world.runFor(random.nextInt(300));
    }
    stores.settle();
    stores.assertReadsAllBelow(IDS);
    assertThat(stores.counter("store_damaged_reads")).isZero();
    assertThat(stores.holdsPartOf(log.deadBodies(32))).as("dead bytes").isFalse();
    assertThat(stores.counter("store_objects")).isEqualTo(log.objects.size());
    assertThat(stores.counter("store_live_bytes")).isEqualTo(log.liveBytes());
    assertThat(stores.fileBytes() - stores.counter("store_file_bytes"))
        .isBetween(0L, DataFile.PAGE_BYTES - 1L);

    log.reclaim(LongStream.range(0, IDS));
    cutPowerSoon(stores);
    stores.settle();
    stores.assertReadsAllBelow(IDS);
    assertThat(stores.fileBytes()).isLessThanOrEqualTo(DataFile.PAGE_BYTES);
    assertThat(stores.replica().rowKinds()).as("only the last region's map").isIn("m", "");
  }

  private static void stepOfASweep(Stores stores, long[] run) {
    RandomGenerator random = stores.random;
    List<Long> open = stores.log.openSets();
    if (open.size() <= random.nextInt(3)) {
      long first = random.nextInt(IDS);
      int stride = 1 + random.nextInt(8);
      stores.log.condemn(
          LongStream.range(first, first + 300).filter(id -> id / stride % 3 == 0),
          random.nextInt(3_000));
      return;
    }
    long sweep = open.get(random.nextInt(open.size()));
    switch (random.nextInt(8)) {
      case 0 -> stores.log.abandon(sweep);
      case 1, 2 -> stores.log.execute(sweep);
      default -> stores.log.spare(sweep, LongStream.of(run));
    }
  }

  private static void cutPowerSoon(Stores stores) {
    stores.disk().crashAfter(stores.random.nextInt(30));
    stores.world.runUntil(() -> !stores.world.machine("a").isUp());
    stores.start("a");
  }

  private static void write(Stores stores, long[] ids) {
    RandomGenerator random = stores.random;
    for (long id : ids) {
      if (!stores.log.reclaimed.contains(id)) {
        int largest = new int[] {2, 300, 1_000, 1_000, 16_000}[random.nextInt(5)];
        int size = random.nextInt(random.nextInt(200) == 0 ? 400_000 : largest);
        stores.log.write(id, stores.body(size), editedRefs(stores, id));
      }
    }
    stores.log.commit();
  }

  /** Lists wander back and forth across the width at which they leave the header. */
  private static long[] editedRefs(Stores stores, long id) {
    RandomGenerator random = stores.random;
    if (!stores.log.objects.containsKey(id) || random.nextInt(10) == 0) {
      return random.longs(random.nextInt(2 * Headers.MAX_INLINE_REFS), 0, IDS).toArray();
    }
    LongArrayList refs = new LongArrayList(stores.log.newest(id).refs());
    int at = random.nextInt(refs.size() + 1);
    refs.removeElements(at, Math.min(refs.size(), at + random.nextInt(3)));
    refs.addElements(at, random.longs(random.nextInt(3), 0, IDS).toArray());
    return refs.toLongArray();
  }
}
