package winnow.simulator.story.space;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.model.message.UndoCalls;
import winnow.replica.DatabaseIdentity;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Rewind;
import winnow.simulator.story.Story;

/** Something else takes every byte of a disk, again and again. */
class ExhaustedDiskStoriesTest {
  private Story story = new Story();
  private final long child = story.child(Story.ROOT);

  @ParameterizedTest
  @EnumSource(names = {"STORE", "LEDGER"})
  void oneNodeWaitsWhileTheOthersTakeDetaches(Role role) {
    List<Node> last = List.of(story.fleet.nodes(role).getLast());
    assertOutlastDisksAtZero(last);
    story.unlink(Story.ROOT, child);
    assertOutlastDisksAtZero(last);
    assertHealthyOnceThereIsRoom(last);
  }

  @Test
  void storesThatAllWaitGoOnAnsweringReads() {
    List<Node> stores = story.fleet.nodes(Role.STORE);
    story.world.runFor(100);
    assertOutlastDisksAtZero(stores);
    var detach = story.transaction(1, draft -> draft.unlink(Story.ROOT, child));
    assertThatThrownBy(() -> story.tryOnce(detach)).hasMessageContaining("is full");
    assertThat(story.present(Story.ROOT, child)).hasSize(2);
    assertThat(story.status().windowStopped()).contains("full");
    assertHealthyOnceThereIsRoom(stores);
  }

  @Test
  void aStoreWhoseSaveIsUnderWayWaitsToo() {
    Node store = story.fleet.nodes(Role.STORE).getLast();
    store.machine().setSlowestOffload(20_000);
    story.folder(8, 10_000);
    story.world.runFor(2_000);
    assertOutlastDisksAtZero(List.of(store));

    store.machine().setSlowestOffload(1);
    assertHealthyOnceThereIsRoom(List.of(store));
  }

  @Test
  void collectorsWhoseSavesAreUnderWayKeepTheirIndex() {
    List<Node> collectors = story.fleet.nodes(Role.COLLECTOR);
    List<Long> builds = story.watchBuildAttempts();
    collectors.forEach(node -> node.machine().setSlowestOffload(20_000));
    story.folder(8, 100);
    story.world.runFor(2_000);
    assertOutlastDisksAtZero(collectors);

    collectors.forEach(node -> node.machine().setSlowestOffload(1));
    assertHealthyOnceThereIsRoom(collectors);
    assertThat(builds).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 20})
  void aCollectorOutlastsTheLossOfItsLastByteInABuild(int afterMs) {
    story.folder(40, 100);
    Node collector = story.fleet.nodes(Role.COLLECTOR).getLast();
    story.order(new Order.Rebuild());

    assertOutlastsZeroInANewGeneration(collector, afterMs);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 20})
  void soDoesAStoreThatCopiesAPartition(int afterMs) {
    story.folder(40, 10_000);
    story.world.runFor(120_000);
    Node store = story.fleet.nodes(Role.STORE).getLast();
    store.wipe();
    store.start();

    assertOutlastsZeroInANewGeneration(store, afterMs);
  }

  private void assertOutlastsZeroInANewGeneration(Node node, int afterMs) {
    story.world.runUntil(
        () -> node.machine().disk().tables("partitions").size() > Story.PARTITIONS);
    story.world.runFor(afterMs);
    assertOutlastDisksAtZero(List.of(node));
    assertHealthyOnceThereIsRoom(List.of(node));
  }

  @Test
  void aStoreWithNoSpaceToNoteItsDamageRepairsItLater() {
    Node store = story.fleet.nodes(Role.STORE).getLast();
    story.folder(8, 10_000);
    story.world.runFor(30_000);
    store.machine().disk().files("partitions").forEach(store.machine().disk()::lose);
    assertOutlastDisksAtZero(List.of(store));

    assertHealthyOnceThereIsRoom(List.of(store));
  }

  @Test
  void aStoreWithNoSpaceToNoteADeclarationNotesItLater() {
    Node store = story.fleet.nodes(Role.STORE).getLast();
    store.machine().disk().fill(0);
    story.forge(new UndoCalls.Declare(true));
    assertOutlastDisksAtZero(List.of(store));

    store.machine().disk().relent();
    story.world.runFor(1_000);

    assertThat(DatabaseIdentity.bodiesHoldIds(store.machine().disk())).isTrue();
  }

  @Test
  void emptyObjectsThatPassAFullDiskLeaveRoomForADetach() {
    List<Node> stores = story.fleet.nodes(Role.STORE);
    long[] upload = story.folder(200, 1);
    for (Node store : stores) {
      store.machine().disk().setTotalBytes(80 << 20);
      store.machine().disk().fill(1_200 << 10);
    }
    story.world.runFor(2_000);

    assertThatThrownBy(
            () -> {
              for (int use = 0; use < 10_000; use++) {
                var empty = new Api.Put(story.newId(), 0, upload, new byte[0]);
                story.tryOnce(new Api.Transaction("use-" + use, List.of(empty), List.of()));
              }
            })
        .hasMessageContaining("has no room for a commit");

    story.tryOnce(story.transaction(1, draft -> draft.unlink(Story.ROOT, child)));
    assertThat(stores).allMatch(store -> store.machine().isUp());
  }

  @Test
  void oneSoundStoreGoesOnTakingDetachesWhileTwoWait() {
    long other = story.child(Story.ROOT);
    List<Node> two = story.fleet.nodes(Role.STORE).subList(0, 2);
    assertOutlastDisksAtZero(two);
    story.unlink(Story.ROOT, child);
    assertOutlastDisksAtZero(two);

    story.tryOnce(story.transaction(1, draft -> draft.unlink(Story.ROOT, other)));

    assertThat(story.status().windowStopped()).isEmpty();
    assertHealthyOnceThereIsRoom(two);
  }

  @Test
  void aStoreThatWaitsStillDeletesThePartitionsThatHaveMovedAway() {
    story = new Story(1, 4, 3);
    story.folder(8, 100);
    story.world.runFor(5_000);
    Node store = story.fleet.nodes(Role.STORE).getFirst();

    assertOutlastDisksAtZero(List.of(store));

    assertThat(store.machine().disk().list("partitions")).isEmpty();
    story.tryOnce(story.transaction(1_000, draft -> draft.create(story.newId())));
  }

  @Test
  void itAlsoDoesLongAfterAForcedRecovery() {
    story = new Story(1, 4, 3);
    story.folder(8, 100);
    Rewind rewind = new Rewind(story);
    rewind.copyLedger("store-1", "store-2", "store-3", "store-4");
    rewind.loseLedger();
    rewind.forceRecovery();
    story.world.runFor(60_000);
    Node store = story.fleet.nodes(Role.STORE).getFirst();

    assertOutlastDisksAtZero(List.of(store));

    assertThat(store.machine().disk().list("partitions")).isEmpty();
  }

  private void assertOutlastDisksAtZero(List<Node> nodes) {
    for (int second = 0; second < 60; second++) {
      nodes.forEach(node -> node.machine().disk().fill(0));
      story.world.runFor(1_000);
      assertThat(nodes).allMatch(node -> node.machine().isUp());
    }
  }

  private void assertHealthyOnceThereIsRoom(List<Node> nodes) {
    nodes.forEach(node -> node.machine().disk().relent());
    story.rest.await("health", () -> story.client.status().healthy());
    story.settle();
  }
}
