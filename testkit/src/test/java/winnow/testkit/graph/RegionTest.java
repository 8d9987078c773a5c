package winnow.testkit.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RegionTest {
  private static final long FIRST_ID = 1_000;
  private static final long PARENT = 1;
  private static final long HUB = 2;

  private static Region.Plan plan(Shape shape) {
    return new Region.Plan(shape, 30_000, 7, new Bodies(11, Bodies.Sizes.SMALL));
  }

  private static Region region(Shape shape) {
    return plan(shape).at(position -> FIRST_ID + position, PARENT, HUB);
  }

  @ParameterizedTest
  @EnumSource
  void eachForestsTopReachesAllOfItAndNothingElse(Shape shape) {
    for (Forest forest : region(shape).forests()) {
      var refs = new HashMap<Long, long[]>();
      for (long number = 0; number < forest.size(); number++) {
        refs.put(forest.id(number), forest.refs(number, forest.revision(number)));
      }
      var reached = new HashSet<>(Set.of(PARENT, HUB));
      for (var next = new ArrayDeque<>(List.of(forest.top())); !next.isEmpty(); ) {
        long id = next.pop();
        if (reached.add(id)) {
          Arrays.stream(refs.get(id)).forEach(next::push);
        }
      }
      assertThat(reached.size() - 2L).isEqualTo(forest.size());
    }
  }

  @Test
  void theForestsShareTheIdsAndTheSubjectLiesInRunsOf10To50() {
    Region region = region(Shape.TREE);
    var subject = new BitSet();
    var all = new BitSet();
    LongStream.range(0, region.subject().foliage())
        .forEach(number -> subject.set((int) region.subject().id(number)));
    region
        .forests()
        .forEach(
            forest ->
                LongStream.range(0, forest.size())
                    .forEach(number -> all.set((int) forest.id(number))));

    assertThat((long) all.cardinality())
        .isEqualTo(region.size())
        .isEqualTo(all.length() - FIRST_ID)
        .isEqualTo(plan(Shape.TREE).ids());
    var runs = new TreeSet<Integer>();
    for (int at = subject.nextSetBit(0);
        at >= 0;
        at = subject.nextSetBit(subject.nextClearBit(at))) {
      runs.add(subject.nextClearBit(at) - at);
    }
    assertThat(List.of(runs.first(), runs.last())).containsExactly(10, 50);
  }

  @Test
  void theRealMixOfBodiesHasItsStatedMean() {
    var bodies = new Bodies(5, Bodies.Sizes.REAL);
    double mean =
        LongStream.range(0, 2_000_000).map(id -> bodies.length(id, 0)).average().orElseThrow();
    assertThat(mean).isBetween(4_200.0, 4_400.0);
  }
}
