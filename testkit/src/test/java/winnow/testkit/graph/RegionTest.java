package winnow.testkit.graph;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import winnow.model.Ids;
import winnow.testkit.graph.layout.Layout;

class RegionTest {
  private static final long FIRST_ID = 1_000;
  private static final long PARENT = 1;
  private static final long HUB = 2;

  private static Region.Plan plan(Shape shape, Layout layout) {
    return new Region.Plan(shape, 30_000, layout, 3, new Bodies(11, Bodies.Sizes.SMALL));
  }

  private static Region region(Shape shape, Layout layout) {
    return plan(shape, layout).at(layout.ids(11, FIRST_ID), PARENT, HUB);
  }

  /** The lengths of the runs in which consecutive objects of the subject have consecutive ids. */
  private static IntSummaryStatistics runs(Layout layout) {
    Forest subject = region(Shape.TREE, layout).subject();
    var lengths = new ArrayList<Integer>();
    for (long number = 1, start = 0; number < subject.foliage(); number++) {
      if (subject.id(number) != subject.id(number - 1) + 1) {
        lengths.add((int) (number - start));
        start = number;
      }
    }
    return lengths.stream().mapToInt(length -> length).summaryStatistics();
  }

  @ParameterizedTest
  @EnumSource
  void eachForestsTopReachesAllOfItAndNothingElse(Shape shape) {
    Region region = region(shape, Layout.AGED);
    for (Forest forest : region.forests()) {
      var refs = new HashMap<Long, long[]>();
      for (long number = 0; number < forest.size(); number++) {
        refs.put(forest.id(number), forest.refs(number, forest.revision(number)));
      }
      var reached = new HashSet<>(Set.of(PARENT, HUB));
      if ((shape == Shape.SUBTREE || shape == Shape.DOCUMENTS) && forest.equals(region.subject())) {
        Forest live = region.neighbours();
        LongStream.range(0, live.size()).map(live::id).forEach(reached::add);
      }
      long outside = reached.size();
      for (var next = new ArrayDeque<>(List.of(forest.top())); !next.isEmpty(); ) {
        long id = next.pop();
        if (reached.add(id)) {
          Arrays.stream(refs.get(id)).forEach(next::push);
        }
      }
      assertThat(reached.size() - outside).isEqualTo(forest.size());
    }
  }

  @Test
  void aSubtreeHasParentPointersAndOneInTenOfItsObjectsRefersToALiveOne() {
    Region region = region(Shape.SUBTREE, Layout.AGED);
    Forest subject = region.subject();
    Forest neighbours = region.neighbours();
    var live = LongOpenHashSet.toSet(LongStream.range(0, neighbours.size()).map(neighbours::id));
    int sharing = 0;
    for (long number = 0; number < subject.foliage(); number++) {
      long[] refs = region.last(subject, number).refs();
      assertThat(refs).contains(subject.id(subject.above(number)));
      sharing += Arrays.stream(refs).anyMatch(live::contains) ? 1 : 0;
    }
    assertThat(sharing).isEqualTo(3_000);
    assertThat(neighbours.foliage()).isEqualTo(3 * subject.foliage());
  }

  @Test
  void eachDocumentIsAComponentWithAPictureThatIsNearerToItThanToItsLivePage() {
    Region region = region(Shape.DOCUMENTS, Layout.AGED);
    var pictures = new HashSet<Long>();
    for (long head = 0; head < region.subject().foliage(); head += 30) {
      Region.Member picture = null;
      for (long number = head; number < head + 30; number++) {
        assertThat(region.last(region.subject(), region.subject().above(number)).refs())
            .contains(region.subject().id(number));
        for (long id : region.last(region.subject(), number).refs()) {
          Region.Member referent = region.at(id - FIRST_ID);
          if (!referent.inSubject()) {
            picture = referent;
          } else if (head % 3_000 > 0) {
            assertThat(referent.number()).isBetween(head, head + 29);
          }
        }
      }
      long number = Objects.requireNonNull(picture).number();
      assertThat(region.last(region.neighbours(), number).refs()).isEmpty();
      assertThat(depth(region.neighbours(), number))
          .isGreaterThan(depth(region.subject(), head + 29) + 15);
      pictures.add(number);
    }
    assertThat(pictures).hasSize(1_000);
  }

  private static int depth(Forest forest, long number) {
    return number == forest.foliage() ? 0 : 1 + depth(forest, forest.above(number));
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "SPARSE")
  void everyPositionHoldsAnObjectWithTheNextId(Layout layout) {
    Region region = region(Shape.TREE, layout);
    assertThat(region.size()).isEqualTo(plan(Shape.TREE, layout).ids());
    for (long position = 0; position < region.size(); position++) {
      Region.Member member = region.at(position);
      assertThat(member.number()).isBetween(0L, member.forest().size() - 1);
      assertThat(member.id()).isEqualTo(FIRST_ID + position);
    }
  }

  @Test
  void eachLayoutHasItsStatedRuns() {
    IntSummaryStatistics young = runs(Layout.YOUNG);
    assertThat(List.of(young.getMin(), young.getMax())).containsExactly(10, 50);
    IntSummaryStatistics aged = runs(Layout.AGED);
    assertThat(aged.getMin()).isEqualTo(1);
    assertThat(aged.getMax()).isBetween(20, 35);
    assertThat(aged.getAverage()).isBetween(5.9, 6.1);
    assertThat(runs(Layout.SHUFFLED).getAverage()).isLessThan(1.01);
  }

  @ParameterizedTest
  @EnumSource(names = {"AGED", "SHUFFLED"})
  void oneBranchLiesInEveryBlockAndEveryBlockIsAQuarterDead(Layout layout) {
    Region region = region(Shape.TREE, layout);
    for (long block = 0; block < region.size() / 4_096; block++) {
      List<Region.Member> dead =
          LongStream.range(block * 4_096, (block + 1) * 4_096)
              .mapToObj(region::at)
              .filter(Region.Member::inSubject)
              .toList();
      assertThat(dead).hasSizeBetween(650, 1_400).anyMatch(member -> member.number() < 3_000);
    }
  }

  @Test
  void sparseIdsShareNoBlockAndUseAll61Bits() {
    Region region = region(Shape.TREE, Layout.SPARSE);
    long[] ids = LongStream.range(0, region.size()).map(at -> region.at(at).id()).toArray();
    assertThat(Arrays.stream(ids).map(Ids::block).distinct().count()).isEqualTo(region.size());
    assertThat(Arrays.stream(ids).max().orElseThrow()).isBetween(15L << 57, FIRST_ID + (1L << 61));
  }

  @Test
  void theRealMixOfBodiesHasItsStatedMean() {
    var bodies = new Bodies(5, Bodies.Sizes.REAL);
    double mean =
        LongStream.range(0, 2_000_000).map(id -> bodies.length(id, 0)).average().orElseThrow();
    assertThat(mean).isBetween(4_200.0, 4_400.0);
  }
}
