package winnow.store.objects;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
}
