package winnow.simulator.story.failure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.log.Commit;
import winnow.model.log.Notice;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.model.message.Outcome;
import winnow.model.message.StoreCalls;
import winnow.replica.Checkpoints;
import winnow.replica.partition.generation.SavedCopy;
import winnow.replica.stream.StreamCalls;
import winnow.runtime.Keys;
import winnow.runtime.Unavailable;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.store.BulkCalls;
import winnow.store.Kinds;
import winnow.store.StoreTuning;
import winnow.store.objects.HeaderPage;
import winnow.world.MemoryDisk;

/** A store takes a partition from its peers, ten objects a call, while the database goes on. */
class CopyStoriesTest {
  private static final int DOCUMENTS = 400;
  private static final int SIZE = 1_500;

  /** Before then, an emptied store replays the log instead of copying a peer. */
  private static final long LOG_IS_CUT_MS = 60_000;

  private final Story story =
      new Story(1, new Layout(3, 0, 3, 1, 2, 1, Story.GRACE_MS, CollectorTuning.STANDARD));
  private final Node copy = story.fleet.node("store-1");
  private final List<Node> peers = story.fleet.nodes(Role.STORE).subList(1, 3);
  private final long[] folder = story.folder(DOCUMENTS, SIZE);
  private final Set<String> asked = new TreeSet<>();
  private long answerMs = 1_000;

  CopyStoriesTest() {
    StoreTuning usual = StoreTuning.STANDARD;
    var tenACall = new StoreTuning.Reading(256 << 10, 256, 256 << 10, 10, 2 << 20);
    story.world.tune(
        new StoreTuning(
            usual.planning(), usual.purging(), usual.cleaning(), tenACall, usual.checking()));
    story.restart(peers);
    story.world.wires().delay(it -> it.reply() instanceof BulkCalls.Objects ? answerMs : 0);
    story
        .world
        .wires()
        .watch(it -> asked.add(it.reply() instanceof BulkCalls.Objects ? it.from() : ""));
    story.world.runFor(LOG_IS_CUT_MS);
  }

  @Test
  void bothPeersSendAndFreeSpaceMeanwhileAndWhatDiesOnTheWayIsErased() {
    answerMs = 8_000;
    long before = peers.getFirst().counter("store_returned_bytes");
    beginCopy();
    story.commit(draft -> draft.write(folder[0]).removeIf(id -> id % 2 == 0));
    story.world.runFor(Story.GRACE_MS + 5_000);

    assertThat(peers.getFirst().counter("store_returned_bytes") - before)
        .isGreaterThan(DOCUMENTS * SIZE * 4L / 10);
    awaitCopy();
    assertThat(asked).contains("store-2", "store-3");
    story.settle();
    story.rest.checkErasure();
    assertThat(story.counted("store_damaged_reads")).as("damaged reads").isZero();
  }

  @Test
  void itHasEveryVersionInsideTheWindowAndLosesThemOnTime() {
    story.order(new Order.Hold("keep", 3_600_000));
    long first = story.oracle.lastCommit();
    long second = rewriteAll();
    story.world.runFor(LOG_IS_CUT_MS);
    beginCopy();
    long third = rewriteAll();
    awaitCopy();

    assertReadsAlone(first, second, third);
    story.order(new Order.ReleaseHold("keep"));
    story.world.runFor(10_000);
    assertThat(copy.counter("store_live_bytes"))
        .as("live bytes")
        .isEqualTo((DOCUMENTS + 1L) * SIZE + rootBytes());
  }

  @Test
  void peersThatLagBehindItDoNotCostItAVersion() {
    story.order(new Order.Hold("keep", 3_600_000));
    long first = story.oracle.lastCommit();
    beginCopy();
    var rewrite = story.transaction(SIZE, draft -> Arrays.stream(folder).forEach(draft::write));
    boolean[] lagging = {false};
    story.oracle.watch(
        entry ->
            lagging[0] |= story.oracle.lastCommit() == first && entry.record() instanceof Commit);
    story
        .world
        .wires()
        .drop(
            it ->
                lagging[0]
                    && it.reply() instanceof StreamCalls.Records
                    && !it.to().equals(copy.name())
                    && it.to().startsWith("store"));
    answerMs = 100;
    story.tryOnce(rewrite);
    story.world.runFor(30_000);
    lagging[0] = false;
    awaitCopy();

    assertReadsAlone(first);
  }

  @Test
  void itIsNotWholeBeforeItIsAsFarInTheLogAsItsPeersWere() {
    beginCopy();
    story
        .world
        .wires()
        .drop(it -> it.request() instanceof StreamCalls.Pull && it.from().equals(copy.name()));
    answerMs = 0;
    story.world.runFor(30_000);

    assertThat(copy.counter("replicas_copied")).as("finished copies").isZero();
    story.world.wires().heal();
    awaitCopy();
    story.settle();
  }

