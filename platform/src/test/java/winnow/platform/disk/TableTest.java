package winnow.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import winnow.runtime.Damaged;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.KeyValues.Change;
import winnow.runtime.Keys;
import winnow.runtime.Unavailable;

class TableTest extends Stored {
  private static final byte[] FIRST = Keys.of('r');
  private static final byte[] END = Keys.after('r');

  @Test
  void changesApplyInOrderAndSurviveReopening() {
    try (KeyValues table = disk.openKeyValues("p/rows")) {
      table.write(List.of(put(1, 1), put(2, 1), put(200, 1), remove(2), put(1, 0)));
    }

    try (KeyValues table = disk.openKeyValues("p/rows")) {
      assertThat(rows(table, FIRST, END)).containsExactly(1L, 200L);
      assertThat(rows(table, Keys.of('r', 1), Keys.of('r', 200))).containsExactly(1L);
      assertThat(table.get(Keys.of('r', 1))).isEmpty();
      assertThat(table.get(Keys.of('r', 2))).isNull();
    }
  }

  @Test
  void aSnapshotIgnoresLaterWritesAndCompaction() {
    KeyValues table = disk.openKeyValues("rows");
    table.write(List.of(put(1, 1)));
    KeyValues.Snapshot snapshot = table.snapshot();

    table.write(List.of(remove(1), put(2, 1)));
    table.compact(FIRST, END);

    assertThat(rows(snapshot, FIRST, END)).containsExactly(1L);
    assertThat(snapshot.get(Keys.of('r', 1))).hasSize(1);
    assertThat(rows(table, FIRST, END)).containsExactly(2L);
  }

  @Test
  void closingUnderOtherThreadsLeavesThemUnavailable() throws InterruptedException {
    KeyValues table = disk.openKeyValues("rows");
    fill(table, 2000);
    KeyValues.Snapshot snapshot = table.snapshot();
    KeyValueReader.Scan forgotten = snapshot.scan(FIRST, END);
    List<Runnable> uses =
        List.of(
            () -> rows(table, FIRST, END),
            () -> rows(snapshot, FIRST, END),
            () -> table.snapshot().close(),
            () -> table.write(List.of(put(1, 1))),
            () -> table.compact(FIRST, END),
            forgotten::next);
    CountDownLatch busy = new CountDownLatch(uses.size());

    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<?>> users =
          uses.stream()
              .<Future<?>>map(
                  use ->
                      threads.submit(
                          () -> {
                            use.run();
                            busy.countDown();
                            while (true) {
                              use.run();
                            }
                          }))
              .toList();
      busy.await();
      table.close();

      assertThat(users)
          .allSatisfy(user -> assertThatThrownBy(user::get).hasCauseInstanceOf(Unavailable.class));
    }
    forgotten.close();
    snapshot.close();
  }

  @Test
  void aFlippedByteIsDamageAndNeverAShortScan() throws IOException {
    Path file = compactedFile();
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);

    try (KeyValues table = disk.openKeyValues("rows")) {
      assertThatThrownBy(() -> rows(table, FIRST, END)).isInstanceOf(Damaged.class);
    }
  }

  @Test
  void aDamagedWriteAheadLogDoesNotRollTheTableBack() throws IOException {
    Path log = writeAheadLog();
    byte[] bytes = Files.readAllBytes(log);
    bytes[bytes.length / 2] ^= 1;
    Files.write(log, bytes);

    assertThatThrownBy(() -> disk.openKeyValues("rows")).isInstanceOf(Damaged.class);
    assertThatThrownBy(() -> disk.openKeyValues("rows")).as("again").isInstanceOf(Damaged.class);
  }

  @Test
  void aWriteAheadLogThatLostFsyncedWritesIsDamage() throws IOException {
    Path log = writeAheadLog();
    Files.write(log, Arrays.copyOf(Files.readAllBytes(log), (int) Files.size(log) - 1));

    assertThatThrownBy(() -> disk.openKeyValues("rows")).isInstanceOf(Damaged.class);
  }

  @Test
  void aWriteThatPowerLossToreIsDroppedAndIsNoDamage() throws IOException {
    Path log = writeAheadLog();
    byte[] torn = Arrays.copyOf(Arrays.copyOf(Files.readAllBytes(log), 40), 4096);
    Files.write(log, torn, StandardOpenOption.APPEND);
    Files.write(log.resolveSibling(HighWater.FILE), torn);

    assertThat(rows(disk.openKeyValues("rows"), FIRST, END)).containsExactly(1L, 2L, 3L);
  }

  @Test
  void aMissingFileIsDamage() throws IOException {
    Files.delete(compactedFile());

    assertThatThrownBy(() -> disk.openKeyValues("rows")).isInstanceOf(Damaged.class);
  }

  @Test
  void aTableThatLostItsListOfFilesDoesNotOpenEmpty() throws IOException {
    Files.delete(compactedFile().resolveSibling("CURRENT"));

    assertThatThrownBy(() -> disk.openKeyValues("rows")).isInstanceOf(Damaged.class);
  }

  @Test
  @Timeout(120)
  void deletedRowsGiveTheirSpaceBackUnaskedAfterWritingStops()
      throws IOException, InterruptedException {
    KeyValues table = disk.openKeyValues("rows");
    fill(table, 20_000);
    table.compact(FIRST, END);
    assertThat(allocatedBytes()).isGreaterThan(10_000_000);

    table.write(IntStream.range(1, 20_000).mapToObj(TableTest::remove).toList());
    while (allocatedBytes() > 200_000) {
      Thread.sleep(200);
    }

    assertThat(rows(table, FIRST, END)).containsExactly(0L);
  }

  @Test
  void theNativeLibraryIsLoadedButNoLongerOnDisk() throws IOException {
    disk.openKeyValues("rows");

    assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
        .filteredOn(line -> line.contains("librocksdbjni"))
        .isNotEmpty()
        .allMatch(line -> line.endsWith("(deleted)"));
  }

  private Path compactedFile() throws IOException {
    try (KeyValues table = disk.openKeyValues("rows")) {
      fill(table, 2000);
      table.compact(FIRST, END);
    }
    return fileEndingIn(".sst");
  }

  /** Of a closed table, with three writes that are nowhere else. */
  private Path writeAheadLog() throws IOException {
    try (KeyValues table = disk.openKeyValues("rows")) {
      IntStream.of(1, 2, 3).forEach(row -> table.write(List.of(put(row, 500))));
    }
    return fileEndingIn(".log");
  }

  private Path fileEndingIn(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(folder.resolve("data/rows"))) {
      return files.filter(file -> file.toString().endsWith(suffix)).findAny().orElseThrow();
    }
  }

  private static void fill(KeyValues table, int rows) {
    table.write(IntStream.range(0, rows).mapToObj(row -> put(row, 500)).toList());
  }

  private static Change put(long row, int length) {
    byte[] value = new byte[length];
    new Random(row).nextBytes(value);
    return new Change(Keys.of('r', row), value);
  }

  private static Change remove(long row) {
    return new Change(Keys.of('r', row), null);
  }

  private static List<Long> rows(KeyValueReader reader, byte[] from, byte[] to) {
    List<Long> rows = new ArrayList<>();
    try (KeyValueReader.Scan scan = reader.scan(from, to)) {
      while (scan.next()) {
        rows.add(Keys.number(scan.key(), 0));
      }
    }
    return rows;
  }
}
