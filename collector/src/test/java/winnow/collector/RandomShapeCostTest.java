package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import winnow.model.IdSet;
import winnow.model.log.CollectorRecord;
import winnow.model.log.Notice;

/** Random large shapes cost a bounded number of rows an object. {@code -Dforests=N} tries more. */
class RandomShapeCostTest {
  private static final int SIZE = 20_000;

  /** Most shapes take under 10. Many trees that each just outgrow a quick sweep take the most. */
  private static final long MOST_ROWS_EACH = 40;

  private final Scene scene = new Scene(1, ShapeCostTest.LIMITS);

  /**
   * Trees that are detached together.
   *
   * @param interleaved whether the trees' ids alternate
   * @param extraLinks references between random objects of a tree, for each hundred objects
   * @param queuedEvery one in so many objects is a candidate
   * @param keptEvery one in so many trees has a random object linked again as all fall due
   */
  record Forest(
      int seed,
      int trees,
      int fanOut,
      boolean parentPointers,
      boolean interleaved,
      int extraLinks,
      int queuedEvery,
      int keptEvery) {
    static Forest draw(int seed) {
      Random random = new Random(new Random(seed).nextLong());
      return new Forest(
          seed,
          oneOf(random, 1, 3, 10, 50),
          oneOf(random, 1, 2, 10, SIZE),
          random.nextInt(4) > 0,
          random.nextBoolean(),
          oneOf(random, 0, 0, 5, 100),
          oneOf(random, 1, 1, 10, 100),
          oneOf(random, 1, 2));
    }

    private static int oneOf(Random random, int... choices) {
      return choices[random.nextInt(choices.length)];
    }
  }

  static Forest[] forests() {
    return IntStream.range(0, Integer.getInteger("forests", 12))
        .mapToObj(Forest::draw)
        .toArray(Forest[]::new);
  }

  @ParameterizedTest
  @MethodSource("forests")
  void noCandidateSearchesAllOfItsTree(Forest forest) {
    Random random = new Random(forest.seed());
    long[][] trees = plant(forest, random);
    long folder = scene.plant(ROOT, 2, 1, false)[1];

    scene.ledger.append(new Notice.Pause("so that all falls due at once"));
    scene.edit().unlink(ROOT, Arrays.stream(trees).mapToLong(ids -> ids[0]).toArray()).commit();
    IdSet queued = new IdSet();
    Arrays.stream(trees)
        .flatMapToLong(Arrays::stream)
        .filter(_ -> random.nextInt(forest.queuedEvery()) == 0)
        .forEach(queued::add);
    scene.ledger.append(new CollectorRecord.Suspect(queued));
    scene.world.runFor(2 * SmallLedger.GRACE_MS);
    for (int tree = 0; tree < trees.length; tree += forest.keptEvery()) {
      scene.edit().link(folder, anyOf(trees[tree], random)).commit();
    }
    scene.ledger.append(new Notice.Resume());

    scene.settle();
    assertThat(scene.counter("index_rows_read")).isLessThanOrEqualTo(MOST_ROWS_EACH * SIZE);
    scene.assertIndexIsTheGraph();
  }

  private long[][] plant(Forest forest, Random random) {
    int size = SIZE / forest.trees();
    long[][] trees = new long[forest.trees()][size];
    for (int i = 0; i < trees.length * size; i++) {
      long id = i % 500 == 0 ? scene.farId() : scene.nearId();
      if (forest.interleaved()) {
        trees[i % trees.length][i / trees.length] = id;
      } else {
        trees[i / size][i % size] = id;
      }
    }
    Scene.Edit edit = scene.edit();
    for (long[] ids : trees) {
      edit.link(ROOT, ids[0]);
      for (int i = 1; i < size; i++) {
        long above = ids[(i - 1) / forest.fanOut()];
        edit.link(above, ids[i])
            .link(ids[i], forest.parentPointers() ? new long[] {above} : new long[0]);
      }
      for (int i = 0; i < size * forest.extraLinks() / 100; i++) {
        edit.link(anyOf(ids, random), anyOf(ids, random));
      }
    }
    edit.commit();
    return trees;
  }

  private static long anyOf(long[] ids, Random random) {
    return ids[random.nextInt(ids.length)];
  }
}
