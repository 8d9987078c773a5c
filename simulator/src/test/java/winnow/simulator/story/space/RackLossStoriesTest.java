package winnow.simulator.story.space;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.message.Heartbeat;
import winnow.model.message.Order;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.MemoryDisk;

/** Each of the first four stores has a rack of its own, and the fifth shares the first's. */
class RackLossStoriesTest {
  private static final int PARTITIONS = 16;
  private static final int BODY_BYTES = 40_000;

  @Test
  void repairLeavesRoomForUploadsAndSaysWhatItLeftUndone() {
    Story story = withStores(4);
    List<MemoryDisk> disks = fill(story);

    Node lost = loseForLong(story, "store-1");

    assertThat(disks.subList(1, 4))
        .allSatisfy(
            disk -> assertThat(100 * disk.freeBytes() / disk.totalBytes()).isBetween(14L, 22L));
    assertThat(story.status().healthy()).isFalse();
    assertThat(story.status().blockers())
        .anyMatch(it -> it.endsWith("past 85%: store-2, store-3, store-4"));
    for (int i = 0; i < 20; i++) {
      long id = story.newId();
      story.tryOnce(story.transaction(BODY_BYTES, draft -> draft.create(id).link(Story.ROOT, id)));
    }

    lost.start();
    story.rest.await("health", () -> story.client.status().healthy());
    story.world.runFor(30_000);
    assertThat(story.status().blockers()).isEmpty();
    story.settle();
  }

  @Test
  void twoCopiesInOneRackAreNamedUntilARackReturns() {
    Story story = withStores(5);
    story.folder(100, 100);
    loseForLong(story, "store-2");
    Node last = loseForLong(story, "store-3");
    assertThat(story.status().blockers()).anyMatch(it -> it.contains("two copies in one rack"));

    last.start();
    story.world.runFor(60_000);
    story.order(new Order.ForgetNode("store-2"));

    assertThat(story.status().healthy()).isTrue();
    assertThat(story.status().blockers()).isEmpty();
  }

  /** A draining store still has its copies, so none of them is a last one to be saved. */
  @Test
  void drainsStopShortOfFullDisksAndGoOnOnceThereIsRoom() {
    Story story = withStores(5);
    List<MemoryDisk> staying = fill(story).subList(0, 3);
    for (String name : List.of("store-4", "store-5")) {
      story.order(new Order.Drain(name));
      story.world.runFor(60_000);
    }

    assertThat(staying)
        .allSatisfy(
            disk -> assertThat(100 * disk.freeBytes() / disk.totalBytes()).isBetween(14L, 22L));
    assertThat(story.status().blockers())
        .anyMatch(it -> it.contains("draining") && it.contains("past 85%"));

    staying.forEach(disk -> disk.setTotalBytes(2 * disk.totalBytes()));
    story.world.runFor(120_000);
    assertThat(story.status().nodes()).noneMatch(node -> node.draining() && node.copies() > 0);
    assertThat(story.status().blockers()).isEmpty();
  }

  /** Leaves every store's disk 72% full. */
  private static List<MemoryDisk> fill(Story story) {
    IntStream.range(0, PARTITIONS).forEach(_ -> story.folder(100, BODY_BYTES));
    story.world.runFor(30_000);
    List<MemoryDisk> disks =
        story.fleet.nodes(Role.STORE).stream().map(store -> store.machine().disk()).toList();
    disks.forEach(disk -> disk.setTotalBytes((disk.totalBytes() - disk.freeBytes()) * 100 / 72));
    return disks;
  }

  private static Story withStores(int stores) {
    return new Story(
        1, new Layout(1, 0, stores, 1, 1, PARTITIONS, Story.GRACE_MS, CollectorTuning.STANDARD));
  }

  private static Node loseForLong(Story story, String name) {
    Node store = story.fleet.node(name);
    store.machine().crash();
    story.world.runFor(Heartbeat.DEAD_MS + 60_000);
    return store;
  }
}
