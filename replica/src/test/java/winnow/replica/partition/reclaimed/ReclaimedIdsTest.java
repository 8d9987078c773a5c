package winnow.replica.partition.reclaimed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.replica.partition.rows.Overlay;
import winnow.runtime.Host;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;
import winnow.runtime.RowPage;
import winnow.world.World;

class ReclaimedIdsTest {
  private static final int PARTITIONS = 7;

  private int reads;

  @Test
  void passesOverFarApartIdsSeeEveryAdditionAndLookFewUp() {
    Random random = new Random(1);
    long[] all = random.longs(20_000, 0, 1L << 61).sorted().toArray();
    Overlay rows = newRows();
    ReclaimedIds reclaimed = new ReclaimedIds(counting(rows));
    IdSet model = new IdSet();
    for (int pass = 0; pass < 5; pass++) {
      for (int i = 0; i < all.length; i++) {
        assertThat(reclaimed.contains(all[i])).isEqualTo(model.contains(all[i]));
        if (random.nextInt(200) == 0) {
          IdSet ahead = IdSet.of(random.ints(10, i, all.length).mapToLong(at -> all[at]).toArray());
          reclaimed.add(ahead, 1, rows);
          model.addAll(ahead);
        }
      }
    }
    assertThat(reads).isLessThan(2 * all.length);
  }

