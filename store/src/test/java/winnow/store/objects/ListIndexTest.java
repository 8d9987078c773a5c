package winnow.store.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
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

  @Test
  void anExcerptEditsItsIdsAsTheWholeListDoes() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      long ids = 1 + random.nextLong(1L << random.nextInt(1, 24));
      long[] stored = random.longs(random.nextInt(3_000), 0, ids).toArray();
      long[] some =
          LongStream.concat(LongStream.of(stored).limit(9), random.longs(9, 0, ids)).toArray();
      LongOpenHashSet wanted = new LongOpenHashSet(some);
      EditableList whole = new EditableList(stored);
      List<OldList.Change> earlier = new ArrayList<>();
      for (int i = random.nextInt(8); i > 0; i--) {
        earlier.add(changeOf(whole, someEdit(random, whole.toArray(), some)));
        whole.apply(earlier.getLast());
      }
      var excerpt =
          new EditableList(
              ListExcerpt.read(Header.wideRow(stored), OldList.Net.of(earlier), wanted), wanted, 1);

      for (int i = 0; i < 10; i++) {
        Api.Edit edit = someEdit(random, some, some);
        assertThat(excerpt.effectOf(edit, 1))
            .usingRecursiveComparison()
            .isEqualTo(whole.effectOf(edit, 1));
        long[] added = Longs.concat(changeOf(whole, edit).added(), new long[] {ids + i});
        var change = new OldList.Change(added, changeOf(whole, edit).dropped());
        assertThat(excerpt.apply(change)).usingRecursiveComparison().isEqualTo(whole.apply(change));
      }
    }
  }

  @Test
  void anExcerptOfAWideListIsSmall() {
    byte[] row = Header.wideRow(LongStream.range(0, 1_000_000).toArray());

    ListIndex excerpt =
        ListExcerpt.read(row, OldList.Net.of(List.of()), LongOpenHashSet.of(700_000));

    assertThat(excerpt.width()).isEqualTo(1_000_000);
    assertThat(excerpt.get(699_999)).isEqualTo(699_999);
    assertThat(excerpt.bytes()).isLessThan(1_000);
  }

  private static Api.Edit someEdit(Random random, long[] toDrop, long[] toAdd) {
    return new Api.Edit(1, someOf(random, toAdd), someOf(random, toDrop));
  }

  private static long[] someOf(Random random, long[] ids) {
    return ids.length == 0
        ? ids
        : random.ints(random.nextInt(4), 0, ids.length).mapToLong(at -> ids[at]).toArray();
  }

  private static OldList.Change changeOf(EditableList list, Api.Edit edit) {
    StoreCalls.Effect effect = list.effectOf(edit, 1);
    return new OldList.Change(effect.added(), effect.dropped());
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
