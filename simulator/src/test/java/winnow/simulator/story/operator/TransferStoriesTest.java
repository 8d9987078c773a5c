package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.ledger.BackupCalls;
import winnow.ledger.CommitCalls;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.log.Write;
import winnow.model.message.Api;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.model.message.StoreCalls;
import winnow.replica.partition.generation.SavedCopy;
import winnow.runtime.Keys;
import winnow.runtime.Promise;
import winnow.simulator.cluster.Node;
import winnow.simulator.oracle.Exported;
import winnow.simulator.story.Rewind;
import winnow.simulator.story.Story;
import winnow.simulator.workload.Exporter;
import winnow.store.BulkCalls;
import winnow.store.BulkCalls.Item;
import winnow.store.Kinds;
import winnow.store.PackedItems;
import winnow.store.objects.Body;
import winnow.transfer.Loading;
import winnow.transfer.SalvageReader;
import winnow.transfer.TransferClient;

/** Objects go in and out past the log, while nodes fail. */
class TransferStoriesTest {
  private static final long FAR_TID = 1L << 60;
  private static final long NEXT_ID = 1_000_000;

  private final Story story = Story.beforeAnImport();
  private final TransferClient transferClient = Exporter.visitor(story.fleet);
  private final List<Item> items = new ArrayList<>(chain(40));

