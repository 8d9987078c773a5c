package winnow.simulator.story.failure;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.ledger.placement.LogPatience;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.message.Order;
import winnow.replica.ErasurePatience;
import winnow.replica.stream.StreamCalls;
import winnow.runtime.DataFile;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.store.BulkCalls;
import winnow.store.StoreTuning;
import winnow.transfer.SalvageReader;
import winnow.world.MemoryDisk;

/** A store has missed so much that it must erase long before its partitions have caught up. */
class LongAbsenceStoriesTest {
  private static final int PARTITIONS = 4;
  private static final int SIZE = 1_500;
  private static final long AWAY_MS = 25_000;
  private static final long SOON_MS = 20_000;

  private final Story story =
      new Story(1, new Layout(3, 0, 3, 3, 2, PARTITIONS, Story.GRACE_MS, CollectorTuning.STANDARD));
  private final Node store = story.fleet.node("store-1");
  private final List<Node> peers = story.fleet.nodes(Role.STORE).subList(1, 3);
  private final MemoryDisk disk = store.machine().disk();
  private final long[] folder = story.folder(400, SIZE);
  private long answerMs = 4_000;

  LongAbsenceStoriesTest() {
    // The dead then lie among the living, whom a cleaner would like to move.
    Collections.shuffle(Longs.asList(folder).subList(1, folder.length), new Random(1));
    StoreTuning usual = StoreTuning.STANDARD;
    var oneBodyACall = new StoreTuning.Reading(256 << 10, 256, 256 << 10, 2, SIZE);
    var planEverySet = new StoreTuning.Planning(1, 100, 64, 1, 0);
    story.world.tune(
        new StoreTuning(
            planEverySet, usual.purging(), usual.cleaning(), oneBodyACall, usual.checking()));
    story.world.tune(new LogPatience(1_000, 1_000));
    story.world.tune(new ErasurePatience(3_000, AWAY_MS));
    story.restart(story.fleet.nodes());
    story.world.wires().delay(it -> it.reply() instanceof BulkCalls.Objects ? answerMs : 0);
    story.world.runFor(10_000);
  }

  @Test
  void everyPartitionErasesWhatDiedMeanwhileAndWhatDiesNext() {
    missDeaths();

    returnForAWhile();
    assertThat(firstBodiesOnDisk(1, 201)).as("dead bodies").isZero();
    assertThat(firstBodiesOnDisk(201, 401)).isEqualTo(200);
    assertThat(story.status().erasureLagMs()).isLessThan(SOON_MS);

    rewrite(201, 221);
    detach(221, 241);
    story.world.runFor(SOON_MS);
    assertThat(store.counter("replicas_caught_up")).isZero();
    assertThat(firstBodiesOnDisk(201, 241)).as("dead bodies").isZero();
    finish();
    assertThat(story.counted("store_damaged_reads")).isZero();
  }

  @Test
  void itErasesNothingUntilTwoOtherCopiesServe() {
    missDeaths();
    peers.getFirst().machine().crash();

    returnForAWhile();
    assertThat(firstBodiesOnDisk(1, 201)).as("kept bodies").isEqualTo(200);
    assertThat(story.status().erasureLagMs()).isGreaterThan(AWAY_MS);

    peers.getFirst().start();
    story.world.runFor(SOON_MS);
    assertThat(firstBodiesOnDisk(1, 201)).isZero();
  }

  @Test
  void aSalvageStillGetsTheOldSnapshotAndNamesWhatWasErased() {
    missDeaths();
    returnForAWhile();
    store.machine().crash();

    SalvageReader salvage = new SalvageReader(List.of(disk), _ -> {});
    IdSet read = new IdSet();
    salvage.readObjects(items -> items.forEach(item -> read.add(item.id())));

    assertThat(read.size()).isEqualTo(folder.length + 1);
    assertThat(salvage.lost().toArray())
        .as("lost bodies")
        .containsExactlyInAnyOrder(Longs.concat(new long[] {Ids.ROOT}, Arrays.copyOf(folder, 201)));
  }

