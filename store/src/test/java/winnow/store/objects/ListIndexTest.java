package winnow.store.objects;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import winnow.model.log.DroppedLinks;
import winnow.model.message.Api;
import winnow.model.message.StoreCalls;

class ListIndexTest {
  @Test
  void itAgreesWithAPlainListThatRepeatsIds() {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      int ids = 1 + random.nextInt(300);
      var plain = new LongArrayList(random.longs(random.nextInt(200), 0, ids).toArray());
      ListIndex index = new ListIndex(plain.toLongArray());

      for (int edit = 0; edit < 40; edit++) {
        long[] removed = random.longs(random.nextInt(5), 0, ids).toArray();
        long[] added = random.longs(random.nextInt(4), 0, ids).toArray();
        plain.removeAll(new LongOpenHashSet(removed));
        plain.addElements(plain.size(), added);
        index.remove(removed);
        index.append(added);

        assertThat(index.toArray()).isEqualTo(plain.toLongArray());
        assertThat(IntStream.range(0, index.width()).mapToLong(index::get).toArray())
            .isEqualTo(plain.toLongArray());
        long id = random.nextInt(ids);
        IntArrayList places = new IntArrayList();
        index.forEachPlaceOf(id, places::add);
        assertThat(places.intStream().sorted().toArray())
            .isEqualTo(
                IntStream.range(0, plain.size()).filter(i -> plain.getLong(i) == id).toArray());
      }
    }
  }

  /** It takes under a second. Moving the first id's gaps for each of the second's took minutes. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void droppingIdsThatAlternateDoesNotStallTheStore() {
    long[] list = LongStream.range(0, 4_000_001).map(place -> place % 2).toArray();
    list[list.length - 1] = 7;
    ListIndex index = new ListIndex(list);

    index.remove(new long[] {0});
    index.remove(new long[] {1});

    assertThat(index.toArray()).containsExactly(7);
  }

  @Test
  void anEditGivesBackTheListAsItWasAndWhereItsDropsStood() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      int ids = 1 + random.nextInt(100);
      long[] before = random.longs(random.nextInt(200), 0, ids).toArray();
      EditableList list = new EditableList(before);

      for (int i = 0; i < 30; i++) {
        long[] add = random.longs(random.nextInt(5), 0, 2L * ids).toArray();
        long[] drop = random.longs(random.nextInt(5), 0, ids).toArray();
        StoreCalls.Effect effect = list.effectOf(new Api.Edit(1, add, drop), 1);
        var change = new OldList.Change(effect.added(), effect.dropped());
        var after = new LongArrayList(before);
        LongStream.of(add).filter(id -> !after.contains(id)).forEach(after::add);
        after.removeAll(new LongOpenHashSet(drop));

        OldList old = list.apply(change);

        assertThat(list.toArray()).isEqualTo(after.toLongArray());
        assertThat(effect.widthAfter()).isEqualTo(after.size());
        assertThat(old.alone(list.toArray()).own()).isEqualTo(before);
        assertThat(old.droppedIds())
            .isEqualTo(LongStream.of(before).filter(id -> !after.contains(id)).toArray());
        for (DroppedLinks.Run run : old.dropped().runs()) {
          assertThat(run.after()).isEqualTo(run.place() == 0 ? 0 : before[run.place() - 1]);
        }
        before = list.toArray();
      }
    }
  }
}
