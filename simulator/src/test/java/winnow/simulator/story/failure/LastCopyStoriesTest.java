package winnow.simulator.story.failure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.message.StoreCalls;
import winnow.replica.partition.generation.SavedCopy;
import winnow.runtime.Promise;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.oracle.Exported;
import winnow.simulator.story.Story;
import winnow.simulator.workload.Exporter;
import winnow.store.BulkCalls;
import winnow.transfer.TransferClient;
import winnow.world.MemoryDisk;

/** Data that a store no longer serves is all that is left of something. */
class LastCopyStoriesTest {
  private static final int BODY_BYTES = 100;
  private static final long LOG_IS_CUT_MS = 180_000;
  private static final long NODE_IS_REPLACED_MS = 700_000;

  @Test
  void aStoreThatIsBehindTheLogBringsBackTheLastSoundBody() {
    assertThat(returnWithTheLastSoundBody(3, LOG_IS_CUT_MS, _ -> {})).containsExactly("1");
  }

  @Test
  void aStoreThatMustTakeANewCopyBringsBackTheLastSoundBody() {
    assertThat(
            returnWithTheLastSoundBody(
                3, LOG_IS_CUT_MS, disk -> disk.openFile("partitions/0/1/damaged").close()))
        .doesNotContain("1");
  }

  @Test
  void aStoreWhosePartitionHasMovedBringsBackTheLastSoundBody() {
    assertThat(returnWithTheLastSoundBody(4, NODE_IS_REPLACED_MS, _ -> {})).doesNotContain("1");
  }

  @Test
  void anExportHasABodyThatTwoCopiesHaveGivenUpAndTheThirdBringsBack() {
    Story story = story(3);
    story.folder(20, BODY_BYTES);
    story.world.runFor(10_000);
    List<Node> stores = story.fleet.nodes(Role.STORE);
    Node away = stores.getFirst();
    away.machine().crash();
    for (Node other : stores.subList(1, 3)) {
      other.machine().disk().damage(segments(other).getFirst(), 10 * BODY_BYTES);
    }
    story.world.runFor(NODE_IS_REPLACED_MS);
    assertThat(story.status().lostBodies()).isEqualTo(1);

    // The two have yet to get an answer from it, and it serves no export itself.
    story
        .world
        .wires()
        .drop(
            it ->
                it.request() instanceof StoreCalls.FetchBody
                    ? it.from().startsWith("store") && it.to().startsWith("store")
                    : it.request() instanceof BulkCalls.GetObjects
                        && it.from().equals("visitor")
                        && it.to().equals(away.name()));
    away.start();
    story.world.runFor(30_000);
    TransferClient transferClient = Exporter.visitor(story.fleet);
    Exported export =
        story.world.call(transferClient.loop(), () -> Exporter.take(transferClient, _ -> {}));

    assertThat(export.lost().toArray()).isEmpty();
    export.check(story.oracle);
  }

  @Test
  void aStoreThatIsBehindTheLogSuppliesTheLastSoundBodyBeforeItsNewCopyIsWhole() {
    exportWhileNoNewCopyIsFilled(3, LOG_IS_CUT_MS);
  }

  @Test
  void soDoesOneWhosePartitionHasMoved() {
    exportWhileNoNewCopyIsFilled(4, NODE_IS_REPLACED_MS);
  }

  private static void exportWhileNoNewCopyIsFilled(int stores, long awayMs) {
    Story story = story(stores);
    long[] folder = story.folder(20, BODY_BYTES);
    Node away = leaveWithTheLastSoundBody(story, awayMs);
    story
        .world
        .wires()
        .drop(
            it ->
                it.request() instanceof BulkCalls.GetObjects
                    && it.from().startsWith("store")
                    && it.to().startsWith("store"));
    if (stores > 3) {
      // A holder that is being copied keeps the moved partition from being deleted.
      Node holder = holders(story).getLast();
      holder.wipe();
      holder.start();
    }
    away.start();
    story.world.runFor(10_000);

    TransferClient transferClient = Exporter.visitor(story.fleet);
    Exported export =
        story.world.call(transferClient.loop(), () -> Exporter.take(transferClient, _ -> {}));

    assertThat(away.machine().disk().list("partitions/0")).contains("1");
    assertThat(export.lost().toArray()).isEmpty();
    export.check(story.oracle);
    assertReadable(story, folder);
  }

  @Test
  void aTableThatOnceFailedToOpenIsTriedAgain() {
    Story story = story(3);
    long[] folder = story.folder(20, BODY_BYTES);
    story.world.runFor(LOG_IS_CUT_MS);
    List<Node> stores = story.fleet.nodes(Role.STORE);
    stores.forEach(store -> store.machine().crash());
    List<MemoryDisk> disks = stores.stream().map(store -> store.machine().disk()).toList();
    disks.forEach(disk -> disk.refuseToOpen("partitions/0/1/rows"));
    stores.forEach(Node::start);
    story.world.runFor(20_000);
    stores.forEach(store -> store.machine().crash());
    disks.forEach(MemoryDisk::refuseToOpen);

    assertThat(SavedCopy.openAll(disks.getFirst(), _ -> {}).getFirst().position())
        .as("the salvaged position")
        .isGreaterThan(story.oracle.lastCommit());
    story.restart(stores);
    assertReadable(story, folder);
    story.settle();
    story.world.runFor(5_000);
    assertThat(disks).allSatisfy(disk -> assertThat(disk.list("partitions/0")).hasSize(1));
  }

  /** Returns the generations that the store ends with. */
  private static List<String> returnWithTheLastSoundBody(
      int stores, long awayMs, Consumer<MemoryDisk> whileAway) {
    Story story = story(stores);
    long[] folder = story.folder(20, BODY_BYTES);
    Node away = leaveWithTheLastSoundBody(story, awayMs);

    whileAway.accept(away.machine().disk());
    away.start();
    story.world.runFor(60_000);

    assertReadable(story, folder);
    assertThat(story.counted("store_lost_bodies")).isZero();
    return away.machine().disk().list("partitions/0");
  }

  private static List<Node> holders(Story story) {
    return story.fleet.nodes(Role.STORE).stream().filter(it -> !segments(it).isEmpty()).toList();
  }

  private static Node leaveWithTheLastSoundBody(Story story, long awayMs) {
    story.world.runFor(10_000);
    List<Node> holders = holders(story);
    Node away = holders.getFirst();
    away.machine().crash();
    for (Node other : holders.subList(1, 3)) {
      other.machine().disk().damage(segments(other).getFirst(), 10 * BODY_BYTES);
    }
    story.world.runFor(awayMs);
    story.child(Story.ROOT);
    story.world.runFor(LOG_IS_CUT_MS);
    return away;
  }

  private static void assertReadable(Story story, long[] ids) {
    Promise<?> read =
        story.client.loop().fork(() -> story.client.insist(() -> story.client.read(ids, 0)));
    assertThat(story.world.runUntil(read::isDone, 20_000)).as("every body is read").isTrue();
  }

  private static List<String> segments(Node store) {
    return store.machine().disk().files("partitions");
  }

  private static Story story(int stores) {
    return new Story(
        1, new Layout(3, 0, stores, 1, 2, 1, Story.GRACE_MS, CollectorTuning.STANDARD));
  }
}
