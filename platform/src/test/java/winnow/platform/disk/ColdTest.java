package winnow.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import winnow.runtime.DataFile;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.NotInMemory;

/** Reads that may not wait give the right answer or none. */
class ColdTest extends Stored {
  private static final int ROWS = 20_000;

  @Test
  void aMissPassesNeitherForAnAbsentRowNorForAnOlderOne() {
    KeyValues table = reopenedTableOfTwoLevels();
    Random random = new Random(1);
    int misses = 0;
    for (int i = 0; i < ROWS; i++) {
      int number = random.nextInt(ROWS);
      byte[] key = Keys.of('r', number);
      try {
        assertThat(cached(table).get(key)).isEqualTo(newest(number));
      } catch (NotInMemory miss) {
        misses++;
        assertThat(miss.readFrom(table)).isEqualTo(newest(number));
        assertThat(cached(table).get(key)).isEqualTo(newest(number));
      }
    }
    assertThat(misses).isGreaterThan(100);
  }

  @Test
  void aMissDoesNotPassForTheEndOfAScan() {
    KeyValues table = reopenedTableOfTwoLevels();
    List<Long> found = new ArrayList<>();
    int misses = 0;
    for (boolean ended = false; !ended; ) {
      found.clear();
      try (var scan = cached(table).scan(Keys.of('r', 0), Keys.of('r', 3_000))) {
        while (scan.next()) {
          found.add(Keys.number(scan.key(), 0));
          assertThat(scan.value()).isEqualTo(newest(found.getLast()));
        }
        ended = true;
      } catch (NotInMemory miss) {
        assertThat(++misses).isLessThan(8);
        miss.readFrom(table);
      }
    }
    assertThat(misses).isPositive();
    assertThat(found).hasSize(2_000);
  }

  @Test
  void aFileGivesItsBytesOrNoneUntilTheyHaveBeenRead() {
    byte[] bytes = new byte[300_000];
    new Random(1).nextBytes(bytes);
    try (DataFile file = disk.openFile("files/segment")) {
      file.write(5, ByteBuffer.wrap(bytes));
      assertThat(file.readIfInMemory(5, bytes.length)).isEqualTo(bytes);
      file.sync();
      disk.dropFromPageCache("files");

      byte[] early = file.readIfInMemory(5, bytes.length);

      assertThat(early == null || Arrays.equals(early, bytes)).isTrue();
      assertThat(file.read(5, bytes.length)).isEqualTo(bytes);
    }
  }

  private static KeyValueReader cached(KeyValues table) {
    return ((RocksTable) table).cached();
  }

  /** The upper level replaces a third of the rows, and removes a third. */
  private KeyValues reopenedTableOfTwoLevels() {
    try (KeyValues table = disk.openKeyValues("rows")) {
      table.write(
          LongStream.range(0, ROWS)
              .mapToObj(it -> new KeyValues.Change(Keys.of('r', it), new byte[100]))
              .toList());
      table.compact(Keys.of('r'), Keys.after('r'));
      table.write(
          LongStream.range(0, ROWS)
              .filter(it -> it % 3 != 0)
              .mapToObj(it -> new KeyValues.Change(Keys.of('r', it), newest(it)))
              .toList());
    }
    close();
    open();
    return disk.openKeyValues("rows");
  }

  private static byte @Nullable [] newest(long number) {
    return number % 3 == 2 ? null : new byte[100 + (int) (number % 3)];
  }
}
