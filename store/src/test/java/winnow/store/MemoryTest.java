package winnow.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.model.message.StoreCalls;
import winnow.replica.MemoryUse;
import winnow.runtime.Keys;

/** What a store builds on the heap. The world has one thread, so its allocations can be counted. */
class MemoryTest {
  private static final long FOLDER = 1;
  private static final int WIDTH = 100_000;
  private static final long LIST_BYTES = (long) Long.BYTES * WIDTH;
  private static final int EDITS = 60;

  private final Stores stores = new Stores(1, usualButNeverWhole(), "a", "b");
  private final ScriptedLog log = stores.log;

  @Test
  void aVersionAtAnOldSnapshotIsFoundWithoutItsReferences() {
    long small = 1_000_000;
    log.holdFloor();
    log.write(small, stores.body(10), new long[] {FOLDER}).commit();
    long first = reorderOften();
    log.write(small, stores.body(10), new long[0]).commit();
    var read = new StoreCalls.Read(0, log.position(), first, new long[] {FOLDER}, 0, false);
    // The first call loads classes, which allocates too.
    stores.ask(new StoreCalls.Read(0, log.position(), first, new long[] {small}, 0, false));

    assertThat(allocatedBy(() -> stores.ask(read))).isLessThan(LIST_BYTES);
  }

  @Test
  void anOldListTakesAFewTimesItsSizeHoweverManyEditsFollowedIt() {
    long first = reorderOften();

    assertThat(allocatedBy(() -> stores.read(first, FOLDER))).isLessThan(10 * LIST_BYTES);
    stores.assertReads(first, FOLDER);
  }

  @Test
  void everyVersionIsPutTogetherFromSplicesAnywhereInTheList() {
    log.holdFloor();
    List<Long> list = new ArrayList<>();
    List<Long> tids = new ArrayList<>();
    for (int edit = 0; edit < 400; edit++) {
      int at = stores.random.nextInt(list.size() + 1);
      list.subList(at, Math.min(list.size(), at + stores.random.nextInt(6))).clear();
      list.addAll(at, stores.random.longs(stores.random.nextInt(6), 0, 1_000).boxed().toList());
      long[] refs = list.stream().mapToLong(it -> it).toArray();
      tids.add(log.write(FOLDER, stores.body(1), refs).commit());
    }

    tids.forEach(tid -> stores.assertReads(tid, FOLDER));
  }

  @Test
  void aNewCopyIsSentOldListsAFewAtATime() {
    reorderOften();
    List<BulkCalls.OldVersion> all = new ArrayList<>();
    byte[][] from = {Keys.of(Kinds.OLD_VERSIONS, 0, 0)};

    while (from[0].length > 0) {
      long at = log.position();
      var request =
          new BulkCalls.GetOldVersions(0, at, 0, at, BulkCalls.Stripe.ALL, from[0], false);
      long allocated =
          allocatedBy(
              () -> {
                BulkCalls.OldVersions answer = stores.ask(request);
                all.addAll(answer.versions());
                from[0] = answer.next();
              });
      assertThat(allocated).isLessThan(15 * LIST_BYTES);
    }

    assertThat(all).hasSize(EDITS);
  }

  @Test
  void aCheckOfAllBodiesDecodesNoLists() {
    reorderOften();
    stores.disk().damage("files/0.seg", 10L * EDITS);

    long allocated =
        allocatedBy(
            () -> {
              stores.read(log.position(), FOLDER);
              stores.world.runFor(2_000);
            });

    assertThat(stores.counter("store_repaired_bodies")).isEqualTo(1);
    assertThat(stores.replica().store.upkeep().unchecked()).isFalse();
    assertThat(allocated).isLessThan(EDITS * LIST_BYTES / 2);
  }

  @Test
  void aCommitWithAStaleVersionGetsNoReferencesAndAnotherWaitsForMemory() {
    long stale = log.write(FOLDER, stores.body(1), new long[WIDTH]).commit();
    long newest = log.write(FOLDER, stores.body(1), new long[WIDTH]).commit();

    assertThat(inspect(stale).refs()).isEmpty();
    assertThat(inspect(stale).version()).isEqualTo(newest);
    assertThat(stores.replica().memoryAsked).isZero();
    assertThat(inspect(newest).refs()).hasSize(WIDTH);
    assertThat(stores.replica().memoryAsked).isEqualTo(Metering.COPIES * LIST_BYTES);
  }

  @Test
  void aLargeBodyWaitsForMemoryWhoeverReadsIt() {
    int size = 5 << 20;
    long tid = log.write(1, stores.body(10)).write(2, stores.body(size)).commit();
    stores.world.runFor(10_000);
    stores.ask(new StoreCalls.FetchBody(0, 2, tid));

    assertThat(getObjects(0, false).next()).isEqualTo(2);
    assertThat(getObjects(2, true).versions()).isEmpty();
    assertThat(getObjects(2, false).versions()).hasSize(1);
    assertThat(List.of(MemoryUse.BACKGROUND, MemoryUse.ANSWERS, MemoryUse.REPAIRS))
        .allSatisfy(
            use ->
                assertThat(stores.replica().mostMemory.get(use))
                    .isGreaterThanOrEqualTo((long) Metering.COPIES * size));
  }

  @Test
  void aSavedBodyLeavesTheHeapWithoutWaitingForTheNextSave() {
    log.write(1, stores.body(1_000)).commit();
    stores.world.runUntil(() -> stores.disk().size("files/0.seg") > 0);
    stores.replica().savesHeld = true;
    stores.world.runFor(100);

    stores.disk().damage("files/0.seg", 500);
    stores.assertReads(log.position(), 1);

    assertThat(stores.counter("store_damaged_reads")).as("reads that met the file").isEqualTo(1);
  }

  /** Each edit takes an entry from near the end to near the front. Returns the first TID. */
  private long reorderOften() {
    log.holdFloor();
    long[] refs = LongStream.range(0, WIDTH).toArray();
    long first = log.write(FOLDER, stores.body(10), refs).commit();
    for (int edit = 0; edit < EDITS; edit++) {
      refs = Arrays.copyOf(refs, WIDTH);
      long moved = refs[WIDTH - 2];
      System.arraycopy(refs, 0, refs, 1, WIDTH - 2);
      refs[0] = moved;
      log.write(FOLDER, stores.body(10), refs).commit();
    }
    stores.world.runFor(1_000);
    return first;
  }

  private StoreCalls.Head inspect(long version) {
    long[] ids = {FOLDER};
    return stores
        .ask(
            new StoreCalls.Inspect(
                0, log.position(), ids, new long[] {version}, new long[0], WIDTH))
        .heads()
        .getFirst();
  }

  private BulkCalls.Objects getObjects(long from, boolean onlySmall) {
    return stores.ask(
        new BulkCalls.GetObjects(
            0, 0, log.position(), BulkCalls.Stripe.ALL, from, true, onlySmall));
  }

  private static long allocatedBy(Runnable work) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    work.run();
    return threads.getCurrentThreadAllocatedBytes() - before;
  }

  /** Chance makes long runs of versions of which none is kept whole. This makes them certain. */
  private static StoreTuning usualButNeverWhole() {
    StoreTuning usual = StoreTuning.STANDARD;
    var purging = new StoreTuning.Purging(32_768, 1_024, 512, 256, Integer.MAX_VALUE, 100);
    return new StoreTuning(
        usual.planning(), purging, usual.cleaning(), usual.reading(), usual.checking());
  }
}
