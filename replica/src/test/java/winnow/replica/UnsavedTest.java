package winnow.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.model.Ids;
import winnow.model.log.Commit;
import winnow.model.log.RequestKey;
import winnow.model.log.Write;
import winnow.world.Machine;

class UnsavedTest {
  private static final int PARTITIONS = 16;

  @Test
  void partitionsDoNotAllHoldALargeCommitWhileTheDiskIsSlow() {
    Scene scene = new Scene(1, 3, PARTITIONS, 0);
    Machine store = scene.world.machine("store-0");
    store.crash();
    store.setHeapBytes(16 << 20);
    store.setLanes(1);
    scene.start("store-0");
    scene.assertAllCopiesRight();
    store.setSlowestOffload(10_000_000);

    IntStream.range(0, PARTITIONS).forEach(partition -> commitLargeObject(scene, partition));
    scene.world.runFor(2_000);

    assertThat(IntStream.range(0, PARTITIONS))
        .filteredOn(it -> !Notebook.idsIn(scene.replica("store-0", it).rows(), 'o').isEmpty())
        .hasSize(1);
  }

  @Test
  void aShareInPiecesWaitsForSavesAndGoesOnAfterACrash() {
    Scene scene = new Scene(1, 3, 1, 0);
    Machine store = scene.world.machine("store-0");
    store.crash();
    store.setHeapBytes(16 << 20);
    scene.start("store-0");
    scene.assertAllCopiesRight();
    store.setSlowestOffload(100_000);
    List<Write> writes =
        LongStream.range(Ids.FIRST, Ids.FIRST + 8)
            .mapToObj(id -> Write.creating(id, new long[] {Ids.ROOT}, new byte[1 << 20]))
            .toList();
    long tid = scene.ledger.append(new Commit(new RequestKey(0, 1, 0), writes));

    scene.world.runUntil(() -> written(scene) >= 5);
    assertThat(written(scene)).isLessThan(8);
    assertThat(scene.replica("store-0", 0).position()).isLessThan(tid);
    store.crash();
    store.setSlowestOffload(10);
    scene.start("store-0");
    scene.world.runFor(30_000);

    assertThat(written(scene)).isEqualTo(8);
    assertThat(scene.replica("store-0", 0).position()).isGreaterThanOrEqualTo(tid);
  }

  private static long written(Scene scene) {
    return Notebook.idsIn(scene.replica("store-0", 0).rows(), 'o').size();
  }

  private static void commitLargeObject(Scene scene, int partition) {
    long id =
        LongStream.iterate(Ids.FIRST, Ids::nextBlock)
            .filter(it -> Ids.partition(it, PARTITIONS) == partition)
            .findFirst()
            .orElseThrow();
    Write write = Write.creating(id, new long[0], new byte[1 << 20]);
    scene.ledger.append(new Commit(new RequestKey(0, id, 0), List.of(write)));
  }
}
