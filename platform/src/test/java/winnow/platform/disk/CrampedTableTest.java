package winnow.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.platform.Folders;
import winnow.runtime.KeyValues.Change;
import winnow.runtime.Keys;

class CrampedTableTest {
  /** RocksDB compacts once there are four. */
  private static final int FILES = 8;

  @TempDir Path folder;

  @Test
  @Timeout(120)
  void aTableCompactsByItselfOnlyWhileThereIsRoomAlsoAsItOpens() throws InterruptedException {
    try (Rocks rocks = new Rocks(64 << 20)) {
      // Each opening makes a file of what was written before it.
      for (int i = 0; i <= FILES; i++) {
        try (RocksTable table = open(rocks)) {
          table.compactWhile(_ -> false);
          table.write(List.of(new Change(Keys.of('r', 1), new byte[100])));
          Thread.sleep(50);
        }
      }
      assertThat(files()).isEqualTo(FILES);

      try (RocksTable table = open(rocks)) {
        table.compactWhile(_ -> true);
        while (files() > 1) {
          Thread.sleep(10);
        }
        assertThat(table.get(Keys.of('r', 1))).hasSize(100);
      }
    }
  }

  @Test
  void itCompactsAgainAlthoughRocksDbCouldNotSaveThatItStopped() throws Exception {
    try (Rocks rocks = new Rocks(64 << 20);
        RocksTable table = open(rocks)) {
      table.compactWhile(_ -> true);
      List<Path> obstacles =
          IntStream.range(0, 50)
              .mapToObj(i -> folder.resolve(String.format(Locale.ROOT, "OPTIONS-%06d.dbtmp", i)))
              .toList();
      for (Path obstacle : obstacles) {
        Files.createDirectory(obstacle);
      }
      table.compactWhile(_ -> false);
      for (Path obstacle : obstacles) {
        Files.deleteIfExists(obstacle);
      }
      for (int i = 0; i < FILES; i++) {
        flush(table, new byte[100 << 10]);
      }

      table.compactWhile(_ -> true);

      for (int i = 0; i < 3_000 && files() > 1; i++) {
        Thread.sleep(10);
      }
      assertThat(files()).isEqualTo(1);
    }
  }

  @Test
  @Timeout(300)
  void filesThatHavePiledUpNeedRoomForAllOfThemAtOnce() throws InterruptedException {
    byte[] row = new byte[16 << 20];
    new Random(1).nextBytes(row);
    try (Rocks rocks = new Rocks(256 << 20);
        RocksTable table = open(rocks)) {
      for (int i = 0; i < 27; i++) {
        flush(table, row);
      }
      List<Long> asked = new ArrayList<>();

      table.compactWhile(bytes -> !asked.add(bytes));

      assertThat(asked).isNotEmpty().allMatch(bytes -> bytes > 26L * row.length);
    }
  }

  @Test
  void compactingARangeOfASmallTableLeavesMostOfItsFiles() {
    try (Rocks rocks = new Rocks(256 << 20);
        RocksTable table = open(rocks)) {
      table.write(randomRows(0, 5_000));
      table.compactWhile(_ -> true);
      table.compact(Keys.of('a'), Keys.after('z'));
      List<String> before = Folders.list(folder);

      table.write(randomRows(2_000, 2_500));
      table.compact(Keys.of('r', 2_000), Keys.of('r', 2_500));

      long newBytes =
          Folders.list(folder).stream()
              .filter(name -> !before.contains(name))
              .mapToLong(name -> Folders.allocatedBytes(folder.resolve(name)))
              .sum();
      assertThat(newBytes).isLessThan(Folders.allocatedBytes(folder) / 2);
    }
  }

  /** Like every save, it also changes a row at each end of the table. */
  private static List<Change> randomRows(int from, int to) {
    Random random = new Random(from);
    List<Change> rows = new ArrayList<>();
    for (int i = from; i < to; i++) {
      byte[] row = new byte[4_000];
      random.nextBytes(row);
      rows.add(new Change(Keys.of('r', i), row));
    }
    rows.add(new Change(Keys.of('a'), new byte[1]));
    rows.add(new Change(Keys.of('z'), new byte[1]));
    return rows;
  }

  /** Writes the same row again, into a file of its own. */
  private void flush(RocksTable table, byte[] row) throws InterruptedException {
    table.write(List.of(new Change(Keys.of('r', 1), row)));
    assertThat(table.flushRecent(() -> true)).isTrue();
    while (RocksTable.logBytesIn(folder) > 0) {
      Thread.sleep(10);
    }
  }

  private RocksTable open(Rocks rocks) {
    return new RocksTable(folder, rocks.options(), new ReentrantLock(), _ -> {});
  }

  private long files() {
    return Folders.list(folder).stream().filter(name -> name.endsWith(".sst")).count();
  }
}
