package winnow.replica.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.runtime.Host;
import winnow.runtime.KeyValueReader;
import winnow.world.World;

class ReclaimedIdsTest {
  private int reads;

  @Test
  void passesOverFarApartIdsSeeEveryAdditionAndLookFewUp() {
    Random random = new Random(1);
    long[] all = random.longs(20_000, 0, 1L << 61).sorted().toArray();
    Host host = new World(1).host("a");
    Overlay rows = new Overlay(host.newLoop("rows"), host.disk().openKeyValues("rows"), () -> 0);
    ReclaimedIds reclaimed = new ReclaimedIds(counting(rows));
    IdSet model = new IdSet();
    for (int pass = 0; pass < 5; pass++) {
      for (int i = 0; i < all.length; i++) {
        assertThat(reclaimed.contains(all[i])).isEqualTo(model.contains(all[i]));
        if (random.nextInt(200) == 0) {
          IdSet ahead = IdSet.of(random.ints(10, i, all.length).mapToLong(at -> all[at]).toArray());
          reclaimed.add(ahead, rows);
          model.addAll(ahead);
        }
      }
    }
    assertThat(reads).isLessThan(2 * all.length);
  }

  @Test
  void addingManyBlocksKeepsWhatTheyHadAndLooksFewUpUnlessOthersLieBetween() {
    Host host = new World(1).host("a");
    Overlay rows = new Overlay(host.newLoop("rows"), host.disk().openKeyValues("rows"), () -> 0);
    IdSet model = new IdSet();
    for (int step : new int[] {2, 3, 100}) {
      IdSet ids = new IdSet();
      for (long block = 0; block < 6_000; block += step) {
        ids.add((block << Ids.BLOCK_BITS) + step);
      }
      reads = 0;
      new ReclaimedIds(counting(rows)).add(ids, rows);
      model.addAll(ids);

      assertThat(reads).isBetween(step == 100 ? 50 : 1, step == 100 ? 70 : 10);
      assertThat(new ReclaimedIds(rows).from(0, 6_000)).isEqualTo(model);
    }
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
