package winnow.simulator.story.space;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.model.Role;
import winnow.runtime.Promise;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.store.StoreTuning;
import winnow.world.MemoryDisk;

/**
 * Stores set a large set's bodies aside inside its window. Seeds' graphs are too small for that.
 */
class PlanStoriesTest {
  private static final long GRACE_MS = EarlySweepStoriesTest.GRACE_MS;
  private static final int SIZE = 400;

  private final Story story =
      new Story(1, new Layout(3, 0, 3, 1, 2, 1, GRACE_MS, EarlySweepStoriesTest.LIMITS));
  private final Node store = story.fleet.node("store-1");
  private final long[] ids = story.newIds(6_000);
  private final long[] doomed =
      IntStream.range(0, ids.length).filter(i -> i % 3 == 0).mapToLong(i -> ids[i]).toArray();
  private final long before;
  private final long detach;

  PlanStoriesTest() {
    story.commit(
        SIZE,
        draft -> {
          draft.create(ids).link(ROOT, ids[0]).link(ROOT, ids[1]);
          IntStream.range(2, ids.length).forEach(i -> draft.link(ids[i % 3 == 0 ? 0 : 1], ids[i]));
        });
    story.world.runFor(2 * GRACE_MS);
    before = segmentBytes();
    detach = story.unlink(ROOT, doomed[0]);
  }

  @Test
  void theSpaceIsBackASecondAfterTheWindowAndNothingMovesThen() {
    awaitPrepared();
    assertIntact(doomed, 0);
    assertThat(segmentBytes()).isLessThan(before * 102 / 100);
    long moved = store.counter("store_rewritten_bytes");

    story.runUntilFloorPasses(detach);
    story.world.runFor(1_000);

    assertThat(before - segmentBytes()).isGreaterThan(95L * doomed.length * SIZE / 100);
    assertThat(store.counter("store_rewritten_bytes")).isEqualTo(moved);
    story.settle();
  }

  @Test
  void whatIsRescuedAtTheLastMomentKeepsItsBody() {
    StoreTuning usual = StoreTuning.STANDARD;
    var oneIdASlice = new StoreTuning.Purging(32_768, 1_024, 1, 256, 32, 250);
    story.world.tune(
        new StoreTuning(
            usual.planning(), oneIdASlice, usual.cleaning(), usual.reading(), usual.checking()));
    story.restart(List.of(store));
    awaitPrepared();
    long[] rescued = LongStream.of(doomed).skip(1).limit(800).toArray();
    story.world.runFor(story.status().sweeps().getFirst().dueInMs() - 400);
    story.commit(draft -> LongStream.of(rescued).forEach(id -> draft.link(ROOT, id)));
    story.world.runFor(GRACE_MS / 4);

    assertIntact(rescued, 0);
    story.settle();
  }

  @Test
  void aMemberThatIsRewrittenKeepsItsOldVersionForAWindow() {
    awaitPrepared();
    long snapshot = story.link(ROOT, doomed[1]);
    story.commit(draft -> draft.write(doomed[1]));
    story.runUntilFloorPasses(detach);
    story.world.runFor(GRACE_MS / 4);

    assertIntact(new long[] {doomed[1]}, snapshot);
    story.settle();
  }

  @Test
  void aCrashInTheMiddleOfAnEarlyMoveLeavesNoBytesBehind() {
    story.world.runUntil(() -> segmentBytes() > before * 110 / 100);
    assertACrashLeavesNoBytesBehind();
  }

  @Test
  void aCrashJustAfterAnEarlyMoveLeavesNoBytesBehind() {
    MemoryDisk disk = store.machine().disk();
    story.world.runUntil(
        () ->
            disk.files("").stream()
                .anyMatch(it -> it.endsWith("-doomed.seg") && disk.allocatedBytes(it) > 0));
    assertACrashLeavesNoBytesBehind();
  }

  /** The counters show a move only once its maps are on their way to the disk. */
  private void assertACrashLeavesNoBytesBehind() {
    assertThat(store.counter("store_set_aside_bytes")).isZero();
    store.machine().kill();
    story.link(ROOT, doomed[0]);
    story.world.runFor(GRACE_MS / 2);
    store.start();
    story.world.runFor(GRACE_MS);

    assertThat(segmentBytes()).as("bytes on disk").isLessThanOrEqualTo(before);
    story.settle();
  }

  private void awaitPrepared() {
    story.world.runFor(GRACE_MS * 5 / 6);
    assertThat(store.counter("store_set_aside_bytes"))
        .isGreaterThan(95L * doomed.length * SIZE / 100);
  }

  private void assertIntact(long[] wanted, long snapshot) {
    Promise<?> read =
        story
            .client
            .loop()
            .fork(() -> story.client.insist(() -> story.client.read(wanted, snapshot)));
    story.world.runUntil(() -> read.isDone() || damagedReads() > 0);
    assertThat(damagedReads()).as("damaged reads").isZero();
    assertThat(read.succeeded()).isTrue();
  }

  private long damagedReads() {
    return story.fleet.nodes(Role.STORE).stream()
        .mapToLong(it -> it.counter("store_damaged_reads"))
        .sum();
  }

  private long segmentBytes() {
    MemoryDisk disk = store.machine().disk();
    return disk.files("").stream().mapToLong(disk::allocatedBytes).sum();
  }
}
