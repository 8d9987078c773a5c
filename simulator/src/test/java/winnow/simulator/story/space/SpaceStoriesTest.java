package winnow.simulator.story.space;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.ROOT;

import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.collector.index.block.BlockStore;
import winnow.model.IdSet;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.runtime.DataFile;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Unavailable;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.simulator.workload.Draft;
import winnow.store.ListTuning;
import winnow.world.MemoryDisk;

/** Space must come back when nothing else stirs the disk, and when there is hardly any left. */
class SpaceStoriesTest {
  private final Story story = new Story();
  private long dropped;

  @Test
  void coldScatteredObjectsGiveTheirSpaceBackAfterAllWritingStops() {
    long[] documents = story.folder(2_000, 1_000);
    long folder = documents[0];
    story.world.runFor(30_000);
    long stores = story.diskBytes(Role.STORE);
    long index = story.diskBytes(Role.COLLECTOR) - historyBytes();

    story.commit(draft -> draft.write(folder).removeIf(_ -> story.world.random().nextInt(4) > 0));

    story.rest.await("half of the stores' space", () -> story.diskBytes(Role.STORE) < stores / 2);
    story.rest.await(
        "half of the index's space",
        () -> story.diskBytes(Role.COLLECTOR) - historyBytes() < index / 2);
    story.settle();
    assertThat(story.present(documents)).hasSizeBetween(400, 600);
  }

  @Test
  void theIndexShrinksThoughOnlyOneObjectInFortyDies() {
    long[] documents = story.folder(8_000, 1);
    story.world.runFor(60_000);
    long index = blockBytes();
    IdSet dying = IdSet.of(IntStream.range(1, 201).mapToLong(at -> documents[40 * at]).toArray());

    story.commit(draft -> draft.write(documents[0]).removeIf(dying::contains));
    story.world.runFor(600_000);

    assertThat(index - blockBytes()).as("what the index gave back").isGreaterThan(index / 40 / 2);
  }

  @Test
  void aFolderDetachedOnAFullDiskFreesItAndCommitsResume() {
    long[] folder = story.folder(100, 100_000);
    story.settle();
    story.fleet.nodes(Role.STORE).forEach(SpaceStoriesTest::fill);
    story.world.runFor(2_000);
    long more = story.newId();
    assertNoSpace(draft -> draft.create(more).link(ROOT, more));
    assertNoSpace(draft -> draft.write(folder[1]));
    assertThat(story.status().healthy()).as("healthy while commits are refused").isFalse();
    story.commit(0, draft -> draft.write(folder[1]));

    story.unlink(ROOT, folder[0]);
    story.settle();
    story.rest.checkSpace();
    story.world.runFor(2_000);

    assertThat(story.present(story.folder(1, 100_000))).hasSize(2);
  }

  @Test
  void savesThatAddOrDropAReferenceCannotUseUpTheReserve() {
    story.order(new Order.SetGrace(600_000));
    long[] tags = story.folder(100, 16);
    long document = story.folder(0, 50_000)[0];
    List<Node> stores = story.fleet.nodes(Role.STORE);
    for (Node store : stores) {
      store.machine().disk().setTotalBytes(20 << 20);
      store.machine().disk().fill(900_000);
    }
    story.world.runFor(2_000);

    int saved = 0;
    for (int attempt = 0; attempt < 100; attempt++) {
      long tag = tags[1 + saved / 2];
      Consumer<Draft> edit =
          saved % 2 == 0 ? it -> it.link(document, tag) : it -> it.unlink(document, tag);
      try {
        story.tryOnce(story.transaction(50_000, edit));
        saved++;
      } catch (Unavailable refused) {
        assertThat(refused).hasMessageContaining("is full");
      }
    }
    story.unlink(ROOT, tags[0]);
    story.link(ROOT, tags[0]);
    story.world.runFor(10_000);

    assertThat(saved).isBetween(5, 18);
    assertThat(stores).allMatch(store -> store.machine().disk().freeBytes() > 200_000);
  }

