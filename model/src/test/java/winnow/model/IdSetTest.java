package winnow.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.codec.Codec;

class IdSetTest {
  private static final long[] EDGES = {
    0, 4_096, 1L << 31, 1L << 32, 14_000_000_000L, Long.MAX_VALUE - 40
  };

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void agreesWithASortedSetAroundEveryBoundary(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    NavigableSet<Long> left = draw(random);
    NavigableSet<Long> right = draw(random);
    IdSet a = setOf(left);
    IdSet b = setOf(right);

    assertThat(a.toArray()).containsExactly(array(left.stream()));
    assertThat(a.and(b).toArray()).containsExactly(array(left.stream().filter(right::contains)));
    assertThat(a.without(b).toArray())
        .containsExactly(array(left.stream().filter(id -> !right.contains(id))));
    assertThat(a.intersects(a.without(b))).isTrue();
    assertThat(b.intersects(a.without(b))).isFalse();
    for (long from : right) {
      assertThat(a.next(from)).isEqualTo(Objects.requireNonNullElse(left.ceiling(from), -1L));
    }
    List<Long> blocks = new ArrayList<>();
    a.forEachBlock(id -> blocks.add(Ids.block(id)));
    assertThat(blocks).isEqualTo(left.stream().map(Ids::block).distinct().toList());

    IdSet rejoined = new IdSet();
    a.byPartition(5)
        .forEach(
            (partition, share) -> {
              share.forEach(id -> assertThat(Ids.partition(id, 5)).isEqualTo(partition));
              rejoined.addAll(share);
            });
    assertThat(rejoined).isEqualTo(a);
    assertThat(Codec.of(IdSet.class).decode(Codec.of(IdSet.class).encode(a))).isEqualTo(a);

    IdSet rest = a.copy();
    rest.removeAll(b);
    assertThat(rest).isEqualTo(a.without(b));
    left.forEach(rest::remove);
    assertThat(rest.isEmpty()).isTrue();

    for (long last : new long[] {0, 63, 64, a.last() / 2, a.last() - 1, Long.MAX_VALUE}) {
      long through = Math.max(0, last);
      assertThat(a.copy().takeThrough(through).toArray())
          .containsExactly(array(left.stream().filter(id -> id <= through)));
    }
    assertThat(a.take(150).toArray()).containsExactly(array(left.stream().limit(150)));
    assertThat(a.toArray()).containsExactly(array(left.stream().skip(150)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30, 10_000})
  void denseSetsComeBackAsTheirRuns(int longestRun) {
    SplittableRandom random = new SplittableRandom(longestRun);
    IdSet oneByOne = new IdSet();
    for (long id = 0; id < 300_000; id += random.nextInt(3)) {
      for (int left = 1 + random.nextInt(longestRun); left > 0; left--) {
        oneByOne.add(id++);
      }
    }
    IdSet fromRuns = new IdSet();
    oneByOne.forEachRun(fromRuns::addRun);
    assertThat(fromRuns).isEqualTo(oneByOne);
    assertThat(Codec.of(IdSet.class).encode(fromRuns))
        .isEqualTo(Codec.of(IdSet.class).encode(oneByOne));
    assertThat(Codec.of(IdSet.class).decode(Codec.of(IdSet.class).encode(fromRuns)))
        .isEqualTo(oneByOne);
  }

  /** Work that is quadratic in the ids would not end here. */
  @Test
  void aMillionScatteredIdsGoThroughEveryOperation() {
    long[] ids = new SplittableRandom(1).longs(1_000_000, 0, Long.MAX_VALUE).toArray();
    IdSet set = IdSet.of(ids);
    Arrays.sort(ids);

    LongStream.Builder blocks = LongStream.builder();
    set.forEachBlock(blocks);
    assertThat(Arrays.equals(blocks.build().toArray(), ids)).isTrue();

    IdSet rest = Codec.of(IdSet.class).decode(Codec.of(IdSet.class).encode(set));
    while (!rest.isEmpty()) {
      IdSet few = rest.take(3);
      assertThat(set.and(few)).isEqualTo(few);
      set.removeAll(few);
    }
    assertThat(set.isEmpty()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {300_000, 20_000_000, Long.MAX_VALUE})
  void aSetOfManyLeavesAgreesWithASortedSetThroughRandomChanges(long range) {
    SplittableRandom random = new SplittableRandom(range);
    NavigableSet<Long> model = new TreeSet<>();
    IdSet set = new IdSet();
    for (int step = 0; step < 300; step++) {
      long from = random.nextLong(range / 2);
      Set<Long> some =
          new TreeSet<>(random.longs(random.nextInt(3_000), from, range).boxed().toList());
      model.tailSet(from).stream().limit(random.nextInt(1_500)).forEach(some::add);
      switch (random.nextInt(7)) {
        case 0, 1 -> {
          set.addAll(setOf(some));
          model.addAll(some);
        }
        case 2, 3 -> some.forEach(id -> assertThat(set.add(id)).isEqualTo(model.add(id)));
        case 4 -> {
          set.removeAll(setOf(some));
          model.removeAll(some);
        }
        case 5 -> some.forEach(id -> assertThat(set.remove(id)).isEqualTo(model.remove(id)));
        default ->
            set.take(random.nextInt(2_000))
                .forEach(id -> assertThat(id).isEqualTo(model.pollFirst()));
      }
      assertThat(set.size()).isEqualTo(model.size());
      assertThat(set.next(from)).isEqualTo(Objects.requireNonNullElse(model.ceiling(from), -1L));
      assertThat(Arrays.equals(set.toArray(), array(model.stream()))).isTrue();
    }
  }

  @Test
  void scatteredIdsTakeAFewBytesEach() {
    IdSet set = new IdSet();
    new SplittableRandom(1).longs(100_000, 0, 1L << 61).forEach(set::add);

    assertThat(set.bytes()).isLessThan(12 * set.size());
    assertThat(set.copy().bytes()).isLessThan(9 * set.size());
  }

  @Test
  void consecutiveBlocksSpreadEvenly() {
    int[] blocks = new int[24];
    for (long block = 0; block < 2_400; block++) {
      blocks[Ids.partition(block << Ids.BLOCK_BITS, blocks.length)]++;
    }
    assertThat(Arrays.stream(blocks).boxed()).allMatch(count -> count >= 97 && count <= 103);
  }

  private static NavigableSet<Long> draw(SplittableRandom random) {
    NavigableSet<Long> ids = new TreeSet<>();
    for (int i = 0; i < 400; i++) {
      ids.add(Math.max(0, EDGES[random.nextInt(EDGES.length)] + random.nextInt(-40, 41)));
    }
    return ids;
  }

  private static IdSet setOf(Set<Long> ids) {
    return IdSet.of(array(ids.stream()));
  }

  private static long[] array(Stream<Long> ids) {
    return ids.mapToLong(Long::longValue).toArray();
  }
}
