package winnow.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Lineage;
import winnow.model.log.Notice;
import winnow.model.log.SweepRecord;
import winnow.runtime.Unavailable;
import winnow.world.World;

class FollowingTest {
  private final Scene scene = new Scene(1);
  private final World world = scene.world;

  @Test
  void everyCopyAppliesEachRecordOnce() {
    scene.work(3_000);
    scene.assertAllCopiesRight();
  }

  @Test
  void aRestartedCopyCatchesUpFromTheLogOnDisk() {
    scene.work(2_500);
    world.machine("store-1").crash();
    scene.work(40_000);
    scene.start("store-1");

    scene.assertAllCopiesRight();
    assertThat(scene.counter("store-1", "replicas_copied")).isZero();
  }

  @Test
  void anOpenSweepSurvivesARestart() {
    IdSet doomed = scene.write(40);
    long sweep = scene.condemn(doomed.copy());
    scene.ledger.append(new SweepRecord.Spare(sweep, doomed.take(10)));
    world.runFor(7_000);
    world.machine("store-0").crash();
    scene.start("store-0");
    scene.execute(sweep, doomed);

    scene.assertAllCopiesRight();
  }

  @Test
  void reclaimedIdsCanBeListedAPageAtATime() {
    scene.reclaim(scene.write(200));
    scene.assertAllCopiesRight();

    IdSet listed = new IdSet();
    Reclaimed reclaimed = scene.replica("store-0", 0).reclaimed();
    for (IdSet page = reclaimed.from(0, 1); !page.isEmpty(); ) {
      listed.addAll(page);
      page = reclaimed.from(page.toArray()[(int) page.size() - 1] + 1, 1);
    }

    assertThat(listed).isEqualTo(scene.expected(0).reclaimed());
  }

  @Test
  void aLargeSetOfHashedIdsIsFoldedInSeconds() {
    Scene single = new Scene(1, 1, 1, 0);
    IdSet scattered = new IdSet();
    LongStream.rangeClosed(1, 400_000).forEach(block -> scattered.add(block << Ids.BLOCK_BITS));
    long sweep = single.condemn(scattered);
    single.ledger.append(new SweepRecord.Execute(sweep, 0, 0, new int[] {0}, true));

    single.world.runFor(12_000);

    assertThat(single.replica("store-0", 0).reclaimed().unfolded()).isEmpty();
  }

  @Test
  void withoutCommitsASetIsFoldedFourTimesAsFast() {
    Scene single = new Scene(1, 1, 1, 0);
    single.ledger.commitMicros = 0;
    IdSet scattered = new IdSet();
    LongStream.rangeClosed(1, 100_000).forEach(block -> scattered.add(block << Ids.BLOCK_BITS));
    long sweep = single.condemn(scattered);
    single.ledger.append(new SweepRecord.Execute(sweep, 0, 0, new int[] {0}, true));

    single.world.runFor(1_000);

    assertThat(single.replica("store-0", 0).reclaimed().isFolded(scattered.last())).isTrue();
  }

  @Test
  void theTicksOfTheFirstReleaseFoldNoMoreThanItsOwnCopiesDid() {
    Scene single = new Scene(1, 1, 1, 0);
    single.ledger.ticksAsTheFirstRelease = true;
    single.ledger.commitMicros = 0;
    IdSet scattered = new IdSet();
    LongStream.rangeClosed(1, 400_000).forEach(block -> scattered.add(block << Ids.BLOCK_BITS));
    long sweep = single.condemn(scattered);
    single.ledger.append(new SweepRecord.Execute(sweep, 0, 0, new int[] {0}, true));

    // One step of 256 blocks at each tick takes 156 s.
    single.world.runFor(150_000);
    assertThat(single.replica("store-0", 0).reclaimed().unfolded().size()).isOne();
    single.world.runFor(10_000);
    assertThat(single.replica("store-0", 0).reclaimed().unfolded().size()).isZero();
  }

  @Test
  void aCopyThatMissedAFoldSavesWhileItMakesUpForIt() {
    Scene single = new Scene(1, 1, 1, 0);
    ReplicaTuning usual = ReplicaTuning.STANDARD;
    var slowly = new ReplicaTuning.Folding(256, 256);
    single.world.tune(new ReplicaTuning(usual.scans(), usual.hedging(), usual.following(), slowly));
    single.world.machine("store-0").kill();
    // The fold's rows take three times what may then be unsaved.
    single.world.machine("store-0").setHeapBytes(8 << 20);
    single.start("store-0");
    IdSet scattered = new IdSet();
    LongStream.rangeClosed(1, 300_000)
        .forEach(block -> scattered.add((block << Ids.BLOCK_BITS) + 1_000));
    long sweep = single.condemn(scattered);
    single.ledger.append(new SweepRecord.Execute(sweep, 0, 0, new int[] {0}, true));
    single.ledger.batchesARead = 5_000;
    single.world.runFor(3_000);
    single.world.machine("store-0").kill();
    single.world.runFor(110_000);

    single.start("store-0");
    single.world.runUntil(() -> single.replica("store-0", 0) != null);
    Replica copy = single.replica("store-0", 0);
    assertThat(copy.reclaimed().unfolded().isEmpty()).as("folded already").isFalse();
    long longestStepMs = 0;
    while (!copy.reclaimed().unfolded().isEmpty()) {
      long beforeMs = copy.time().clockMs();
      single.world.runUntil(() -> copy.time().clockMs() > beforeMs);
      longestStepMs = Math.max(longestStepMs, copy.time().clockMs() - beforeMs);
    }

    assertThat(longestStepMs).as("the ticks taken at once, of a fold of 100 s").isLessThan(80_000);
    assertThat(copy.reclaimed().among(scattered)).isEqualTo(scattered);
  }

