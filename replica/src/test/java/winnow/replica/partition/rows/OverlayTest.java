package winnow.replica.partition.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.world.World;

class OverlayTest {
  @Test
  void readsLikeOneSortedMapWhateverIsSavedFrozenOrCached() {
    World world = new World(1);
    RandomGenerator random = world.random();
    KeyValues table = world.host("a").disk().openKeyValues("rows");
    Overlay overlay = new Overlay(world.host("a").newLoop("rows"), table, () -> 2_000);
    ArrayDeque<Overlay.Layer> frozen = new ArrayDeque<>();
    NavigableMap<Long, Integer> lengths = new TreeMap<>();

    for (int step = 0; step < 20_000; step++) {
      long number = random.nextLong(100, 160);
      byte[] key = Keys.of('k', number);
      int dice = random.nextInt(100);
      if (dice < 50) {
        lengths.put(number, dice % 4);
        overlay.put(key, new byte[dice % 4]);
      } else if (dice < 90) {
        lengths.remove(number);
        overlay.delete(key);
      } else if (dice < 94) {
        frozen.add(overlay.freeze());
      } else if (!frozen.isEmpty()) {
        table.write(frozen.remove().changes());
        overlay.dropOldest();
      }
      byte[] value = overlay.get(Keys.of('k', number + 1));
      assertThat(value == null ? null : value.length).isEqualTo(lengths.get(number + 1));
      assertThat(scan(overlay, number - 9, number + 9))
          .containsExactlyEntriesOf(lengths.subMap(number - 9, number + 9));
    }
  }

  @Test
  void scansBringEachRowAndEachAbsenceIntoMemory() {
    World world = new World(1);
    Loop loop = world.host("a").newLoop("rows");
    KeyValues table = world.host("a").disk().openKeyValues("rows");
    Map<Long, Integer> lengths = Map.of(1L, 1, 2L, 0, 3L, 3, 4L, 70_000, 7L, 7, 8L, 8, 9L, 9);
    lengths.forEach(
        (number, length) ->
            table.write(List.of(new KeyValues.Change(Keys.of('k', number), new byte[length]))));
    world.machine("a").disk().cache().evict(100);
    Overlay overlay = new Overlay(loop, table, () -> 2_000);
    List<Long> wanted = List.of(0L, 1L, 2L, 4L, 5L, 7L, 8L);

    loop.spawn(
        () -> overlay.readAheadByScans(wanted.stream().map(it -> Keys.of('k', it)).toList()));
    world.runFor(1_000);

    for (long number : wanted) {
      byte[] value = overlay.get(Keys.of('k', number));
      assertThat(value == null ? null : value.length).isEqualTo(lengths.get(number));
    }
    assertThat(world.machine("a").disk().cache().missesOnLoops()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRowThatChangesWhileItIsReadAheadKeepsItsNewValue(boolean byScan) {
    for (boolean saved : new boolean[] {false, true}) {
      World world = new World(1);
      Loop loop = world.host("a").newLoop("rows");
      KeyValues table = world.host("a").disk().openKeyValues("rows");
      byte[] key = Keys.of('k', 1);
      table.write(List.of(new KeyValues.Change(key, new byte[1])));
      world.machine("a").disk().cache().evict(100);
      Promise<Boolean> delivered = new Promise<>();
      Overlay overlay =
          new Overlay(
              loop,
              table,
              () -> 2_000,
              (all, read) -> {
                read.accept(all);
                return delivered;
              });
      loop.spawn(
          byScan
              ? () -> overlay.readAheadByScans(List.of(key))
              : () -> overlay.readAhead(() -> overlay.get(key)));
      world.runFor(10);

      overlay.put(key, new byte[2]);
      if (saved) {
        table.write(overlay.freeze().changes());
        overlay.dropOldest();
      }
      delivered.complete(true);
      world.runFor(10);

      assertThat(world.machine("a").disk().cache().misses()).isOne();
      assertThat(overlay.get(key)).hasSize(2);
    }
  }

  private static Map<Long, Integer> scan(Rows rows, long from, long to) {
    Map<Long, Integer> found = new LinkedHashMap<>();
    try (KeyValueReader.Scan scan = rows.scan(Keys.of('k', from), Keys.of('k', to))) {
      while (scan.next()) {
        assertThat(found.put(Keys.number(scan.key(), 0), scan.value().length)).isNull();
      }
    }
    return found;
  }
}
