package winnow.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import winnow.model.IdSet;
import winnow.model.Topology;
import winnow.model.message.Heartbeat;
import winnow.replica.partition.CopyCalls;
import winnow.runtime.DataFile;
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
  void holesStayHoles() {
    scene.reclaim(scene.write(8_000));
    cutLog();
    world.machine("store-0").disk().wipe();
    scene.start("store-0");
    scene.assertAllCopiesRight();

    long liveBytes = scene.expected(0).live().size() * DataFile.PAGE_BYTES;
    assertThat(world.machine("store-0").disk().allocatedBytes(pages("store-0")))
        .isBetween(liveBytes, liveBytes + DataFile.PAGE_BYTES);
  }

  @Test
  void megabytesOfHolesTakeNoRoundTripsOfTheirOwn() {
    scene.reclaim(scene.write(16_000));
    cutLog();
    int[] parts = {0};
    world
        .wires()
        .watch(message -> parts[0] += message.reply() instanceof CopyCalls.FilePart ? 1 : 0);
    world.machine("store-0").disk().wipe();
    scene.start("store-0");
    scene.assertAllCopiesRight();

    assertThat(parts[0]).as("for three partitions").isBetween(3, 6);
  }

  @Test
  void objectsReclaimedDuringACopyAreNotPunchedUntilItEnds() {
    IdSet doomed = scene.write(400);
    cutLog();
    world.wires().delay(message -> message.request() instanceof CopyCalls.ReadFile ? 1_000 : 0);
    world.machine("store-0").disk().wipe();
    scene.start("store-0");
    world.runUntil(() -> !pinning().isEmpty());
    String source = pinning().getFirst();
    long held = world.machine(source).disk().allocatedBytes(pages(source));

    scene.reclaim(doomed);
    world.runFor(2_000);
    assertThat(world.machine(source).disk().allocatedBytes(pages(source))).isEqualTo(held);
    assertThat(progress("store-0").serving()).isFalse();
    assertThat(progress("store-0").durable()).as("the pin on the log").isPositive();

    scene.assertAllCopiesRight();
    assertThat(world.machine(source).disk().allocatedBytes(pages(source))).isLessThan(held);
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
    world.machine("store-0").disk().damage(pages("store-0"), 1);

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
    world.machine("store-0").disk().damage(pages("store-0"), 1);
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

  private List<String> pinning() {
    return Stream.of("store-1", "store-2")
        .filter(it -> scene.replica(it, 0).filesPinned())
        .toList();
  }

  private String pages(String store) {
    return world.machine(store).disk().files("partitions/0").getLast();
  }

  private Heartbeat.Progress progress(String store) {
    return scene.ledger.heartbeatOf(store).replicas().getFirst();
  }
}
