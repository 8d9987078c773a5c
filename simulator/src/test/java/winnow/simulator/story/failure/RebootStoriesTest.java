package winnow.simulator.story.failure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.ledger.placement.LogPatience;
import winnow.model.IdSet;
import winnow.model.Role;
import winnow.model.log.SweepRecord;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.model.message.StoreCalls;
import winnow.replica.ReplicaTuning;
import winnow.replica.partition.generation.SavedCopy;
import winnow.replica.stream.StreamCalls;
import winnow.runtime.Unavailable;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.store.BulkCalls;
import winnow.store.Kinds;
import winnow.store.SavedObjects;
import winnow.store.StoreTuning;
import winnow.store.bulk.ListSource;
import winnow.world.MemoryDisk;

/** A node is away until the log has been cut past it, and then fetches only what it missed. */
class RebootStoriesTest {
  private static final int DOCUMENTS = 400;
  private static final int SIZE = 1_500;
  private static final long AWAY_MS = 25_000;

  private final Story story =
      new Story(1, new Layout(3, 0, 3, 3, 2, 1, Story.GRACE_MS, CollectorTuning.STANDARD));
  private final Node store = story.fleet.node("store-1");
  private final List<Node> peers = story.fleet.nodes(Role.STORE).subList(1, 3);
  private final MemoryDisk disk = store.machine().disk();
  private final long[] folder = story.folder(DOCUMENTS, SIZE);
  private long answerMs;

  RebootStoriesTest() {
    StoreTuning usual = StoreTuning.STANDARD;
    var tenACall = new StoreTuning.Reading(256 << 10, 256, 256 << 10, 10, 2 << 20);
    var planEverySet = new StoreTuning.Planning(1, 100, 64, 1, 0);
    story.world.tune(
        new StoreTuning(
            planEverySet, usual.purging(), usual.cleaning(), tenACall, usual.checking()));
    story.world.tune(new LogPatience(1_000, 1_000));
    story.restart(story.fleet.nodes());
    story.world.wires().delay(it -> it.reply() instanceof BulkCalls.Objects ? answerMs : 0);
    story.world.runFor(10_000);
  }

  @Test
  void aStoreFetchesWhatChangedAndErasesWhatDied() {
    miss(
        () -> {
          rewrite(1, 11);
          story.folder(9, SIZE);
          detach(200, 400);
        });

    comeBack();

    assertThat(store.counter("replica_bytes_copied")).isBetween(20L * SIZE, 25L * SIZE);
    assertAtRest();
  }

  @Test
  void versionsInsideTheWindowAreAllThereAndThoseThatItHadAreNotSentAgain() {
    story.order(new Order.Hold("keep", 3_600_000));
    List<Long> snapshots = new ArrayList<>(List.of(story.oracle.lastCommit(), rewrite(0, 50)));
    story.world.runFor(3_000);
    miss(() -> snapshots.addAll(List.of(rewrite(0, 100), detach(390, 400), rewrite(0, 10))));

    comeBack();

    assertThat(store.counter("replica_bytes_copied")).isBetween(110L * SIZE, 130L * SIZE);
    assertReadsAlone(snapshots);
    story.order(new Order.ReleaseHold("keep"));
    assertAtRest();
  }

  @Test
  void objectsThatAreWrittenWhileItCatchesUpKeepTheVersionsThatItMissed() {
    story.order(new Order.Hold("keep", 3_600_000));
    List<Long> snapshots = new ArrayList<>(List.of(story.oracle.lastCommit()));
    miss(() -> snapshots.add(rewrite(0, 300)));

    beginCatchingUp();
    snapshots.add(rewrite(100, 400));
    story.restart(List.of(store));
    snapshots.add(rewrite(0, 200));
    awaitCaughtUp();

    assertReadsAlone(snapshots);
    story.order(new Order.ReleaseHold("keep"));
    assertAtRest();
  }

  @Test
  void listsThatAreEditedWhileItCatchesUpHaveTheEditsThatItMissed() {
    story.order(new Order.Hold("keep", 3_600_000));
    List<Long> snapshots = new ArrayList<>(List.of(editEach(0)));
    story.world.runFor(3_000);
    miss(() -> snapshots.addAll(List.of(rewrite(0, 300), editEach(1))));
    beginCatchingUp();
    editUntilWhole(snapshots);
  }

