package winnow.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import winnow.model.Topology;
import winnow.model.message.Heartbeat;
import winnow.replica.partition.CopyCalls;
import winnow.runtime.Keys;
import winnow.runtime.Unavailable;
import winnow.world.MemoryDisk;
import winnow.world.World;

class CopyingTest {
  private final Scene scene = new Scene(2, 4, 4, 0);
  private final World world = scene.world;

  CopyingTest() {
    scene.write(2_000);
    scene.work(2_000);
  }

  @Test
  void aWipedNodeCopiesUnderLoad() {
    cutLog();
    world.machine("store-0").disk().wipe();
    scene.start("store-0");
    scene.work(5_000);

    scene.assertAllCopiesRight();
    assertThat(scene.counter("store-0", "replicas_copied")).isEqualTo(3);
  }

  @Test
  void aNewCopyDoesNotFollowALedgerNodeThatHasNoLog() {
    cutLog();
    scene.ledger.empty("ledger-2");
    world.machine("store-0").disk().wipe();

    scene.start("store-0");

    scene.assertAllCopiesRight();
  }

  @Test
  void aNodeBehindTheRetainedLogCopies() {
    world.machine("store-0").crash();
    scene.work(1_000);
    cutLog();
    scene.start("store-0");

    scene.assertAllCopiesRight();
    world.runFor(1_000);
    assertThat(world.machine("store-0").disk().list("partitions/0")).hasSize(1);
  }

  @Test
  void aCopyUnderWayPinsTheLog() {
    cutLog();
    world.wires().delay(message -> message.request() instanceof CopyCalls.ReadRows ? 1_000 : 0);
    world.machine("store-0").disk().wipe();
    scene.start("store-0");
    world.runFor(1_500);

    // Each lane copies one partition at a time, and any may come first.
    assertThat(scene.ledger.heartbeatOf("store-0").replicas())
        .noneMatch(Heartbeat.Progress::serving)
        .filteredOn(copy -> copy.durable() > 0)
        .hasSize(world.host("store-0").lanes());
    scene.assertAllCopiesRight();
  }

  @Test
  void powerMayFailAtAnyStepOfACopy() {
    cutLog();
    for (int steps = 1; steps < 60; steps++) {
      world.machine("store-0").disk().wipe();
      world.machine("store-0").disk().crashAfter(steps);
      scene.start("store-0");
      world.runUntil(() -> !world.machine("store-0").isUp());
      scene.start("store-0");
      scene.assertAllCopiesRight();
    }
    assertThat(scene.counter("store-0", "replicas_damaged")).isZero();
  }

  @Test
  void aDamagedBodyIsNeverServedAndIsRepaired() {
    spoilABody("store-0");

    assertThatThrownBy(() -> scene.read("store-0", 0)).isInstanceOf(Unavailable.class);
    scene.assertAllCopiesRight();
    assertThat(scene.counter("store-0", "replicas_copied")).isEqualTo(1);
  }

  @Test
  void aDamagedTableIsRepaired() {
    cutLog();
    world.machine("store-0").kill();
    MemoryDisk disk = world.machine("store-0").disk();
    disk.damage(disk.tables("partitions/0").getFirst());
    scene.start("store-0");

    scene.assertAllCopiesRight();
    world.runFor(1_000);
    assertThat(disk.tables("partitions/0")).hasSize(1);
  }

  @Test
  void aDamagedCopyIsKeptUntilAPeerCanReplaceIt() {
    world.machine("store-1").kill();
    world.machine("store-2").kill();
    spoilABody("store-0");
    assertThatThrownBy(() -> scene.read("store-0", 0)).isInstanceOf(Unavailable.class);
    world.runFor(20_000);
    assertThat(progress("store-0").serving()).isTrue();
    assertThat(Notebook.idsIn(scene.replica("store-0", 0).rows(), 'o'))
        .isEqualTo(scene.expected(0).live());

    scene.start("store-1");
    world.runFor(20_000);

    assertThat(scene.read("store-0", 0)).isEqualTo(scene.expected(0));
  }

  @Test
  void aRestartDoesNotMakeADamagedCopyPassForSound() {
    world.machine("store-1").kill();
    world.machine("store-2").kill();
    spoilABody("store-0");
    assertThatThrownBy(() -> scene.read("store-0", 0)).isInstanceOf(Unavailable.class);
    world.runFor(20_000);

    world.machine("store-0").crash();
    scene.start("store-0");
    scene.start("store-1");
    world.runFor(20_000);

    assertThat(scene.counter("store-0", "replicas_copied"))
        .as("copies that no read asked for")
        .isEqualTo(1);
    assertThat(scene.read("store-0", 0)).isEqualTo(scene.expected(0));
  }

  @Test
  void aMovedPartitionIsDeletedOnlyOnceItsNewHoldersServe() {
    cutLog();
    world.machine("store-2").kill();
    world.machine("store-3").kill();
    scene.place(_ -> new int[] {1, 2, 3});
    scene.work(5_000);
    assertThat(world.machine("store-0").disk().list("partitions")).contains("0");

    scene.start("store-2");
    scene.start("store-3");
    scene.assertAllCopiesRight();
    world.runFor(3_000);

    assertThat(world.machine("store-0").disk().list("partitions")).isEmpty();
    assertThat(scene.ledger.heartbeatOf("store-0").replicas()).isEmpty();
  }

  @Test
  void anOutdatedTopologyDeletesNothing() {
    Topology outdated = scene.topology();
    scene.place(_ -> new int[] {0, 1, 2, 3});
    scene.work(3_000);
    world.machine("store-3").crash();
    scene.ledger.setTopology(outdated);
    scene.ledger.cutAt(0);
    scene.start("store-3");
    world.runFor(10_000);

    assertThat(world.machine("store-3").disk().list("partitions")).contains("0");
  }

  @Test
  void aCopyAheadOfARecoveredLogNeverCarriesOn() {
    world.machine("store-1").kill();
    world.machine("store-2").kill();
    long recovered = scene.ledger.position();
    scene.forget(scene.write(50));
    world.runFor(3_000);
    scene.ledger.forgetAfter(recovered);
    scene.announceForcedRecovery(recovered);
    scene.work(10_000);
    assertThatThrownBy(() -> scene.read("store-0", 0)).isInstanceOf(Unavailable.class);
    assertThat(progress("store-0").serving()).isFalse();

    scene.start("store-1");
    scene.start("store-2");

    scene.assertAllCopiesRight();
  }

  private void cutLog() {
    long position = scene.ledger.position();
    world.runFor(7_000);
    scene.ledger.cutAt(position);
  }

  private void spoilABody(String store) {
    long id = scene.expected(0).live().last();
    Replica replica = scene.replica(store, 0);
    world.run(replica.loop(), () -> replica.rows().put(Keys.of('o', id), new byte[1]));
    world.run(replica.loop(), replica::awaitSaved);
  }

  private Heartbeat.Progress progress(String store) {
    return scene.ledger.heartbeatOf(store).replicas().getFirst();
  }
}
