package winnow.replica.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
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