  @Test
  void listsThatAreEditedBeforeANewCopyHasThemAreWholeInTheEnd() {
    story.order(new Order.Hold("keep", 3_600_000));
    List<Long> snapshots = new ArrayList<>(List.of(editEach(0)));
    miss(() -> snapshots.add(editEach(1)));
    store.wipe();
    beginCatchingUp();
    editUntilWhole(snapshots);
  }

  @Test
  void soAreThoseThatACommitInPartsIsReplacingWhenTheCopyEnds() {
    story.order(new Order.Hold("keep", 3_600_000));
    miss(() -> editEach(0));
    store.wipe();
    beginCatchingUp();
    answerMs = 5_000;
    long edited = editEach(1);
    Api.Transaction whole =
        story.transaction(
            1_050_000,
            draft -> IntStream.range(0, 5).forEach(i -> draft.write(folder[400 - 40 * i])));
    long[] parts =
        whole.writes().reversed().stream()
            .map(put -> new Api.Transaction(whole.requestId(), List.of(put), List.of()))
            .mapToLong(part -> story.ask(() -> story.client.stage(part, 120_000)))
            .toArray();
    var own = new Api.Transaction(whole.requestId(), List.of(), List.of());
    story.ask(() -> story.client.prepare(whole, own, parts, new Api.Lease(120_000, false)));
    long tid = story.ask(() -> story.client.finish(whole.requestId()));

    story
        .world
        .wires()
        .delay(
            it ->
                it.request() instanceof StreamCalls.Pull pull
                        && pull.audience() == Role.STORE
                        && pull.positions().stream()
                            .anyMatch(at -> at.tid() >= tid - parts.length && at.tid() < tid)
                    ? 20_000
                    : 0);
    story.world.runFor(5_000);
    assertThat(store.counter("replicas_copied")).as("copies that have ended").isOne();
    story.world.wires().delay(_ -> 0);
    awaitHealth();

    assertReadsAlone(List.of(edited));
  }

  private void editUntilWhole(List<Long> snapshots) {
    story
        .world
        .wires()
        .delay(
            it ->
                it.reply() instanceof ListSource.Lists || it.reply() instanceof BulkCalls.Objects
                    ? 700
                    : 0);
    snapshots.add(editEach(snapshots.size()));
    story.restart(List.of(store));
    while (store.counter("replicas_caught_up") + store.counter("replicas_copied") == 0) {
      snapshots.add(editEach(snapshots.size()));
      story.world.runFor(500);
    }
    awaitHealth();

    assertReadsAlone(snapshots);
    story.order(new Order.ReleaseHold("keep"));
    assertAtRest();
  }

  /** Every 40th object gains a reference, and loses that of three turns before. */
  private long editEach(int turn) {
    List<Api.Edit> edits =
        IntStream.rangeClosed(0, DOCUMENTS / 40)
            .mapToObj(
                i ->
                    new Api.Edit(
                        folder[40 * i],
                        new long[] {folder[turn + 4]},
                        new long[] {folder[turn + 1]}))
            .toList();
    var transaction =
        new Api.Transaction("edit-" + turn, List.of(), edits, List.of(), Longs.toByteArray(turn));
    return story.ask(() -> story.client.commit(transaction));
  }

  @Test
  void writesBesideObjectsThatDiedWhileItWasAwayLeaveNoBodyBehind() {
    miss(
        () -> {
          rewrite(1, 190);
          detach(200, 204);
        });

    beginCatchingUp();
    rewrite(160, 200);
    awaitCaughtUp();

    assertAtRest();
  }

  @Test
  void aVersionThatAPauseKeepsCanBeUndoneFromItAlone() {
    story.order(new Order.Pause("accident"));
    long[] detach = {0};
    miss(() -> detach[0] = detach(1, 400));
    comeBack();
    for (Node peer : peers) {
      peer.wipe();
      peer.start();
    }
    story.world.runFor(5_000);
    awaitHealth();

    story.ask(story.client.undo(story.ask(story.client::newTicket), detach[0], false));

    assertAtRest();
    assertThat(story.present(folder)).hasSize(folder.length);
  }

