package winnow.simulator.story.space;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.Role;
import winnow.model.log.Notice;
import winnow.model.message.Api;
import winnow.model.message.Heartbeat;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.MemoryDisk;

/** The ledger keeps no room on a store that it does not hear from. */
class ReplayRoomStoriesTest {
  private static final long FREE_BYTES = 900_000;

  private Story story;
  private List<Node> stores;
  private Node cramped;
  private MemoryDisk disk;

  ReplayRoomStoriesTest() {
    begin(new Story());
  }

  private void begin(Story chosen) {
    story = chosen;
    stores = story.fleet.nodes(Role.STORE);
    cramped = stores.getLast();
    disk = cramped.machine().disk();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoreThatMissedMoreThanFitsLeavesRoomForDetachesAndSaysSo(boolean onlyFrozen) {
    if (onlyFrozen) {
      cramped.machine().pause();
    } else {
      cramped.machine().crash();
    }
    long[] uploads = upload();
    bringBack();

    story.world.runFor(30_000);

    assertThat(cramped.machine().isUp()).isTrue();
    assertThat(disk.freeBytes()).isGreaterThan(disk.reserveBytes() / 2);
    assertStatusNamesIt();
    story.unlink(Story.ROOT, uploads[0]);
    assertHealthyOnceThereIsRoom();
  }

  @Test
  void aStoreThatNoSiblingCanReplaceWaitsForRoom() {
    cramped.machine().crash();
    long[] uploads = upload();
    List<Node> others = stores.subList(0, 2);
    others.forEach(it -> it.machine().crash());
    bringBack();

    story.world.runFor(30_000);

    assertThat(cramped.machine().isUp()).isTrue();
    assertStatusNamesIt();
    disk.relent();
    assertThat(story.present(uploads)).hasSize(uploads.length);
    others.forEach(Node::start);
    assertHealthyOnceThereIsRoom();
  }

  @Test
  void aNewLeaderKeepsRoomForThePreparedEditOfAWideList() {
    prepareEdit(300_000, 2, 20 << 20, 11 << 20);
    replaceLeader();
    assertFinishIsAppliedAfterUploads(100);

    // The leader counts the widest list until the store has saved, which leaves no room for a
    // relink.
    story.world.runFor(Heartbeat.Progress.MOST_UNSAVED_MS);
    assertThat(story.status().windowStopped()).isEmpty();
  }

  @Test
  void theRoomKeptForAPreparedEditIsWhatAStoreWaitsFor() {
    prepareEdit(700_000, 1, 30 << 20, 25 << 20);
    assertFinishIsAppliedAfterUploads(300);
  }

  @Test
  void theRoomKeptForAnInheritedEditIsWhatAStoreWaitsFor() {
    begin(story);
    prepareEdit(700_000, 700_000, 30 << 20, 25 << 20);
    replaceLeader();
    assertFinishIsAppliedAfterUploads(300);
  }

  @Test
  void inheritedEditsOfNarrowListsLeaveRoomForOtherCommits() {
    story.fleet.nodes(Role.STORE).forEach(it -> it.machine().disk().setTotalBytes(100 << 20));
    for (long list : story.folder(9, 1)) {
      var edit = new Api.Edit(list, story.newIds(1), new long[0]);
      List<Api.Put> writes = story.transaction(1, draft -> draft.create(edit.add())).writes();
      var adds =
          new Api.Transaction(
              "add-" + list, writes, List.of(edit), List.of(), Longs.toByteArray(list));
      story.ask(() -> story.client.prepare(adds, new Api.Lease(120_000, false)));
    }

    story.fleet.quorum().depose(0);
    story.world.runFor(10_000);

    story.tryOnce(story.transaction(1, draft -> draft.create(story.newId())));
    assertThat(story.status().windowStopped()).isEmpty();
  }

  @Test
  void fullStoresThatAreAllDownAreSentNoUploads() {
    assertOutageOverfillsNoStore(FREE_BYTES, 90_000);
  }

  @Test
  void aShortOutageOfNearlyFullStoresAdmitsOnlyWhatFits() {
    assertOutageOverfillsNoStore(3_000_000, 10_000);
  }

  @Test
  void aLongOutageOfNearlyFullStoresAdmitsOnlyWhatFits() {
    assertOutageOverfillsNoStore(3_000_000, 280_000);
  }

  private void assertOutageOverfillsNoStore(long freeBytes, long outageMs) {
    long[] ids = story.newIds(61);
    stopAllStoresWith(freeBytes);

    assertUploadsAreRefusedWithin(Arrays.copyOf(ids, 60));
    story.world.runFor(outageMs);
    assertUploadsAreRefusedWithin(ids[60]);

    stores.forEach(Node::start);
    story.world.runFor(10_000);
    assertThat(story.present(Story.ROOT)).hasSize(1);
  }

  @Test
  void aNewLeaderRefusesUploadsWhileFullStoresAreDown() {
    stopAllStoresWith(FREE_BYTES);
    replaceLeader();
    long first = story.ask(() -> story.client.allocate(20));

    assertUploadsAreRefusedWithin(LongStream.range(first, first + 20).toArray());
  }

  @Test
  void aNewLeaderTakesNoUploadBeforeItHasHeardOfTheDisks() {
    long id = story.newId();
    fillAllStoresTo(FREE_BYTES);
    story.restart(story.fleet.nodes(Role.LEDGER));
    story.runUntil(record -> record instanceof Notice.NewLeader);
    assertThatThrownBy(() -> story.tryOnce(story.transaction(1_000_000, it -> it.create(id))))
        .hasMessageContaining("is full");
    assertThat(story.present(Story.ROOT)).hasSize(1);
  }

  private void fillAllStoresTo(long freeBytes) {
    for (Node store : stores) {
      store.machine().disk().setTotalBytes(20 << 20);
      store.machine().disk().fill(freeBytes);
    }
    story.world.runFor(2_000);
  }

  private void stopAllStoresWith(long freeBytes) {
    fillAllStoresTo(freeBytes);
    stores.forEach(it -> it.machine().crash());
    story.world.runFor(10_000);
  }

  private void assertUploadsAreRefusedWithin(long... ids) {
    assertThatThrownBy(
            () -> {
              for (long id : ids) {
                story.tryOnce(story.transaction(100_000, draft -> draft.create(id)));
              }
            })
        .hasMessageContaining("is full");
  }

  private void prepareEdit(int width, int dropsEvery, long totalBytes, long freeBytes) {
    long dropped = story.child(Story.ROOT);
    long list = story.child(Story.ROOT);
    story.commit(
        draft ->
            IntStream.range(0, width)
                .mapToObj(i -> i % dropsEvery == 0 ? dropped : list)
                .forEach(draft.write(list)::add));
    story.world.runFor(5_000);
    disk.setTotalBytes(totalBytes);
    disk.fill(freeBytes);
    story.world.runFor(2_000);
    var edit = new Api.Edit(list, story.newIds(1), new long[] {dropped});
    List<Api.Put> writes = story.transaction(1, draft -> draft.create(edit.add())).writes();
    var edits = new Api.Transaction("edit", writes, List.of(edit), List.of(), new byte[] {1});
    story.ask(() -> story.client.prepare(edits, new Api.Lease(120_000, false)));
  }

  private void replaceLeader() {
    story.restart(story.fleet.nodes(Role.LEDGER));
    story.world.runFor(10_000);
  }

  private void assertFinishIsAppliedAfterUploads(int mostUploads) {
    assertUploadsAreRefusedWithin(story.newIds(mostUploads));

    story.ask(() -> story.client.finish("edit"));
    story.world.runFor(5_000);

    assertThat(cramped.counter("store_lists_loaded")).as("lists that it has edited").isPositive();
    assertThat(story.status().blockers()).noneMatch(it -> it.contains("has no room"));
  }

  private long[] upload() {
    story.world.runFor(5_000);
    long[] ids = LongStream.generate(() -> story.folder(0, 100_000)[0]).limit(40).toArray();
    story.world.runFor(5_000);
    return ids;
  }

  private void bringBack() {
    cramped.start();
    cramped.machine().resume();
    disk.setTotalBytes(20 << 20);
    disk.fill(FREE_BYTES);
  }

  private void assertStatusNamesIt() {
    assertThat(story.status().blockers())
        .anyMatch(it -> it.contains("has no room") && it.contains(cramped.name()));
  }

  private void assertHealthyOnceThereIsRoom() {
    disk.relent();
    story.rest.await("health", () -> story.client.status().healthy());
    story.settle();
  }
}
