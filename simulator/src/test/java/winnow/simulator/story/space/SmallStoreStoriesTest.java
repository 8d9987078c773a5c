package winnow.simulator.story.space;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.message.Order;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.MemoryDisk;

/** A store joins whose disk cannot hold its share. The others have room for everything. */
class SmallStoreStoriesTest {
  private static final int PARTITIONS = 8;
  private static final int BODY_BYTES = 40_000;
  private static final long COPY_BYTES = 100 * BODY_BYTES;

  private final Story story =
      new Story(1, new Layout(3, 0, 3, 1, 2, PARTITIONS, Story.GRACE_MS, CollectorTuning.STANDARD));

  SmallStoreStoriesTest() {
    IntStream.range(0, PARTITIONS).forEach(_ -> story.folder(100, BODY_BYTES));
    story.world.runFor(60_000);
  }

  @Test
  void itTakesWhatFitsAndGivesCopiesBackAsTheyGrow() {
    Node small = addStore(4 * COPY_BYTES);
    assertGrowsFor(20);
    int atFirst = copiesOn(small);
    assertThat(atFirst).isPositive();

    assertGrowsFor(250);
    assertThat(copiesOn(small)).isLessThan(atFirst);
    story.settle();
  }

  @Test
  void aCopyThatStopsFittingOnTheWayIsCalledOff() {
    Node small = addStore(100 * COPY_BYTES);
    story.world.runUntil(() -> copiesOn(small) > 0);
    MemoryDisk disk = small.machine().disk();
    disk.fill(disk.reserveBytes() + COPY_BYTES / 4);
    story.world.runFor(10_000);

    assertGrowsFor(20);
    assertThat(story.status().blockers()).isEmpty();
  }

  @Test
  void aDrainPassesItOver() {
    addStore(COPY_BYTES / 2);
    story.fleet.add(Role.STORE);
    story.world.runFor(2_000);
    story.order(new Order.Drain("store-1"));

    assertGrowsFor(60);
    assertThat(copiesOn(story.fleet.node("store-1"))).isZero();
  }

  @Test
  void aHolderThatIsEmptiedBeginsNoCopyThatWouldFillIt() {
    Node store = addStore(100 * COPY_BYTES);
    story.world.runFor(30_000);
    MemoryDisk disk = store.machine().disk();
    store.machine().crash();
    disk.wipe();
    store.start();
    disk.fill(disk.reserveBytes() + COPY_BYTES / 2);

    assertThat(story.world.runUntil(disk::isFull, 10_000)).as("it was full").isFalse();
  }

  /** Each copy fits alone, and with none the disk has plenty of room. */
  @Test
  void whatItHasNoRoomForWaitsAndGoesToAStoreThatHas() {
    Node store = story.fleet.node("store-1");
    MemoryDisk disk = store.machine().disk();
    store.machine().crash();
    disk.wipe();
    disk.setTotalBytes(COPY_BYTES * 7 / 2);
    store.start();

    assertThat(story.world.runUntil(disk::isFull, 60_000)).as("it was full").isFalse();
    assertThat(story.status().blockers()).anyMatch(it -> it.matches(".*no room.*store-1"));
    assertGrowsFor(5);

    story.fleet.add(Role.STORE);
    story.rest.await("health", () -> story.client.status().healthy());
    assertThat(story.status().blockers()).isEmpty();
  }

  @Test
  void aCopyThatItHasNoRoomToBeginHasNothingToErase() {
    Node store = story.fleet.node("store-1");
    store.machine().crash();
    store.machine().disk().wipe();
    store.machine().disk().setTotalBytes(COPY_BYTES * 7 / 2);
    store.start();
    story.world.runFor(90_000);

    for (int look = 0; look < 300; look++) {
      assertThat(story.status().erasureLagMs()).isLessThan(60_000);
      story.world.runFor(100);
    }
    assertThat(story.status().blockers()).anyMatch(it -> it.matches(".*no room.*store-1"));
  }

  private Node addStore(long bytes) {
    Node store = story.fleet.add(Role.STORE);
    store.machine().disk().setTotalBytes(bytes);
    return store;
  }

  private static int copiesOn(Node store) {
    return store.machine().disk().list("partitions").size();
  }

  /** No commit is sent twice. */
  private void assertGrowsFor(int seconds) {
    for (int second = 0; second < seconds; second++) {
      long id = story.newId();
      story.tryOnce(story.transaction(BODY_BYTES, draft -> draft.create(id).link(Story.ROOT, id)));
      story.world.runFor(1_000);
    }
  }
}