  @Test
  void aTransactionThatWasPreparedWhileItWasAwayReachesItWhenItFinishes() {
    var transaction = story.transaction(SIZE, draft -> draft.write(folder[7]));
    miss(() -> story.ask(() -> story.client.prepare(transaction, new Api.Lease(120_000, false))));
    comeBack();

    long tid = story.ask(() -> story.client.finish(transaction.requestId()));

    assertThat(tid).isPositive();
    assertReadsAlone(List.of(tid));
    assertAtRest();
  }

  @Test
  void aSetThatIsStillBeingFoldedWhenItReturnsIsPurgedWhole() {
    ReplicaTuning usual = ReplicaTuning.STANDARD;
    story.world.tune(
        new ReplicaTuning(
            usual.scans(), usual.hedging(), usual.following(), new ReplicaTuning.Folding(1, 1)));
    story.restart(story.fleet.nodes());
    detach(1, 400);
    story.runUntil(record -> record instanceof SweepRecord.Execute);
    story.world.runFor(3_000);
    miss(() -> {});

    comeBack();

    assertAtRest();
  }

  @Test
  void itAnswersNothingUntilItHasCaughtUpAndItsErasureCountsAsLate() {
    miss(() -> rewrite(0, 400));
    beginCatchingUp();

    var read = new StoreCalls.Read(0, 0, story.oracle.lastCommit(), folder, Long.MAX_VALUE);
    assertThatThrownBy(() -> story.forge(store.name(), read)).isInstanceOf(Unavailable.class);
    assertThat(story.status().healthy()).isFalse();
    assertThat(story.status().erasureLagMs()).isGreaterThan(AWAY_MS);
  }

  @Test
  void powerMayFailAtAnyStep() {
    miss(
        () -> {
          rewrite(1, 40);
          detach(20, 300);
        });
    MemoryDisk.Backup away = disk.backUp();

    for (int steps = 0; steps < 30; steps++) {
      disk.rollBack(away);
      store.start();
      disk.crashAfter(steps);
      story.world.runUntil(() -> !store.machine().isUp());
      store.start();
      story.world.runFor(3_000);
      assertAtRest();
      assertThat(disk.list("partitions/0")).containsExactly("1");
    }
  }

  @Test
  void salvageReadsItAsItWasUntilItHasCaughtUp() {
    long before = story.oracle.lastCommit();
    miss(
        () -> {
          rewrite(0, 300);
          detach(300, 400);
        });
    beginCatchingUp();
    detach(1, 50);
    answerMs = 10_000;
    story.world.runFor(15_000);
    store.machine().crash();

    SavedCopy saved = SavedCopy.openAll(disk, _ -> {}).getFirst();
    IdSet listed = new IdSet();
    IdSet lost = new IdSet();
    try (var objects = new SavedObjects(saved)) {
      for (long from = 0; from >= 0; ) {
        from = objects.list(from, saved.position(), listed::add);
      }
      for (long id : folder) {
        objects.read(id, saved.position(), List.of(objects), lost);
        objects
            .newestWhole(id, saved.position())
            .ifPresent(it -> assertThat(it.which().version()).isEqualTo(before));
      }
    }
    assertThat(lost.size()).as("lost bodies").isZero();
    assertThat(listed.size()).isEqualTo(folder.length + 1);
    assertThat(saved.reclaimed().among(listed).size()).isZero();

    answerMs = 0;
    story.restart(List.of(store));
    awaitCaughtUp();
    assertAtRest();
  }

  @Test
  void aDiskThatFillsMeanwhileTakesItBackAndItCatchesUpOnceThereIsRoom() {
    miss(() -> story.folder(300, SIZE));
    long bytes = disk.allocatedBytes("partitions/0/1/files");
    beginCatchingUp();

    disk.fill(disk.reserveBytes() / 2);
    story.world.runFor(10_000);
    assertThat(disk.allocatedBytes("partitions/0/1/files")).isEqualTo(bytes);

    disk.relent();
    awaitCaughtUp();
    assertAtRest();
  }

  @Test
  void whatDoesNotFitBesideTheOldDataComesAsANewCopy() {
    miss(() -> rewrite(0, 400));
    answerMs = 500;

    store.start();
    disk.fill(disk.reserveBytes() + DOCUMENTS * SIZE / 4);
    story.rest.await("a new copy", () -> store.counter("replicas_copied") > 0);

    disk.relent();
    assertAtRest();
  }