  @Test
  void anImportKeepsItsIdsAndSurvivesCrashesOfEveryStoreAndLedger() {
    Loading loading = begin();
    send(loading, items.subList(0, 20));
    story.restart(story.fleet.nodes(Role.STORE));
    story.restart(story.fleet.nodes(Role.LEDGER));
    send(loading, items.subList(10, 40));
    run(() -> loading.finish(transferClient, 40, NEXT_ID, IdSet.of(5, 6, 70_000), "restored"));

    assertThat(story.present(ids())).hasSize(40);
    assertThat(story.ask(() -> story.client.allocate(1))).isEqualTo(NEXT_ID);
    assertThat(story.child(items.getLast().id())).isPositive();
    assertThat(story.oracle.lastCommit()).isGreaterThan(FAR_TID);
    assertThat(call(() -> Exporter.take(transferClient, _ -> {})).reclaimed())
        .isEqualTo(IdSet.of(5, 6, 70_000));
    assertThat(call(() -> transferClient.cluster().askLedger(new Status.Get())).pauseReason())
        .contains("restored");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anImportStartsWindowsAgainOnlyIfItHasOrphans(boolean hasOrphan) {
    story.order(new Order.SetGrace(3_600_000));
    if (hasOrphan) {
      items.add(new Item(NEXT_ID - 1, new long[0], new byte[1]));
    }
    Loading loading = begin();
    send(loading, items);
    run(() -> loading.finish(transferClient, items.size(), NEXT_ID, new IdSet(), "restored"));
    assertThat(story.status().windowsRestarted()).as("during the build").isTrue();

    story.runUntil(record -> record instanceof LedgerRecord.Rebuilt);
    story.world.runFor(3_000);
    story.restart(story.fleet.nodes(Role.LEDGER));

    assertThat(story.status().windowsRestarted()).isEqualTo(hasOrphan);
    story.order(new Order.RebuildPartitions(IdSet.of(1)));
    story.runUntil(record -> record instanceof Notice.Rebuild build && build.isPartial());
    story.runUntil(record -> record instanceof LedgerRecord.Rebuilt);
    assertThat(story.status().windowsRestarted()).as("after a partial build").isEqualTo(hasOrphan);
  }

  @Test
  void anImportLeavesNothingThatWaitsToBeErased() {
    Loading loading = begin();
    send(loading, items);
    story.world.runFor(30_000);
    run(() -> loading.finish(transferClient, items.size(), NEXT_ID, new IdSet(), "restored"));

    for (int second = 0; second < 30; second++) {
      story.world.runFor(1_000);
      assertThat(story.status().erasureLagMs()).isLessThan(10_000);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void anImportThatDoesNotFitLeavesItsStoresRunning(int smallStores) {
    items.replaceAll(item -> new Item(item.id(), item.refs(), new byte[200_000]));
    List<Node> small = story.fleet.nodes(Role.STORE).subList(0, smallStores);
    small.forEach(store -> store.machine().disk().setTotalBytes(4 << 20));
    Loading loading = begin();
    long beganMs = transferClient.loop().millis();

    if (smallStores == 3) {
      assertThatThrownBy(() -> sendOneByOneAndFinish(loading, items))
          .hasMessageContaining("no room for more of the import");
      small.forEach(store -> store.machine().disk().setTotalBytes(1L << 40));
    }
    sendOneByOneAndFinish(loading, items);

    assertThat(transferClient.loop().millis() - beganMs).isLessThan(120_000);
    assertThat(small).allMatch(store -> store.machine().isUp());
    assertThat(story.present(ids())).hasSize(40);
  }

  @Test
  void anExportThatBeginsDuringAnImportWaitsForAllOfIt() {
    Loading loading = begin();
    send(loading, items.subList(0, 20));
    Promise<Exported> export =
        call(() -> transferClient.loop().fork(() -> Exporter.take(transferClient, _ -> {})));
    story.world.runFor(500);
    send(loading, items.subList(20, 40));
    run(() -> loading.finish(transferClient, 40, NEXT_ID, new IdSet(), "restored"));

    assertThat(call(export::await).objects()).hasSize(40);
  }

  @Test
  void anExportFailsIfAnImportComesBetweenItsReads() {
    Promise<Exported> export =
        call(
            () ->
                transferClient
                    .loop()
                    .fork(
                        () ->
                            Exporter.take(
                                transferClient, _ -> transferClient.loop().sleep(2_000))));
    story.world.runFor(500);
    Loading loading = begin();
    send(loading, items);
    run(() -> loading.finish(transferClient, 40, NEXT_ID, new IdSet(), "restored"));

    assertThatThrownBy(() -> call(export::await))
        .hasMessageContaining("imported during the export");
  }

  @Test
  void theReclaimedIdsOfAnImportGiveTheStoresNothingToLookUp() {
    Loading loading = begin();
    send(loading, items);
    IdSet reclaimed = new IdSet();
    LongStream.range(1, 60)
        .forEach(block -> reclaimed.addRun((1 << 18) + 3 * block * 4_096, 4_096));

    run(() -> loading.finish(transferClient, 40, NEXT_ID, reclaimed.copy(), "restored"));
    story.world.runFor(2_000);
    story.fleet.nodes(Role.STORE).forEach(store -> store.machine().crash());

    for (SavedCopy copy :
        SavedCopy.openAll(story.fleet.node("store-1").machine().disk(), _ -> {})) {
      assertThat(copy.rows().get(Keys.of(Kinds.TO_PURGE_IN_BULK))).as("a backlog").isNull();
      reclaimed.removeAll(copy.reclaimed().among(reclaimed));
    }
    assertThat(reclaimed.size()).as("ids that no partition has as reclaimed").isZero();
  }

  @Test
  void aBodyThatIsLostEverywhereIsNamedAndDoesNotStopAnExport() {
    long[] folder = story.folder(12, 3_000);
    story.world.runFor(30_000);
    for (Node store : story.fleet.nodes(Role.STORE)) {
      var disk = store.machine().disk();
      disk.files("partitions").forEach(file -> disk.damage(file, 1_000));
    }
    Exported exported = call(() -> Exporter.take(transferClient, _ -> {}));

    assertThat(exported.lost().size()).isPositive();
    for (long id : folder) {
      assertThat(exported.objects().get(id).body())
          .hasSize(exported.lost().contains(id) ? 0 : 3_000);
    }
  }

  @Test
  void aStoreThatMissedTheImportCopiesItAndNeverServesWithoutIt() {
    Node absent = story.fleet.node("store-1");
    Loading loading = begin();
    send(loading, items.subList(0, 20));
    absent.wipe();
    send(loading, items.subList(20, 40));
    run(() -> loading.finish(transferClient, 40, NEXT_ID, new IdSet(), "imported"));

    absent.start();
    for (Item item : items) {
      story.ask(
          () -> {
            story.client.readCopy(absent.name(), partitionOf(item), new long[] {item.id()});
            return true;
          });
    }
    story.fleet.node("store-2").retire();
    story.fleet.node("store-3").retire();
    assertThat(story.present(ids())).hasSize(40);
  }

  @Test
  void originalVersionsOutlastWritesRestartsAndNewCopies() {
    items.replaceAll(item -> item.withOriginalVersion(1_000_000 - item.id()));
    Loading loading = begin();
    sendOneByOneAndFinish(loading, items);
    story.order(new Order.SetGrace(600_000));
    long written = items.getLast().id();
    story.child(written);
    story.world.runFor(1_000);
    story.restart(story.fleet.nodes(Role.STORE));
    Node emptied = story.fleet.node("store-1");
    emptied.wipe();
    emptied.start();
    story.world.runUntil(() -> emptied.counter("replicas_copied") == Story.PARTITIONS);
    story.rest.await("every copy to serve", () -> story.client.status().healthy());

    for (Node store : story.fleet.nodes(Role.STORE)) {
      for (Item item : items) {
        assertThat(originalVersionOn(store, item, loading.tid())).isEqualTo(item.originalVersion());
        assertThat(originalVersionOn(store, item, story.oracle.lastCommit()))
            .isEqualTo(item.id() == written ? 0 : item.originalVersion());
      }
    }
  }

  private long originalVersionOn(Node store, Item item, long at) {
    var read =
        new StoreCalls.Read(
            partitionOf(item),
            story.oracle.lastCommit(),
            at,
            new long[] {item.id()},
            Api.MAX_READ_BYTES);
    var answer = call(() -> transferClient.network().call(store.name(), read, 5_000).await());
    return ((StoreCalls.Found) answer).objects().getFirst().originalVersion();
  }

  @Test
  void anImportGoesAtTheSpeedOfTwoCopiesAndTheSlowThirdIsFilledAfterwards() {
    Loading loading = begin();
    delayLoads(store -> store.equals("store-1") ? 4_000 : 0);
    long beganMs = transferClient.loop().millis();

    sendOneByOneAndFinish(loading, items);

    assertThat(transferClient.loop().millis() - beganMs).isLessThan(40_000);
    story.settle();
    assertThat(story.fleet.node("store-1").counter("replicas_copied")).isPositive();
    story.fleet.node("store-2").retire();
    story.fleet.node("store-3").retire();
    assertThat(story.present(ids())).hasSize(40);
  }

  @Test
  void aStoreThatIsOnlyTheSlowestIsWaitedFor() {
    Loading loading = begin();
    delayLoads(store -> store.equals("store-1") ? 2_000 : 1_500);

    sendOneByOneAndFinish(loading, items);

    story.settle();
    assertThat(story.fleet.node("store-1").counter("replicas_copied")).isZero();
  }

  @Test
  void aSlowStoreIsWaitedForIfAnotherHasMissedSomething() {
    Loading loading = begin();
    story.fleet.node("store-2").machine().crash();
    send(loading, items.subList(0, 10));
    story.fleet.node("store-2").start();
    delayLoads(store -> store.equals("store-1") ? 4_000 : 0);

    sendOneByOneAndFinish(loading, items.subList(10, 40));

    assertThat(story.present(ids())).hasSize(40);
  }

  private void delayLoads(ToLongFunction<String> msByStore) {
    story
        .world
        .wires()
        .delay(
            it ->
                it.request() instanceof BulkCalls.Load && it.reply() == null
                    ? msByStore.applyAsLong(it.to())
                    : 0);
  }

  private void sendOneByOneAndFinish(Loading loading, List<Item> some) {
    some.forEach(item -> run(() -> loading.send(transferClient, partitionOf(item), List.of(item))));
    run(() -> loading.finish(transferClient, 40, NEXT_ID, new IdSet(), "imported"));
  }

  @Test
  void aCopyThatAnImportLeftShortIsReplacedWithNoWordOfDamage() {
    Node slow = story.fleet.node("store-1");
    Loading loading = begin();
    send(loading, items.subList(0, 20));
    slow.machine().crash();
    send(loading, items.subList(20, 40));
    slow.start();
    run(() -> loading.finish(transferClient, 40, NEXT_ID, new IdSet(), "imported"));

    story.settle();

    assertThat(slow.counter("replicas_copied")).isPositive();
    assertThat(slow.counter("replicas_damaged")).isZero();
  }

  @Test
  void aStoreThatLeavesDuringAnImportAndReturnsAfterTheCutGetsAllOfIt() {
    Node away = story.fleet.node("store-1");
    Loading loading = begin();
    send(loading, items.subList(0, 20));
    away.machine().crash();
    send(loading, items.subList(20, 40));
    run(() -> loading.finish(transferClient, 40, NEXT_ID, new IdSet(), "imported"));
    story.world.runFor(120_000);

    away.start();
    story.settle();

    story.rest.checkTotals();
    assertThat(away.counter("replicas_caught_up")).isZero();
  }

  @Test
  void anImportWaitsForTwoStoresThatAreAwayForHalfAMinute() {
    Loading loading = begin();
    List<Node> away = story.fleet.nodes(Role.STORE).subList(0, 2);
    away.forEach(node -> node.machine().crash());
    Promise<Boolean> sent = call(() -> transferClient.loop().fork(() -> sendNow(loading, items)));
    story.world.runFor(30_000);
    away.forEach(Node::start);
    run(sent::await);
    run(() -> loading.finish(transferClient, 40, NEXT_ID, new IdSet(), "imported"));

    assertThat(story.present(ids())).hasSize(40);
  }

  @Test
  void anImportWithObjectsMissingIsNotFinishedAndTakesNoCommits() {
    Loading loading = begin();
    send(loading, items.subList(0, 39));

    assertThatThrownBy(
            () -> run(() -> loading.finish(transferClient, 40, NEXT_ID, new IdSet(), "imported")))
        .hasMessageContaining("the stores hold 39");
    assertThatThrownBy(
            () -> call(() -> transferClient.cluster().askLedger(new CommitCalls.Allocate(1))))
        .hasMessageContaining("an import is under way");
    assertThat(story.status().blockers()).anyMatch(blocker -> blocker.contains("an import"));
    assertThatThrownBy(() -> begin(2)).hasMessageContaining("another import has begun");
  }

  @Test
  void anImportIsNotFinishedWhileAReferenceWouldDangle() {
    Loading loading = begin();
    send(loading, items.subList(0, 39));
    long last = items.getLast().id();

    assertThatThrownBy(
            () -> run(() -> loading.finish(transferClient, 39, NEXT_ID, new IdSet(), "")))
        .hasMessageContaining("were not added: [" + last + "]");
    send(loading, items);
    assertThatThrownBy(
            () -> run(() -> loading.finish(transferClient, 40, NEXT_ID, IdSet.of(last), "")))
        .hasMessageContaining("also given as reclaimed");
    assertThatThrownBy(() -> run(() -> loading.finish(transferClient, 40, last, new IdSet(), "")))
        .hasMessageContaining("the next id must be above");
    run(() -> loading.finish(transferClient, 40, NEXT_ID, new IdSet(), "imported"));
    assertThat(story.present(ids())).hasSize(40);
  }

  @Test
  void anIdThatComesAgainWithOtherContentIsRefused() {
    Item last = items.removeLast();
    Item wide = new Item(last.id(), new long[5_000], last.body());
    items.add(wide);
    Loading loading = begin();
    send(loading, items);
    send(loading, List.of(wide, wide));

    for (Item other : List.of(last, new Item(wide.id(), wide.refs(), new byte[] {1}))) {
      assertThatThrownBy(() -> send(loading, List.of(other)))
          .hasMessageContainingAll("added twice", "[" + last.id() + "]");
    }
  }

  @Test
  void andThenNoSenderCanFinishEvenAfterTheStoresHaveRestarted() {
    Item last = items.getLast();
    Loading loading = begin();
    send(loading, items);
    assertThatThrownBy(() -> send(loading, List.of(new Item(last.id(), last.refs(), new byte[1]))))
        .hasMessageContaining("added twice");
    story.restart(story.fleet.nodes(Role.STORE));
    Loading again = call(() -> Loading.begin(transferClient, 1, FAR_TID));

    assertThatThrownBy(() -> run(() -> again.finish(transferClient, 40, NEXT_ID, new IdSet(), "")))
        .hasMessageContainingAll("added twice", "[" + last.id() + "]");
  }

  @Test
  void norWhileTheOnlyCopyThatSawBothContentsIsDown() {
    Item last = items.getLast();
    Loading loading = begin();
    send(loading, items.subList(0, items.size() - 1));
    story.fleet.node("store-3").machine().crash();
    send(loading, List.of(last));
    story.fleet.node("store-2").machine().crash();
    story.fleet.node("store-3").start();
    story.world.runFor(10_000);
    assertThatThrownBy(() -> send(loading, List.of(new Item(last.id(), last.refs(), new byte[1]))))
        .hasMessageContaining("added twice");
    story.fleet.node("store-1").machine().crash();
    story.fleet.node("store-2").start();
    story.world.runFor(10_000);

    assertThatThrownBy(
            () -> run(() -> loading.finish(transferClient, 40, NEXT_ID, new IdSet(), "")))
        .hasMessageContaining("added twice");
  }

  @Test
  void aCopyThatWasDownWithOtherContentIsCopiedAnew() {
    Item last = items.getLast();
    Node odd = story.fleet.node("store-1");
    Loading loading = begin();
    send(loading, items.subList(0, items.size() - 1));
    var other = PackedItems.of(List.of(new Item(last.id(), last.refs(), new byte[1])));
    story.forge(
        odd.name(), new BulkCalls.Load(partitionOf(last), loading.tid(), other, new IdSet()));
    odd.machine().crash();
    send(loading, List.of(last));
    run(() -> loading.finish(transferClient, 40, NEXT_ID, new IdSet(), "imported"));

    odd.start();
    story.settle();

    assertThat(odd.counter("replicas_copied")).isOne();
  }

  @Test
  void aCopyThatIsMadeDuringAnImportAgreesWithItsSource() {
    Loading loading = begin();
    send(loading, items.subList(0, 20));
    story.world.runFor(120_000);
    story.restart(story.fleet.nodes(Role.LEDGER));
    Node emptied = story.fleet.node("store-1");
    emptied.wipe();
    emptied.start();
    story.world.runUntil(() -> emptied.counter("replicas_copied") == Story.PARTITIONS);
    story.fleet.node("store-2").retire();
    send(loading, items.subList(20, 40));

    run(() -> loading.finish(transferClient, 40, NEXT_ID, new IdSet(), "imported"));

    assertThat(story.present(ids())).hasSize(40);
  }

  @Test
  void anImportIsFinishedAlthoughEachSenderLeftOutAnotherSlowCopy() {
    Loading finisher = begin();
    for (int sender = 0; sender < 2; sender++) {
      String slow = "store-" + (sender + 1);
      delayLoads(store -> store.equals(slow) ? 4_000 : 0);
      Loading own = call(() -> Loading.begin(transferClient, 1, FAR_TID));
      for (Item item : items.subList(20 * sender, 20 * sender + 20)) {
        run(() -> own.send(transferClient, partitionOf(item), List.of(item)));
      }
    }
    delayLoads(_ -> 0);

    run(() -> finisher.finish(transferClient, 40, NEXT_ID, new IdSet(), "imported"));

    story.settle();
    assertThat(story.present(ids())).hasSize(40);
  }

  @Test
  void orEveryCopyWasDownForSomeBatch() {
    Loading loading = begin();
    send(loading, items.subList(36, 40));
    for (int i = 0; i < 3; i++) {
      Node away = story.fleet.nodes(Role.STORE).get(i);
      away.machine().crash();
      send(loading, items.subList(12 * i, 12 * i + 12));
      away.start();
      story.world.runFor(10_000);
    }

    run(() -> loading.finish(transferClient, 40, NEXT_ID, new IdSet(), "imported"));

    story.settle();
    assertThat(story.present(ids())).hasSize(40);
  }

  @Test
  void noIdThatWasImportedAsReclaimedIsHandedOut() {
    Loading loading = begin();
    send(loading, items);
    run(() -> loading.finish(transferClient, 40, NEXT_ID, IdSet.of(NEXT_ID), "imported"));

    assertThat(story.ask(() -> story.client.allocate(1))).isGreaterThan(NEXT_ID);
  }

  @Test
  void aReadOfALostBodyNamesItWithoutWaitingForAnotherCopy() {
    long lost = importWithLostBodies(1)[0];
    long beganMs = story.world.millis();

    assertThatThrownBy(
            () ->
                story.world.run(story.client.loop(), () -> story.client.read(new long[] {lost}, 0)))
        .hasMessageContaining("the body of object " + lost + " (version ");
    assertThat(story.world.millis() - beganMs).isLessThan(1_000);
  }

  @Test
  void salvageGoesOnAboveTheIdsOfAnImportThatNoObjectHasUsed() {
    long nextId = 3L << 60;
    Loading loading = begin();
    send(loading, items);
    run(() -> loading.finish(transferClient, 40, nextId, new IdSet(), "restored"));
    story.world.runFor(15_000);
    var store = story.fleet.node("store-1");
    store.retire();

    SalvageReader remains = new SalvageReader(List.of(store.machine().disk()), _ -> {});

    assertThat(remains.idOnTheLine(40)).isGreaterThan(nextId);
  }

  @Test
  void theStatusCountsTheLostBodiesThatItDoesNotName() {
    importWithLostBodies(100);

    assertThat(story.status().blockers())
        .anyMatch(it -> it.endsWith("every copy: 1, 2, 3, 4, 5, 6, 7, 8 and 92 more"));
  }

  @Test
  void aTidOfTheDatabaseThatWasRestoredIsRefused() {
    Loading loading = begin();
    send(loading, items);
    run(() -> loading.finish(transferClient, 40, NEXT_ID, new IdSet(), "restored"));

    assertOfAnotherHistory(FAR_TID);
    assertThat(new Rewind(story).ask(gateway -> gateway.read(ids(), loading.tid())).objects())
        .hasSize(40);
  }

  @Test
  void noReadShowsAPartOfAnImport() {
    Rewind unjudged = new Rewind(story);
    var before = unjudged.ask(it -> it.named(() -> it.read(ids(), 0), Api.Snapshot::tid));
    Loading loading = begin();
    send(loading, items.subList(0, 20));
    story.world.runFor(2_000);

    Promise<Api.Snapshot> atATime = unjudged.begin(it -> it.read(ids(), loading.tid() + 1));
    story.world.runFor(2_000);
    Api.Snapshot newest = unjudged.ask(it -> it.read(ids(), 0));
    assertThat(newest).usingRecursiveComparison().isEqualTo(before.answer());
    send(loading, items.subList(20, 40));
    run(() -> loading.finish(transferClient, 40, NEXT_ID, new IdSet(), "restored"));

    assertThat(unjudged.finish(atATime).objects())
        .allMatch(object -> object.version() == loading.tid());
    assertThatThrownBy(
            () -> unjudged.ask(it -> it.versions(ids(), before.answer().tid(), before.history())))
        .hasMessageContaining("of a history that this database does not have");
  }

  @Test
  void aTidFromBeforeTheFoundingIsRefused() {
    assertOfAnotherHistory(call(() -> transferClient.cluster().topology().founded()) - 1);
  }

  private void assertOfAnotherHistory(long tid) {
    Rewind unjudged = new Rewind(story);
    assertThatThrownBy(() -> unjudged.ask(gateway -> gateway.read(ids(), tid)))
        .hasMessageContaining("of a history that this database does not have");
    assertThatThrownBy(() -> unjudged.ask(gateway -> gateway.changes(tid, 10, 0)))
        .hasMessageContaining("of a history that this database does not have");
  }

  /** They are in one partition. */
  private long[] importWithLostBodies(int count) {
    List<Item> sound = List.copyOf(items);
    long[] ids = LongStream.rangeClosed(1, count).toArray();
    List<Item> lost =
        LongStream.of(ids).mapToObj(id -> new Item(id, new long[0], new byte[0])).toList();
    items.addAll(lost);
    Loading loading = begin();
    send(loading, sound);
    run(() -> loading.send(transferClient, partitionOf(lost.getFirst()), lost, IdSet.of(ids)));
    run(() -> loading.finish(transferClient, items.size(), NEXT_ID, new IdSet(), "restored"));
    story.world.runFor(60_000);
    return ids;
  }

  @Test
  void aBodyThatIsImportedAsLostStaysLostThroughRestartsAndNewCopies() {
    Item lost = new Item(items.removeLast().id(), new long[0], new byte[0]);
    items.add(lost);
    Loading loading = begin();
    send(loading, items.subList(0, 39));
    run(() -> loading.send(transferClient, partitionOf(lost), List.of(lost), IdSet.of(lost.id())));
    run(() -> loading.finish(transferClient, 40, NEXT_ID, new IdSet(), "restored"));
    story.restart(story.fleet.nodes(Role.STORE));
    for (Node store : story.fleet.nodes(Role.STORE)) {
      story.world.runFor(60_000);
      assertThat(story.status().lostBodies()).isOne();
      store.wipe();
      store.start();
    }
    story.world.runFor(60_000);

    assertThat(story.status().lostBodies()).isOne();
    assertThat(call(() -> Exporter.take(transferClient, _ -> {})).lost())
        .isEqualTo(IdSet.of(lost.id()));
    assertThat(IntStream.range(0, 256).map(b -> Body.checksum(new byte[] {(byte) b})))
        .doesNotContain(Body.CHECKSUM_OF_NO_BYTE);
  }

  @Test
  void anInterruptedImportIsFinishedByRunningItAgain() {
    send(begin(), items.subList(0, 20));
    story.restart(story.fleet.nodes(Role.LEDGER));
    story.restart(story.fleet.nodes(Role.STORE));

    Loading again = begin();
    send(again, items);
    run(() -> again.finish(transferClient, 40, NEXT_ID, IdSet.of(5), "imported"));

    assertThat(story.present(ids())).hasSize(40);
    assertThatThrownBy(this::begin).hasMessageContaining("imported already");
  }

  @Test
  void garbageThatArrivesWithAnImportIsFoundCycleAndAll() {
    long one = 100L << Ids.BLOCK_BITS;
    long other = 101L << Ids.BLOCK_BITS;
    items.add(new Item(one, new long[] {other}, new byte[10]));
    items.add(new Item(other, new long[] {one, items.get(5).id()}, new byte[10]));
    Loading loading = begin();
    send(loading, items);
    run(() -> loading.finish(transferClient, 42, NEXT_ID, new IdSet(), "imported"));
    story.world.runFor(300_000);
    assertThat(story.present(ids())).hasSize(42);

    story.order(new Order.Resume());
    story.settle();

    assertThat(story.present(ids())).hasSize(40).doesNotContain(one, other);
  }

  @Test
  void aDatabaseWithDataRefusesAnImport() {
    story.child(Story.ROOT);

    assertThatThrownBy(this::begin).hasMessageContaining("has data already");
    assertThat(story.present(story.child(Story.ROOT))).hasSize(1);
  }

  @Test
  void theStatusShowsTheFurthestBackupAndItsLagOutlivesAnElection() {
    long early = story.child(Story.ROOT);
    long late = story.child(Story.ROOT);
    report(1, late);
    report(2, early);
    assertThat(story.status().backup().tid()).isEqualTo(late);

    story.child(Story.ROOT);
    story.world.runFor(60_000);
    story.restart(story.fleet.nodes(Role.LEDGER));
    assertThat(story.status().backup().tid()).isEqualTo(late);
    assertThat(story.status().backup().lagMs()).isGreaterThan(50_000);

    // It has found its files damaged.
    report(1, 0);
    assertThat(story.status().backup().tid()).isEqualTo(early);
  }

  @Test
  void aRetiredBackupStaysForgottenUntilItReportsAgain() {
    long early = story.child(Story.ROOT);
    report(1, early);
    story.child(Story.ROOT);

    story.order(new Order.ForgetBackups());
    story.restart(story.fleet.nodes(Role.LEDGER));
    assertThat(story.status().backup().lagMs()).isZero();
    assertThat(story.status().backup().tid()).isZero();

    report(1, early);
    assertThat(story.status().backup().lagMs()).isPositive();
  }

  private void report(long backup, long tid) {
    call(
        () ->
            transferClient.askLedger(
                new BackupCalls.Report(new LedgerRecord.BackedUp(backup, tid, tid))));
  }

  @Test
  void aDatabaseWithAPreparedTransactionRefusesAnImport() {
    Api.Transaction transaction = story.transaction(16, draft -> draft.write(Story.ROOT));
    story.ask(() -> story.client.prepare(transaction, new Api.Lease(60_000, false)));

    assertThatThrownBy(this::begin)
        .as("an import beside a prepared transaction")
        .hasMessageContaining("import into a new cluster");
  }

  @Test
  void aDatabaseThatHasHandedOutIdsRefusesAnImport() {
    story.ask(() -> story.client.allocate(1));
    assertThatThrownBy(this::begin).hasMessageContaining("has handed out ids");
  }

  @Test
  void aDatabaseThatHasHandedOutIdsRefusesAnImportAlsoAfterARestart() {
    story.ask(() -> story.client.allocate(1));
    story.restart(story.fleet.nodes(Role.LEDGER));
    assertThatThrownBy(this::begin).hasMessageContaining("has handed out ids");
  }

  @Test
  void idsThatARestartedLedgerHasSkippedDoNotStopAnImport() {
    story.restart(story.fleet.nodes(Role.LEDGER));

    assertThat(call(() -> transferClient.askLedger(new LedgerCalls.GetNewest())).nextId())
        .isGreaterThan(Ids.FIRST);
    assertThat(begin().tid()).isPositive();
  }

  /** From the root through one object in each block. */
  private static List<Item> chain(int length) {
    return LongStream.range(0, length)
        .mapToObj(
            i ->
                new Item(
                    i << Ids.BLOCK_BITS,
                    i + 1 < length ? new long[] {(i + 1) << Ids.BLOCK_BITS} : new long[0],
                    ("body " + i).getBytes(StandardCharsets.UTF_8)))
        .toList();
  }

  private Loading begin() {
    return begin(1);
  }

  private Loading begin(long load) {
    story.oracle.expectImport(
        items.stream()
            .map(
                item ->
                    item.id() == Story.ROOT
                        ? Write.replacing(item.id(), new long[0], item.refs(), item.body())
                        : Write.creating(item.id(), item.refs(), item.body()))
            .toList());
    return call(() -> Loading.begin(transferClient, load, FAR_TID));
  }

  private void send(Loading loading, List<Item> some) {
    run(() -> sendNow(loading, some));
  }

  private boolean sendNow(Loading loading, List<Item> some) {
    for (int p = 0; p < Story.PARTITIONS; p++) {
      int partition = p;
      loading.send(
          transferClient,
          partition,
          some.stream().filter(item -> partitionOf(item) == partition).toList());
    }
    return true;
  }

  private long[] ids() {
    return items.stream().mapToLong(Item::id).toArray();
  }

  private static int partitionOf(Item item) {
    return Ids.partition(item.id(), Story.PARTITIONS);
  }

  private <T> T call(Supplier<T> work) {
    return story.world.call(transferClient.loop(), work);
  }

  private void run(Runnable work) {
    story.world.run(transferClient.loop(), work);
  }
}
