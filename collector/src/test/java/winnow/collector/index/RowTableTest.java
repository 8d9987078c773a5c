package winnow.collector.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.replica.Rows;
import winnow.runtime.KeyValues;
import winnow.world.World;

class RowTableTest {
  private static final int IDS = 20_000;

  private record Unbuffered(KeyValues table) implements Rows {
    @Override
    public byte @Nullable [] get(byte[] key) {
      return table.get(key);
    }

    @Override
    public Scan scan(byte[] from, byte[] to) {
      return table.scan(from, to);
    }

    @Override
    public void put(byte[] key, byte[] value) {
      table.write(List.of(new KeyValues.Change(key, value)));
    }

    @Override
    public void delete(byte[] key) {
      table.write(List.of(new KeyValues.Change(key, null)));
    }

    @Override
    public void compact(byte[] from, byte[] to) {
      table.compact(from, to);
    }
  }

  /** Long runs of ids read whole blocks by a scan, past pages whose changes are still cached. */
  @ParameterizedTest
  @ValueSource(ints = {0, 60_000, 10_000_000})
  void itReadsLikeOneMapAndAFlushStoresAllOfIt(int cacheBytes) {
    Rows stored = new Unbuffered(new World(1).host("a").disk().openKeyValues("rows"));
    var limits = new Limits(1, 1, 1, 1, 1, 1, 1, 1, cacheBytes);
    var table = new RowTable(stored, limits);
    var random = new SplittableRandom(cacheBytes);
    NavigableMap<Long, Long> uses = new TreeMap<>();

    for (long tid = 1; tid <= 2_000; tid++) {
      long first = random.nextLong(IDS);
      long end = first + (random.nextInt(10) == 0 ? 400 : 3);
      int action = random.nextInt(3);
      for (long id = first; id < end; id++) {
        Row row = table.get(id);
        assertThat(row == null ? null : row.used()).as("row %d", id).isEqualTo(uses.get(id));
        if (action == 0) {
          table.put(
              new Row(
                  id, 1, tid, 0, Links.NONE, Links.NONE, Row.NO_HINT, Row.NO_HINT, LastDrop.NONE));
          uses.put(id, tid);
        } else if (action == 1) {
          table.remove(id);
          uses.remove(id);
        }
      }
      if (tid % 200 == 0) {
        table.flush();
        NavigableMap<Long, Long> flushed = new TreeMap<>();
        RowTable.scan(stored, 0, 2 * IDS).forEach(row -> flushed.put(row.id(), row.used()));
        assertThat(flushed).isEqualTo(uses);
        table = random.nextBoolean() ? table : new RowTable(stored, limits);
      }
    }
  }
}
