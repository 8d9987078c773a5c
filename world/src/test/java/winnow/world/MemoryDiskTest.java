package winnow.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.runtime.DataFile;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Loop;

class MemoryDiskTest {
  private static final int PAGE = DataFile.PAGE_BYTES;

  private final World world = new World(1);
  private final Machine machine = world.machine("node");
  private final MemoryDisk disk = machine.disk();

  @Test
  void aCrashKeepsWhatWasSyncedAndPerhapsMore() {
    Set<Byte> unsynced = new TreeSet<>();
    for (int run = 0; run < 50; run++) {
      DataFile file = disk.openFile("file" + run);
      file.write(0, ByteBuffer.wrap(new byte[] {1}));
      file.sync();
      file.write(PAGE, ByteBuffer.wrap(new byte[] {2}));
      machine.crash();

      file = disk.openFile("file" + run);
      assertThat(file.read(0, 1)).containsExactly(1);
      unsynced.add(file.read(PAGE, 1)[0]);
    }
    assertThat(unsynced).containsExactly((byte) 0, (byte) 2);
  }

  @Test
  void onlyWholePagesArePunchedOut() {
    DataFile file = disk.openFile("data/file");
    file.write(0, ByteBuffer.allocate(3 * PAGE));
    file.punch(100, 2 * PAGE);

    assertThat(disk.allocatedBytes("data")).isEqualTo(2 * PAGE);
    assertThat(file.size()).isEqualTo(3 * PAGE);
  }

  @Test
  void aCrashCanFallBetweenTwoStepsOfOffloadedWork() {
    Loop loop = world.host("node").newLoop("main");
    KeyValues table = disk.openKeyValues("table");
    disk.crashAfter(1);
    loop.spawn(
        () ->
            loop.awaitOffloaded(
                () -> {
                  put(table, 1);
                  put(table, 2);
                }));
    world.runFor(10);

    assertThat(machine.isUp()).isFalse();
    assertThat(keys(disk.openKeyValues("table"))).containsExactly(1L);
  }

  @Test
  void aTableAgreesWithASortedSetAndItsSnapshotStandsStill() {
    KeyValues table = disk.openKeyValues("table");
    put(table, 5);
    KeyValues.Snapshot snapshot = table.snapshot();
    Set<Long> expected = new TreeSet<>(List.of(5L));
    for (int step = 0; step < 2_000; step++) {
      long key = world.random().nextLong(300);
      if (expected.add(key)) {
        put(table, key);
      } else {
        expected.remove(key);
        table.write(List.of(new KeyValues.Change(Keys.of('k', key), null)));
      }
    }

    assertThat(keys(table)).containsExactlyElementsOf(expected);
    assertThat(keys(snapshot)).containsExactly(5L);
  }

  @Test
  void theLoopCanSeePreemptedWorkHalfDone() {
    machine.preemptOffloadedWork();
    Loop loop = world.host("node").newLoop("main");
    KeyValues table = disk.openKeyValues("table");
    Set<Integer> sizes = new TreeSet<>();
    loop.repeat(1, () -> sizes.add(keys(table).size()));

    world.run(
        loop,
        () -> loop.awaitOffloaded(() -> LongStream.range(0, 50).forEach(key -> put(table, key))));

    assertThat(sizes).anyMatch(size -> size > 0 && size < 50);
  }

  @Test
  void aRollBackForgetsLaterWrites() {
    KeyValues table = disk.openKeyValues("table");
    put(table, 1);
    MemoryDisk.Backup backup = disk.backUp();
    put(table, 2);
    disk.rollBack(backup);

    assertThat(keys(disk.openKeyValues("table"))).containsExactly(1L);
  }

  private static void put(KeyValues table, long key) {
    table.write(List.of(new KeyValues.Change(Keys.of('k', key), new byte[1])));
  }

  private static List<Long> keys(KeyValueReader table) {
    List<Long> keys = new ArrayList<>();
    try (KeyValueReader.Scan scan = table.scan(Keys.of('k'), Keys.after('k'))) {
      while (scan.next()) {
        keys.add(Keys.number(scan.key(), 0));
      }
    }
    return keys;
  }
}