  @Test
  void addingManyBitmapsKeepsWhatTheyHadAndLooksFewUpUnlessOthersLieBetween() {
    Overlay rows = newRows();
    IdSet model = new IdSet();
    for (int step : new int[] {2, 3, 100}) {
      IdSet ids = new IdSet();
      for (long block = 0; block < 6_000; block += step) {
        for (int offset = step % 8; offset < 2_000; offset += 8) {
          ids.add((block << Ids.BLOCK_BITS) + offset);
        }
      }
      reads = 0;
      new ReclaimedIds(counting(rows)).add(ids, 1, rows);
      model.addAll(ids);

      assertThat(reads).isBetween(step == 100 ? 50 : 1, step == 100 ? 70 : 10);
      assertThat(new ReclaimedIds(rows).from(0, 6_000)).isEqualTo(model);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ascending", "descending", "shuffled"})
  void blocksThatAreAllReclaimedTakeNoRoomInWhateverOrderTheyGo(String order) {
    Overlay rows = newRows();
    ReclaimedIds reclaimed = new ReclaimedIds(rows);
    List<Long> starts = ownBlocks(20_000);
    switch (order) {
      case "descending" -> Collections.reverse(starts);
      case "shuffled" -> Collections.shuffle(starts, new Random(1));
      default -> {}
    }
    for (long mask : new long[] {1, 0x5555555555555555L, ~2L, -1}) {
      for (long start : starts) {
        IdSet ids = new IdSet();
        LongStream.range(0, 64).forEach(word -> ids.addWord(start / 64 + word, mask));
        reclaimed.add(ids, PARTITIONS, rows);
      }
    }

    assertThat(all(rows).bytes()).isLessThan(30);
    assertThat(new ReclaimedIds(rows).from(0, 20_000).size()).isEqualTo(4_096L * starts.size());
    for (long id = 77; id < 20_100L << Ids.BLOCK_BITS; id += 4_096) {
      assertThat(reclaimed.contains(id))
          .isEqualTo(Ids.partition(id, PARTITIONS) == 3 && Ids.block(id) < 20_000);
    }
  }

  @Test
  void aHashedIdTakesUnderEightBytes() {
    Overlay rows = newRows();
    ReclaimedIds reclaimed = new ReclaimedIds(rows);
    Random random = new Random(1);
    for (int i = 0; i < 2_000; i++) {
      reclaimed.add(IdSet.of(random.longs(10, 0, 1L << 61).toArray()), 1, rows);
    }

    assertThat(all(rows).bytes()).isLessThan(8 * 20_000);
    assertThat(all(rows).rows()).hasSizeLessThan(200);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void itAgreesWithASetWhateverIsAddedToTheBitmapsOfAnEarlierRelease(int seed) {
    Random random = new Random(seed);
    List<Long> starts = ownBlocks(150);
    Overlay rows = newRows();
    IdSet model = new IdSet();
    for (long start : starts.subList(4, 9)) {
      rows.put(Keys.of(ReclaimedIds.KIND, Ids.block(start)), new byte[] {6});
      model.addRun(start + 1, 2);
    }
    ReclaimedIds reclaimed = new ReclaimedIds(rows);
    for (int round = 0; round < 40; round++) {
      Overlay earlier = newRows();
      all(rows).rows().forEach(row -> earlier.put(row.key(), row.value()));
      IdSet before = model.copy();
      for (int i = 0; i < 4; i++) {
        IdSet ids = someOf(starts, random);
        assertThat(reclaimed.among(ids)).isEqualTo(ids.and(model));
        assertThat(LongStream.of(ids.toArray()).filter(reclaimed::contains).toArray())
            .isEqualTo(ids.and(model).toArray());
        reclaimed.add(ids, PARTITIONS, rows);
        model.addAll(ids);
      }

      long from = random.nextLong(starts.getLast());
      assertThat(new ReclaimedIds(rows).from(0, 1_000)).isEqualTo(model);
      assertThat(reclaimed.from(from, 3)).isEqualTo(model.slice(from, Integer.MAX_VALUE, 3));
      IdSet lacking = new IdSet();
      ReclaimedIds old = new ReclaimedIds(earlier);
      all(rows).rows().forEach(row -> old.forEachLacking(row, lacking::addAll));
      assertThat(lacking).isEqualTo(model.without(before));
    }
  }

  @Test
  void aRowThatLeavesTheCacheBeforeItIsWrittenLosesNothing() {
    Overlay rows = newRows();
    IdSet model =
        IdSet.of(LongStream.range(0, 60_000).map(i -> (4 * i) << Ids.BLOCK_BITS).toArray());
    new ReclaimedIds(rows).add(model, 1, rows);
    for (long round = 20; round >= 0; round--) {
      ReclaimedIds reclaimed = new ReclaimedIds(rows);
      assertThat(reclaimed.among(model).size()).isEqualTo(model.size());

      // The first block halves the lowest row, the second reads one half, and the third the other.
      IdSet ids = new IdSet();
      long first = 4 * round + 1;
      LongStream.range(0, 100).forEach(i -> ids.add((first << Ids.BLOCK_BITS) + 2 * i));
      LongStream.range(0, 200).forEach(i -> ids.add(((first + 1) << Ids.BLOCK_BITS) + 2 * i));
      ids.add((first + 400) << Ids.BLOCK_BITS);
      reclaimed.add(ids, 1, rows);
      model.addAll(ids);

      assertThat(reclaimed.among(ids).size()).isEqualTo(ids.size());
      assertThat(model.without(new ReclaimedIds(rows).among(model)).size()).isZero();
    }
  }

  private static IdSet someOf(List<Long> starts, Random random) {
    IdSet ids = new IdSet();
    for (int blocks = random.nextInt(4); blocks >= 0; blocks--) {
      long start = starts.get(random.nextInt(starts.size()));
      switch (random.nextInt(10)) {
        case 0 -> ids.addRun(start, 4_096);
        case 1, 2 -> ids.addRun(start + random.nextInt(1_096), 3_000);
        default -> random.ints(random.nextInt(90), 0, 4_096).forEach(it -> ids.add(start + it));
      }
    }
    return ids;
  }

  /** The first ids of one partition's blocks, among so many. */
  private static List<Long> ownBlocks(int blocks) {
    return LongStream.range(0, blocks)
        .mapToObj(block -> block << Ids.BLOCK_BITS)
        .filter(id -> Ids.partition(id, PARTITIONS) == 3)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static Overlay newRows() {
    Host host = new World(1).host("a");
    return new Overlay(host.newLoop("rows"), host.disk().openKeyValues("rows"), () -> 0);
  }

  private static RowPage all(KeyValueReader rows) {
    return RowPage.read(rows, new byte[0], Integer.MAX_VALUE);
  }

  private KeyValueReader counting(KeyValueReader rows) {
    return new KeyValueReader() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        reads++;
        return rows.get(key);
      }

      @Override
      public Scan scan(byte[] from, byte[] to) {
        reads++;
        return rows.scan(from, to);
      }
    };
  }
}