  @Test
  void aFloodOfSmallSavesLeavesRoomForAnOperatorsRelink() {
    story.order(new Order.SetGrace(3_600_000));
    long[] tags = story.folder(100, 16);
    long document = story.folder(0, 2_000)[0];
    story.unlink(ROOT, tags[0]);
    for (Node store : story.fleet.nodes(Role.STORE)) {
      store.machine().disk().setTotalBytes(20 << 20);
      store.machine().disk().fill(400_000);
    }
    story.world.runFor(2_000);
    // The smaller ones take what room the last of the larger has left.
    for (int attempt = 0, saved = 0; attempt < 300; attempt++) {
      long tag = tags[1];
      Consumer<Draft> edit =
          saved % 2 == 0 ? it -> it.link(document, tag) : it -> it.unlink(document, tag);
      try {
        story.tryOnce(story.transaction(attempt < 150 ? 2_000 : 16, edit));
        saved++;
      } catch (Unavailable refused) {
        story.world.runFor(500);
      }
    }
    story.world.runFor(10_000);
    Api.Transaction save = story.transaction(16, it -> it.link(ROOT, tags[0]));
    assertThatThrownBy(() -> story.tryOnce(save)).hasMessageContaining("is full");

    var namedLikeARelink = new Api.Transaction("relink/1", save.writes(), save.checks());
    assertThatThrownBy(() -> story.tryOnce(namedLikeARelink)).hasMessageContaining("is full");

    story.rest.within(
        "an answer", story.client.relink(story.ask(story.client::newTicket), tags[0], ROOT));

    assertThat(story.present(tags[0])).containsExactly(tags[0]);
  }