  @Test
  void aTableThatProvesDamagedMeanwhileIsCopiedWhole() {
    miss(() -> rewrite(0, 400));
    beginCatchingUp();

    disk.damageRows("partitions/0/1/rows", Kinds.HEADERS);

    story.rest.await("a new copy", () -> store.counter("replicas_copied") > 0);
    assertAtRest();
  }

  @Test
  void aBodyThatArrivesDamagedIsRepairedBeforeItCounts() {
    miss(() -> rewrite(7, 8));
    MemoryDisk bad = peers.getFirst().machine().disk();
    String segment =
        bad.files("partitions").stream().filter(it -> it.endsWith(".seg")).findAny().orElseThrow();
    story
        .world
        .wires()
        .drop(it -> it.request() instanceof BulkCalls.GetObjects && it.to().equals("store-3"));
    bad.damage(segment, bad.size(segment) - 1);

    comeBack();

    assertThat(store.counter("store_repaired_bodies")).as("repairs").isEqualTo(1);
  }

  @Test
  void aCollectorFetchesOnlyTheBlocksThatDiffer() {
    for (int i = 0; i < 8; i++) {
      story.folder(300, 1);
      story.world.runFor(300);
    }
    story.world.runFor(10_000);
    Node collector = story.fleet.node("collector-1");
    collector.machine().crash();
    rewrite(7, 8);
    story.world.runFor(AWAY_MS);

    long fetched = bytesFetchedBy(collector);
    story.settle();

    collector.wipe();
    assertThat(fetched).isBetween(1L, bytesFetchedBy(collector) / 5);
  }

  @Test
  void everyMachineRebootsInTurnUnderLoadAndNoPartitionIsCopied() {
    story.world.tune(LogPatience.STANDARD);
    story.restart(story.fleet.nodes(Role.LEDGER));
    int turn = 1;
    for (int machine = 1; machine <= 3; machine++) {
      List<Node> nodes =
          List.of(story.fleet.node("store-" + machine), story.fleet.node("collector-" + machine));
      nodes.forEach(node -> node.machine().crash());
      for (int second = 0; second < 120; second++, turn++) {
        rewrite(turn, turn + 3);
        detach(turn, turn + 1);
        story.world.runFor(1_000);
        if (second == 110) {
          nodes.forEach(Node::start);
        }
      }
      awaitHealth();
    }

    assertThat(story.counted("replicas_caught_up")).isEqualTo(3);
    assertThat(story.counted("replicas_copied")).isZero();
    assertAtRest();
  }

  private void miss(Runnable changes) {
    store.machine().crash();
    changes.run();
    story.world.runFor(AWAY_MS);
  }

  private long bytesFetchedBy(Node collector) {
    collector.start();
    story.rest.await("the copy", () -> collector.counter("replicas_copied") > 0);
    return collector.counter("replica_bytes_copied");
  }

  private void comeBack() {
    store.start();
    awaitCaughtUp();
  }

  private void beginCatchingUp() {
    answerMs = 1_000;
    store.start();
    story.world.runUntil(() -> store.counter("replica_bytes_copied") > 60 * SIZE);
    story.world.runFor(1_200);
    assertThat(store.counter("replicas_caught_up")).isZero();
  }

  private void awaitCaughtUp() {
    story.rest.await(
        "the store",
        () -> store.counter("replicas_caught_up") + store.counter("replicas_copied") > 0);
    assertThat(store.counter("replicas_copied")).as("whole copies").isZero();
    awaitHealth();
  }

  private void awaitHealth() {
    story.rest.await("health", () -> story.client.status().healthy());
  }

  private long rewrite(int from, int to) {
    return story.commit(SIZE, draft -> Arrays.stream(folder, from, to).forEach(draft::write));
  }

  private long detach(int from, int to) {
    return story.commit(
        draft -> Arrays.stream(folder, from, to).forEach(id -> draft.unlink(folder[0], id)));
  }

  /** The oracle judges the answers. */
  private void assertReadsAlone(List<Long> snapshots) {
    peers.forEach(peer -> peer.machine().crash());
    snapshots.forEach(at -> story.ask(() -> story.client.read(folder, at)));
    peers.forEach(Node::start);
  }

  private void assertAtRest() {
    story.settle();
    story.rest.checkTotals();
    story.rest.checkErasure();
    assertThat(story.counted("store_damaged_reads")).as("damaged reads").isZero();
  }
}
