package winnow.replica.partition.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Runs;
import winnow.world.World;

class RunBufferTest {
  private static final char KIND = 'k';

  private final World world = new World(1);
  private final KeyValues table = world.host("a").disk().openKeyValues("rows");
  private boolean packs = true;
  private Overlay rows = open();
  private int tableWrites;

  @ParameterizedTest
  @ValueSource(ints = {3, 40, 600})
  void readsLikeASortedMapThroughSavesCrashesAndBothForms(int stepsASave) {
    RandomGenerator random = world.random();
    NavigableMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);
    NavigableMap<byte[], byte[]> saved = new TreeMap<>(model);
    rows.put(Keys.of('l', 1), new byte[1]);
    for (int step = 0; step < 6_000; step++) {
      long number = step / 20 + random.nextLong(random.nextBoolean() ? 8 : 300);
      byte[] key = anyKey(random, number);
      if (random.nextInt(5) < 3) {
        byte[] value = new byte[random.nextInt(200) == 0 ? 5_000 : random.nextInt(40)];
        random.nextBytes(value);
        model.put(key, value);
        rows.put(key, value);
      } else {
        model.remove(key);
        rows.delete(key);
      }
      if (random.nextInt(stepsASave) == 0) {
        packs = random.nextInt(4) > 0;
        save();
        saved = new TreeMap<>(model);
      } else if (random.nextInt(4 * stepsASave) == 0) {
        rows = open();
        model = new TreeMap<>(saved);
      }
      byte[] from = anyKey(random, number + random.nextLong(3));
      byte[] to = anyKey(random, number + random.nextLong(3, 9));
      assertThat(rows.get(from)).isEqualTo(model.get(from));
      assertThat(scan(rows, from, to)).isEqualTo(listed(model.subMap(from, true, to, false)));
    }
    save();
    assertThat(scan(new Runs(table), Keys.of(KIND), Keys.after(KIND))).isEqualTo(listed(model));
  }

  @Test
  void rowsThatWaitInTurnCostTheTableAFewWritesAndLeaveNothing() {
    int count = 20_000;
    int waiting = 5_000;
    for (int i = 0; i < count + waiting; i++) {
      if (i < count) {
        rows.put(Keys.of(KIND, i), new byte[16]);
      }
      if (i >= waiting) {
        rows.delete(Keys.of(KIND, i - waiting));
      }
      if (i % 1_000 == 999) {
        save();
      }
    }
    assertThat(tableWrites).isBetween(1, count / 100);
    assertThat(scan(table, Keys.of(KIND), Keys.after(KIND))).isEmpty();
  }

  @Test
  void beforeItMayPackTheTableHasTheRowsAsTheyAre() {
    packs = false;
    for (int i = 0; i < 100; i++) {
      rows.put(Keys.of(KIND, i), new byte[] {(byte) i});
    }
    List<String> put = scan(rows, Keys.of(KIND), Keys.after(KIND));
    save();
    assertThat(scan(table, Keys.of(KIND), Keys.after(KIND))).hasSize(100).isEqualTo(put);
  }

  private Overlay open() {
    Overlay opened = new Overlay(world.host("a").newLoop("rows"), table, () -> 2_000);
    opened.keepInRuns(KIND, () -> packs);
    return opened;
  }

  private void save() {
    List<KeyValues.Change> changes = rows.freeze().changes();
    tableWrites += changes.size();
    table.write(changes);
    rows.dropOldest();
  }

  private static byte[] anyKey(RandomGenerator random, long number) {
    return random.nextBoolean() ? Keys.of(KIND, number) : Keys.of(KIND, number, random.nextLong(2));
  }

  private static List<String> scan(KeyValueReader reader, byte[] from, byte[] to) {
    List<String> found = new ArrayList<>();
    try (KeyValueReader.Scan scan = reader.scan(from, to)) {
      while (scan.next()) {
        found.add(text(scan.key(), scan.value()));
      }
    }
    return found;
  }

  private static List<String> listed(NavigableMap<byte[], byte[]> model) {
    return model.entrySet().stream().map(row -> text(row.getKey(), row.getValue())).toList();
  }

  private static String text(byte[] key, byte[] value) {
    return HexFormat.of().formatHex(key) + "=" + Arrays.hashCode(value);
  }
}