  @Test
  void aNewLeaderEndsTheSetsOfTheFirstRelease() {
    long sweep = scene.condemn(scene.write(40));
    world.runFor(2_000);
    assertThat(scene.replica("store-0", 0).reclaimed().openSet(sweep)).isPresent();

    scene.ledger.append(new Notice.NewLeader(Lineage.Term.NONE));
    scene.execute(sweep, new IdSet());

    scene.assertAllCopiesRight();
  }

  @Test
  void anIdleCopySavesSeldomButLetsTheLogBeCut() {
    scene.write(1);
    world.runFor(2_000);
    long position = scene.ledger.position();
    long savesBefore = scene.counter("store-0", "replica_saves");
    world.runFor(20_000);

    assertThat(scene.ledger.heartbeatOf("store-0").replicas())
        .hasSize(scene.partitions)
        .allMatch(copy -> copy.serving() && copy.durable() > position);
    assertThat(scene.counter("store-0", "replica_saves") - savesBefore)
        .isLessThanOrEqualTo(5L * scene.partitions);
  }

  @Test
  void aCheckpointShowsExactlyTheMarkerWhileWorkGoesOn() {
    IdSet before = scene.write(40).byPartition(scene.partitions).get(0);
    long marker = scene.ledger.append(new Notice.Marker());
    scene.reclaim(before);
    scene.work(3_000);

    Replica replica = scene.replica("store-0", 0);
    Replica.Checkpoint checkpoint = world.call(replica.loop(), () -> replica.checkpoint(marker));

    assertThat(Notebook.idsIn(checkpoint.rows(), 'o')).isEqualTo(before);
    assertThat(checkpoint.reclaimed().among(before)).isEqualTo(new IdSet());
    assertThat(replica.reclaimed().among(before)).isEqualTo(before);
  }

  @Test
  void aCheckpointGoesWhenReleasedOrForgotten() {
    long released = scene.ledger.append(new Notice.Marker());
    long forgotten = scene.ledger.append(new Notice.Marker());
    Replica replica = scene.replica("store-0", 0);
    world.call(replica.loop(), () -> replica.checkpoint(forgotten));

    world.run(replica.loop(), () -> replica.releaseCheckpoint(released));
    assertThatThrownBy(() -> world.call(replica.loop(), () -> replica.checkpoint(released)))
        .isInstanceOf(Unavailable.class);
    world.runFor(61_000);
    assertThatThrownBy(() -> world.call(replica.loop(), () -> replica.checkpoint(forgotten)))
        .isInstanceOf(Unavailable.class);
  }

  @Test
  void copiesLeaveAFeedThatIsCutOffAndOneThatIsFrozen() {
    scene.ledger.stall("ledger-0");
    world.machine("ledger-1").pause();
    scene.ledger.elect("ledger-2");
    scene.work(1_500);

    for (String store : scene.stores) {
      assertThat(scene.read(store, 0)).isEqualTo(scene.expected(0));
    }
  }

  @Test
  void theLeadPassesOverACopyThatCannotServe() {
    Replica second = scene.replica("store-1", 0);
    Replica third = scene.replica("store-2", 0);
    second.loop().repeat(100, second::leads);
    third.loop().repeat(100, third::leads);
    world.runFor(3_000);
    assertThat(scene.replica("store-0", 0).leads()).isTrue();
    assertThat(second.leads()).isFalse();

    world.machine("store-0").kill();
    world.runFor(4_000);

    assertThat(second.leads()).isTrue();
    assertThat(third.leads()).isFalse();
  }

  @Test
  void aLeaderThatIsBusyForSomeSecondsGetsNoRival() {
    Replica second = scene.replica("store-1", 0);
    second.loop().repeat(100, second::leads);
    world.runFor(3_000);

    world.machine("store-0").pause();
    assertThat(world.runUntil(second::leads, 8_000)).isFalse();
    world.machine("store-0").resume();
    assertThat(world.runUntil(second::leads, 5_000)).isFalse();

    world.machine("store-0").pause();
    assertThat(world.runUntil(second::leads, 25_000)).isTrue();
  }
}
