package winnow.collector.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.collector.index.trash.Mark;
import winnow.model.IdSet;
import winnow.model.Rank;
import winnow.runtime.Counters;

class RowTableTest {
  private static final int IDS = 20_000;
  private static final long FAR = Long.MAX_VALUE / 1_000_000;

  private final Unbuffered stored = new Unbuffered();

  @ParameterizedTest
  @CsvSource({
    "0, 1",
    "60000, 1",
    "200000, 1",
    "10000000, 1",
    "0, 9000000000000",
    "60000, 9000000000000"
  })
  void itReadsLikeOneMapAndAFlushStoresAllOfIt(int cacheBytes, long stride) {
    var limits = new CollectorTuning(1, 1, 1, 1, 1, 1, 1, 1, cacheBytes);
    var table = new RowTable(stored, limits, new Counters(), _ -> null);
    var random = new SplittableRandom(cacheBytes);
    NavigableMap<Long, Long> uses = new TreeMap<>();

    for (long tid = 1; tid <= 2_000; tid++) {
      long first = random.nextLong(IDS);
      long end = first + (random.nextInt(10) == 0 ? 400 : 3);
      int action = random.nextInt(3);
      int links = random.nextInt(10) == 0 ? 60 : 1;
      for (long id = first * stride; id < end * stride; id += stride) {
        Row row = table.get(id);
        assertThat(row == null ? null : row.used()).as("row %d", id).isEqualTo(uses.get(id));
        if (action == 0) {
          table.put(row(id, tid, links));
          uses.put(id, tid);
        } else if (action == 1) {
          table.remove(id);
          uses.remove(id);
        }
      }
      if (tid % 20 == 0) {
        IdSet ids = new IdSet();
        random.longs(random.nextInt(600), first, first + 900).forEach(id -> ids.add(id * stride));
        IdSet dead =
            IdSet.of(LongStream.of(ids.toArray()).filter(_ -> random.nextInt(9) > 0).toArray());
        Map<Long, Long> expected = new TreeMap<>(uses);
        expected.keySet().removeIf(id -> !dead.contains(id));
        Map<Long, Long> removed = new TreeMap<>();
        while (!ids.isEmpty()) {
          table.purgeBlock(
              ids, dead, random.nextBoolean(), row -> removed.put(row.id(), row.used()));
        }
        assertThat(removed).isEqualTo(expected);
        uses.keySet().removeAll(removed.keySet());
      }
      if (tid % 200 == 0) {
        table.flush();
        assertThat(flushed(0)).isEqualTo(uses);
        assertThat(flushed(first * stride)).isEqualTo(uses.tailMap(first * stride));
        table =
            random.nextBoolean() ? table : new RowTable(stored, limits, new Counters(), _ -> null);
      }
    }
  }

  @Test
  void farApartIdsShareBlocksAndBlocksJoinAsRowsGo() {
    RowTable table = filled();
    assertThat(stored.keys('m', 'm')).isLessThanOrEqualTo(2 * IDS / 256);

    LongStream.range(0, IDS).filter(i -> i % 100 != 0).forEach(i -> table.remove(i * FAR));
    table.flush();

    assertThat(flushed(0)).hasSize(IDS / 100);
    assertThat(stored.keys('m', 'm')).isLessThanOrEqualTo(4);
  }

  @Test
  void onlyReadsInTheOrderOfIdsReadAhead() {
    filled();
    Counters counters = new Counters();
    LongAdder read = counters.get("index_blocks_read");
    var table = new RowTable(stored, CollectorTuning.STANDARD, counters, _ -> null);

    LongStream.of(9_000, 7_000, 8_000, 5_000, 6_000).forEach(i -> table.get(i * FAR));
    assertThat(read.sumThenReset()).isEqualTo(5);

    long from = 0;
    for (int block = 0; block < 6; block++) {
      from = table.idsOfBlock(from, _ -> {});
    }
    assertThat(read.sum()).isBetween(7L, 12L);
  }

  @Test
  void aPassReadsAheadAlthoughOtherRowsAreReadInBetween() {
    filled();
    Counters counters = new Counters();
    var table = new RowTable(stored, CollectorTuning.STANDARD, counters, _ -> null);

    long from = 0;
    for (int block = 0; block < 6; block++) {
      from = table.idsOfBlock(from, _ -> {});
      table.get((IDS - 1_000L * block) * FAR);
    }

    assertThat(counters.get("index_blocks_read").sum()).isGreaterThan(12);
  }

  @Test
  void aLoneChangeRewritesNoBlock() {
    RowTable table = filled();
    stored.bytesPut = 0;

    table.put(row(5_000 * FAR, 2, 1));
    table.remove(9_000 * FAR);
    table.flush();

    assertThat(stored.bytesPut).isLessThan(100);
  }

  private RowTable filled() {
    var table = new RowTable(stored, CollectorTuning.STANDARD, new Counters(), _ -> null);
    LongStream.range(0, IDS).forEach(i -> table.put(row(i * FAR, 1, 1)));
    table.flush();
    return table;
  }

  private NavigableMap<Long, Long> flushed(long from) {
    NavigableMap<Long, Long> uses = new TreeMap<>();
    List<Row> rows = new ArrayList<>();
    RowTable.scan(stored, from, rows::add);
    rows.forEach(row -> uses.put(row.id(), row.used()));
    assertThat(uses).hasSize(rows.size());
    return uses;
  }

  private static Row row(long id, long used, int links) {
    Links out = new Links(LongStream.range(0, links).map(i -> i * 1_000).toArray(), 0);
    return new Row(id, 1, used, 0, out, Links.NONE, Hints.NONE, Rank.OLD, 0, Mark.NONE);
  }
}