  @Test
  void versionsThatAreStillWantedAreNotErased() {
    story.order(new Order.Hold("keep", 3_600_000));
    long before = story.oracle.lastCommit();
    missDeaths();
    long missed = story.oracle.lastCommit();

    returnForAWhile();
    long after = rewrite(50, 300);
    store.machine().crash();
    returnForAWhile();
    assertThat(firstBodiesOnDisk(1, 401)).as("kept bodies").isEqualTo(400);

    awaitCaughtUp();
    peers.forEach(peer -> peer.machine().crash());
    List.of(before, missed, after).forEach(at -> story.ask(() -> story.client.read(folder, at)));
    peers.forEach(Node::start);
    story.order(new Order.ReleaseHold("keep"));
    finish();
  }

  @Test
  void aCopyThatGoesBackAfterItHasErasedCatchesUpAgain() {
    missDeaths();
    returnForAWhile();

    store.machine().crash();
    rewrite(300, 310);
    story.world.runFor(AWAY_MS);
    store.start();

    finish();
    assertThat(story.status().lostBodies()).isZero();
  }

  @Test
  void itThenTakesNothingThatItErasedForDamaged() {
    missDeaths();
    returnForAWhile();
    store.machine().crash();
    story.world.runFor(AWAY_MS);
    story
        .world
        .wires()
        .delay(it -> it.reply() != null && it.request() instanceof StreamCalls.Pull ? 300 : 0);

    store.start();
    story.world.runFor(SOON_MS);

    assertThat(store.counter("store_damaged_reads")).isZero();
  }

  /** The fetched bodies make each file long again, and going back undoes the rows that knew. */
  @Test
  void aCopyThatGoesBackStillRepairsTheFilesThatWereShort() {
    store.machine().crash();
    story.folder(400, SIZE);
    story.world.runFor(AWAY_MS);
    for (String path : disk.files("partitions")) {
      if (path.endsWith("/0.seg")) {
        try (DataFile file = disk.openFile(path)) {
          file.truncate(file.size() / 2);
          file.sync();
        }
      }
    }
    returnForAWhile();
    store.machine().crash();
    story.child(Ids.ROOT);
    story.world.runFor(AWAY_MS);
    store.start();

    awaitCaughtUp();

    assertThat(firstBodiesOnDisk(1, 401)).as("live bodies").isEqualTo(400);
  }

  private void missDeaths() {
    store.machine().crash();
    rewrite(1, 101);
    detach(101, 201);
    story.folder(400, SIZE);
    story.world.runFor(AWAY_MS);
  }

  private void returnForAWhile() {
    store.start();
    story.world.runFor(SOON_MS);
    assertThat(store.counter("replicas_caught_up")).isZero();
  }

  private void awaitCaughtUp() {
    answerMs = 0;
    story.rest.await("the store", () -> store.counter("replicas_caught_up") == PARTITIONS);
    story.rest.await("health", () -> story.client.status().healthy());
  }

  private void finish() {
    awaitCaughtUp();
    story.settle();
    story.rest.checkTotals();
    story.rest.checkErasure();
  }

  private long firstBodiesOnDisk(int from, int to) {
    List<byte[]> files = disk.files("partitions").stream().map(disk::inspect).toList();
    return IntStream.range(from, to)
        .mapToObj(i -> story.oracle.graph().get(folder[i]).versions().getFirst().body())
        .filter(body -> files.stream().anyMatch(file -> Bytes.indexOf(file, body) >= 0))
        .count();
  }

  private long rewrite(int from, int to) {
    return story.commit(SIZE, draft -> Arrays.stream(folder, from, to).forEach(draft::write));
  }

  private void detach(int from, int to) {
    story.commit(
        draft -> Arrays.stream(folder, from, to).forEach(id -> draft.unlink(folder[0], id)));
  }
}