  @Test
  void aTableThatIsLargerThanTheFreeSpaceIsRewrittenOnlyOnceThereIsRoom() {
    long[] pages = story.folder(200, 0);
    long[] lists = story.newIds(30);
    for (long list : lists) {
      story.commit(
          0,
          draft -> {
            draft.create(list).link(ROOT, list);
            story.world.random().ints(5_000, 0, 200).forEach(i -> draft.link(list, pages[i]));
          });
    }
    story.world.runFor(30_000);
    List<Node> nodes = story.fleet.nodes(Role.STORE);
    for (Node node : nodes) {
      node.machine().disk().setTotalBytes(2 << 20);
      node.machine().disk().fill(40_000);
    }

    story.unlink(ROOT, lists[0]);
    story.world.runFor(60_000);

    assertThat(nodes).allMatch(node -> node.machine().isUp());
    assertThat(story.present(lists)).hasSize(lists.length - 1);
    long before = story.diskBytes(Role.STORE);
    nodes.forEach(node -> node.machine().disk().relent());
    story.rest.await("the rows' space", () -> story.diskBytes(Role.STORE) < before - 20_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void smallEditsThatRewriteWholeListsOnAFullDiskStopNoStore(boolean prepared) {
    int width = 20_000;
    story.order(new Order.SetGrace(600_000));
    long[] tags = story.folder(width, 0);
    long[] lists = story.folder(20, 0);
    Collections.shuffle(Longs.asList(tags), story.world.random());
    story.commit(
        0, draft -> Arrays.stream(lists).forEach(id -> draft.write(id).addAll(Longs.asList(tags))));
    // After this, one more change has each list written whole.
    int apart = ListTuning.STANDARD.changesKeptApart(width - width / 33);
    story.tryOnce(dropping("first", lists, Arrays.copyOfRange(tags, 10, 10 + apart)));
    story.world.runFor(30_000);
    List<Node> stores = story.fleet.nodes(Role.STORE);
    for (Node store : stores) {
      store.machine().disk().setTotalBytes(8 << 20);
      store.machine().disk().fill(300_000);
    }
    story.world.runFor(2_000);

    for (int i = 1; i < 6; i++) {
      Api.Transaction edits = dropping("drop-" + i, lists, tags[i]);
      try {
        if (prepared) {
          story.rest.within(
              "an answer", () -> story.client.prepare(edits, new Api.Lease(60_000, false)));
          story.ask(() -> story.client.finish(edits.requestId()));
        } else {
          story.tryOnce(edits);
        }
      } catch (Unavailable refused) {
        assertThat(refused).hasMessageContaining("is full");
      }
    }
    story.world.runFor(10_000);

    assertThat(stores).as("stores that are up").allMatch(store -> store.machine().isUp());
    story.tryOnce(dropping("small", new long[] {ROOT}, lists[0]));
  }

  private static Api.Transaction dropping(String name, long[] lists, long... ids) {
    List<Api.Edit> edits =
        Arrays.stream(lists).mapToObj(id -> new Api.Edit(id, new long[0], ids)).toList();
    return new Api.Transaction(
        name, List.of(), edits, List.of(), name.getBytes(StandardCharsets.UTF_8));
  }

  @Test
  void purgingNeighboursOnAFullDiskStopsNoStore() {
    assertStoresSurviveDetaching(i -> i < 400);
  }

  @Test
  void purgingOneObjectOfEachPageOnAFullDiskStopsNoStore() {
    assertStoresSurviveDetaching(i -> i % 16 == 0);
  }

  @Test
  void aFullDiskStillFreesTheBodiesOfScatteredObjects() {
    long[] ids = linkedObjects(i -> i % 16 == 0, 5_000);
    List<Node> stores = cramp(Role.STORE, 4 << 20);
    story.unlink(ROOT, dropped);
    long before = story.diskBytes(Role.STORE);
    story.world.runFor(30_000);

    assertThat(stores).allMatch(store -> store.machine().isUp());
    assertThat(story.diskBytes(Role.STORE)).isLessThan(before - 3L * 400 * 4_000);
    assertThat(story.present(Arrays.copyOf(ids, 32))).hasSize(30);
  }

  @Test
  void emptyingOneObjectOfEachPageOnAFullDiskStopsNoStore() {
    long[] ids = linkedObjects(_ -> false, 0);
    List<Node> stores = cramp(Role.STORE, 4 << 20);
    story.world.runFor(2_000);

    int emptied = 0;
    for (int from = 0; from < ids.length; from += 16 * 50) {
      long[] some =
          IntStream.range(from / 16, from / 16 + 50).mapToLong(i -> ids[16 * i]).toArray();
      try {
        story.tryOnce(
            story.transaction(
                0, draft -> Arrays.stream(some).forEach(id -> draft.write(id).clear())));
        emptied++;
      } catch (Unavailable refused) {
        story.world.runFor(1_000);
      }
    }
    story.world.runFor(10_000);

    assertThat(stores).as("after %d commits", emptied).allMatch(store -> store.machine().isUp());
    story.unlink(ROOT, dropped);
  }

  @Test
  void aCollectorWithoutRoomWaitsAndGoesOnOnceThereIsSome() {
    long[] ids = linkedObjects(i -> i % 16 == 0, 0);
    List<Node> collectors = fillToTheLast(Role.COLLECTOR);
    story.world.runFor(2_000);
    story.unlink(ROOT, dropped);
    story.world.runFor(30_000);

    assertThat(collectors).allMatch(node -> node.machine().isUp());
    assertHealthyOnceThereIsRoom(collectors);
    assertThat(story.present(Arrays.copyOf(ids, 32))).hasSize(30);
  }

  @Test
  void aCollectorWhoseRoomIsTooSmallForOneCommitWaitsAlsoAfterARestart() {
    long[] ids = linkedObjects(i -> i % 16 == 0, 0);
    List<Node> collectors = cramp(Role.COLLECTOR, 2 << 20);
    story.commit(0, draft -> Arrays.stream(ids).forEach(id -> draft.link(dropped, id)));
    story.world.runFor(10_000);
    assertThat(collectors).allMatch(node -> node.machine().isUp());
    story.restart(collectors);
    cramp(Role.COLLECTOR, 2 << 20);
    story.world.runFor(10_000);

    assertThat(collectors).allMatch(node -> node.machine().isUp());
    assertThat(story.status().healthy()).isFalse();
    assertHealthyOnceThereIsRoom(collectors);
  }

  @Test
  void aBuildThatFindsNoRoomStopsNoCollectorAndEndsOnceThereIsSome() {
    linkedObjects(i -> i % 16 == 0, 0);
    List<Node> collectors = cramp(Role.COLLECTOR, 2 << 20);
    story.order(new Order.Rebuild());
    story.world.runFor(10_000);

    assertThat(collectors).allMatch(node -> node.machine().isUp());
    assertHealthyOnceThereIsRoom(collectors);
  }

  @Test
  void theStatusNamesADiskThatIsNotFullButTooSmallForABuildUntilThereIsRoom() {
    List<Node> collectors = leaveTooLittleForABuild();
    story.order(new Order.Rebuild());
    story.world.runFor(10_000);

    for (int look = 0; look < 20; look++) {
      story.world.runFor(700);
      assertThat(story.status().blockers())
          .anyMatch(it -> it.startsWith("collectors whose disk had no room") && it.contains("-1"));
    }
    assertHealthyOnceThereIsRoom(collectors);
    assertThat(story.status().blockers()).noneMatch(it -> it.contains("disk"));
  }

  /** It goes on trying now and then, since the room may have been short only for a moment. */
  @Test
  void aBuildWithoutRoomIsSeldomTriedAgainUntilThereIsMore() {
    List<Node> collectors = leaveTooLittleForABuild();
    List<Long> attempts = story.watchBuildAttempts();
    story.order(new Order.Rebuild());
    story.world.runFor(300_000);

    assertThat(attempts).hasSizeBetween(2, 4);
    int before = attempts.size();
    story.order(new Order.Rebuild());
    story.world.runFor(30_000);
    assertThat(attempts).hasSize(before + 1);
    assertHealthyOnceThereIsRoom(collectors);
  }

  @Test
  void pruningOnAFullDiskWaitsForRoom() {
    long[] ids = story.folder(3_000, 10);
    story.order(new Order.SetGrace(60_000));
    for (int round = 0; round < 3; round++) {
      story.commit(10, draft -> Arrays.stream(ids).forEach(draft::write));
    }
    story.world.runFor(10_000);
    List<Node> stores = fillToTheLast(Role.STORE);
    story.world.runFor(90_000);

    assertThat(stores).allMatch(store -> store.machine().isUp());
    stores.forEach(store -> store.machine().disk().relent());
    story.world.runFor(90_000);
    assertThat(story.counted("store_pruned_versions")).isGreaterThanOrEqualTo(3L * 3 * ids.length);
  }

  @Test
  void aDrainedStoreStopsNoCommitThoughItsDiskStaysFull() {
    story.folder(10, 1_000);
    story.settle();
    Node full = story.fleet.nodes(Role.STORE).getFirst();
    try (DataFile foreign = full.machine().disk().openFile("foreign")) {
      foreign.write(0, ByteBuffer.allocate(30 << 20));
    }
    fill(full);
    story.world.runFor(2_000);
    long more = story.newId();
    assertNoSpace(draft -> draft.create(more).link(ROOT, more));

    story.fleet.add(Role.STORE);
    story.world.runFor(2_000);
    story.order(new Order.Drain(full.name()));
    story.world.runFor(60_000);

    assertThat(full.machine().disk().isFull()).isTrue();
    story.tryOnce(story.transaction(100_000, draft -> draft.create(more).link(ROOT, more)));
    assertThat(story.present(more)).containsExactly(more);
  }

  private List<Node> leaveTooLittleForABuild() {
    linkedObjects(i -> i % 16 == 0, 0);
    List<Node> collectors = story.fleet.nodes(Role.COLLECTOR);
    for (Node node : collectors) {
      node.machine().disk().setTotalBytes(2 << 20);
      node.machine().disk().fill(130_000);
    }
    return collectors;
  }

  private void assertHealthyOnceThereIsRoom(List<Node> nodes) {
    nodes.forEach(node -> node.machine().disk().relent());
    story.world.runFor(60_000);
    assertThat(story.status().healthy()).isTrue();
  }

  /** Detaches 400 of 6,400 objects, chosen by their places in the order of ids. */
  private void assertStoresSurviveDetaching(IntPredicate isDetached) {
    long[] ids = linkedObjects(isDetached, 0);
    List<Node> stores = cramp(Role.STORE, 2 << 20);

    story.unlink(ROOT, dropped);
    story.world.runFor(60_000);

    assertThat(stores).as("stores that are up").allMatch(store -> store.machine().isUp());
    assertThat(story.present(ids)).hasSize(6_000);
  }

  /** 6,400 objects with 16 references each. The chosen hang from {@link #dropped}, with bodies. */
  private long[] linkedObjects(IntPredicate isDetached, int bodyBytes) {
    long[] tags = story.folder(200, 0);
    long kept = story.child(ROOT);
    dropped = story.child(ROOT);
    long[] ids = story.newIds(6_400);
    Arrays.sort(ids);
    story.commit(
        0,
        draft -> {
          draft.create(ids);
          for (int i = 0; i < ids.length; i++) {
            long id = ids[i];
            draft.link(isDetached.test(i) ? dropped : kept, id);
            story.world.random().ints(16, 0, 200).forEach(tag -> draft.link(id, tags[tag]));
          }
        });
    if (bodyBytes > 0) {
      story.commit(
          bodyBytes,
          draft ->
              IntStream.range(0, ids.length).filter(isDetached).forEach(i -> draft.write(ids[i])));
    }
    story.world.runFor(30_000);
    return ids;
  }

  /** Leaves 40,000 bytes free, which is under half of the reserve. */
  private List<Node> cramp(Role role, long totalBytes) {
    List<Node> nodes = story.fleet.nodes(role);
    for (Node node : nodes) {
      MemoryDisk disk = node.machine().disk();
      disk.setTotalBytes(totalBytes);
      disk.fill(40_000);
    }
    return nodes;
  }

  /** Leaves 10,000 bytes free, which is a hundredth of the reserve. */
  private List<Node> fillToTheLast(Role role) {
    List<Node> nodes = story.fleet.nodes(role);
    for (Node node : nodes) {
      node.machine().disk().setTotalBytes(20 << 20);
      node.machine().disk().fill(10_000);
    }
    return nodes;
  }

  private static void fill(Node node) {
    MemoryDisk disk = node.machine().disk();
    disk.setTotalBytes(disk.allocatedBytes("") * 100 / 98);
  }

  private void assertNoSpace(Consumer<Draft> edit) {
    Api.Transaction transaction = story.transaction(100_000, edit);
    assertThatThrownBy(() -> story.tryOnce(transaction)).hasMessageContaining("is full");
  }

  /**
   * What the collectors keep to explain reclaimed objects. It has a fixed bound, and is not index.
   */
  private long historyBytes() {
    return indexBytes('h', 'j');
  }

  private long blockBytes() {
    return indexBytes(BlockStore.BASE, BlockStore.DELTA);
  }

  private long indexBytes(char firstKind, char lastKind) {
    MemoryDisk copy = story.world.machine("copy").disk();
    long bytes = 0;
    for (Node collector : story.fleet.nodes(Role.COLLECTOR)) {
      copy.rollBack(collector.machine().disk().backUp());
      for (String path : copy.tables("")) {
        try (KeyValues table = copy.openKeyValues(path);
            KeyValueReader.Scan scan = table.scan(Keys.of(firstKind), Keys.after(lastKind))) {
          while (scan.next()) {
            bytes += scan.key().length + scan.value().length;
          }
        }
      }
    }
    return bytes;
  }
}