  @Test
  void aBodyThatDidNotReachItsDiskWholeIsMendedBeforeItCounts() {
    beginCopy();
    story.world.runUntil(() -> copy.counter("replica_bytes_copied") > DOCUMENTS * SIZE * 3L / 4);
    MemoryDisk disk = copy.machine().disk();
    String segment =
        disk.files("partitions").stream().filter(it -> it.endsWith(".seg")).findAny().orElseThrow();
    disk.damage(segment, disk.size(segment) - 1);
    awaitCopy();

    assertThat(copy.counter("store_repaired_bodies")).as("repairs").isEqualTo(1);
  }

  @Test
  void aPowerCutCostsItOnlyTheLastSecondOrTwo() {
    beginCopy();
    story.world.runUntil(() -> copy.counter("replica_bytes_copied") > DOCUMENTS * SIZE * 3L / 4);
    story.restart(List.of(copy));
    awaitCopy();

    assertThat(copy.counter("replica_bytes_copied")).isBetween(1L, DOCUMENTS * SIZE / 2L);
    story.settle();
    assertThat(story.counted("store_damaged_reads")).as("damaged reads").isZero();
  }

  @Test
  void itAnswersNothingWhileUnfinishedAndKeepsNoCheckpointFromThen() {
    beginCopy();
    var marked = (Outcome.Accepted) story.forge(new LedgerCalls.Submit(new Notice.Marker()));
    story.world.runFor(2_000);
    var read = new StoreCalls.Read(0, 0, story.oracle.lastCommit(), folder, Long.MAX_VALUE);

    assertThatThrownBy(() -> story.forge(copy.name(), read), "an unfinished copy answered")
        .isInstanceOf(Unavailable.class);
    assertThat(story.status().healthy()).isFalse();
    awaitCopy();
    var keep = new Checkpoints.Keep(0, marked.tid());
    story.forge(peers.getFirst().name(), keep);
    assertThatThrownBy(() -> story.forge(copy.name(), keep), "a partial checkpoint was kept")
        .hasMessageContaining("does not keep snapshot");
  }

  @Test
  void theOldCopyIsWhatSalvageSeesAndComesBackIfThePeersGo() {
    copy.machine().crash();
    // A sound copy would catch up in place.
    copy.machine().disk().openFile("partitions/0/1/damaged").close();
    story.world.runFor(3 * LOG_IS_CUT_MS);
    long missed = story.child(ROOT);
    long missedAt = story.oracle.graph().get(missed).newest().tid();
    story.world.runFor(LOG_IS_CUT_MS);
    copy.start();
    story.world.runUntil(() -> copy.counter("replica_bytes_copied") > 20 * SIZE);
    story.world.runFor(2_000);
    story.fleet.nodes(Role.STORE).forEach(store -> store.machine().crash());

    var disk = copy.machine().disk();
    assertThat(disk.tables("partitions")).hasSize(2);
    assertThat(SavedCopy.openAll(disk, _ -> {}).getFirst().position())
        .as("the salvaged position")
        .isLessThan(missedAt);
    copy.machine().crash();
    copy.start();
    story.world.runFor(30_000);
    assertThat(disk.list("partitions/0")).containsExactly("1");

    peers.forEach(Node::start);
    awaitCopy();
    story.settle();
  }

  @Test
  void tablesThatAreDamagedInDifferentRowsFillANewCopyAndGoOnServing() {
    List<Node> stores = story.fleet.nodes(Role.STORE);
    stores.forEach(store -> store.machine().crash());
    for (int i = 0; i < stores.size(); i++) {
      MemoryDisk disk = stores.get(i).machine().disk();
      disk.openFile("partitions/0/1/damaged").close();
      disk.damageRows(
          "partitions/0/1/rows", Keys.of(Kinds.HEADERS, HeaderPage.numberOf(folder[5 + i])));
    }
    story.world.tune(StoreTuning.STANDARD);
    story.restart(stores);
    answerMs = 0;
    Node added = story.fleet.add(Role.STORE);
    story.world.runFor(2_000);
    story.order(new Order.Drain(copy.name()));

    assertThat(story.world.runUntil(() -> added.counter("replicas_copied") > 0, 20_000))
        .as("the new copy is whole")
        .isTrue();
    story.rest.await("health", () -> story.client.status().healthy());
    assertThat(story.present(folder)).hasSize(folder.length);
  }

  private void beginCopy() {
    copy.wipe();
    copy.start();
    story.world.runUntil(() -> asked.contains("store-2") || asked.contains("store-3"));
  }

  private void awaitCopy() {
    story.rest.await("the copy", () -> copy.counter("replicas_copied") > 0);
    story.rest.await("health", () -> story.client.status().healthy());
  }

  private long rewriteAll() {
    return story.commit(SIZE, draft -> Arrays.stream(folder).forEach(draft::write));
  }

  private long rootBytes() {
    return story.oracle.graph().get(ROOT).newest().body().length;
  }

  /** The oracle judges the answers. */
  private void assertReadsAlone(long... snapshots) {
    peers.forEach(peer -> peer.machine().crash());
    Arrays.stream(snapshots).forEach(at -> story.ask(() -> story.client.read(folder, at)));
    peers.forEach(Node::start);
  }
}
