package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;

/** A judge that is far behind still takes many commits in each batch. */
class BacklogCostTest {
  private static final int DOCUMENTS = 40;
  private static final int COMMITS = 12_000;

  private final Scene scene =
      new Scene(1, new CollectorTuning(64, 256, 2_048, 1_024, 3_000, 2_048, 8_192, 1_024, 2 << 20));

  @Test
  void aFewDocumentsThatWereMovedAgainAndAgainWhileTheCollectorsWereDown() {
    long[] folders = scene.plant(ROOT, 7, 6, false);
    long[] documents = LongStream.generate(scene::farId).limit(DOCUMENTS).toArray();
    for (long document : documents) {
      scene.edit().link(folders[0], document).link(document).commit();
    }
    scene.settle();
    Scene.NODES.forEach(scene::crash);

    for (int i = 0; i < COMMITS; i++) {
      int from = i / DOCUMENTS % folders.length;
      long document = documents[i % DOCUMENTS];
      scene
          .edit()
          .unlink(folders[from], document)
          .link(folders[(from + 1) % folders.length], document)
          .commit();
    }
    scene.edit().unlink(ROOT, folders[0]).commit();
    Scene.NODES.forEach(scene::restart);
    scene.settle();

    assertThat(scene.graph.reclaimed().size()).isEqualTo(folders.length + DOCUMENTS);
    assertThat(scene.counter("judge_rounds")).isBetween(1L, COMMITS / 20L);
  }

  @Test
  void aPointerThatJumpedAboutALargeRingCostsAFewWalksOfIt() {
    long[] ring = LongStream.generate(scene::nearId).limit(10_000).toArray();
    Scene.Edit creation = scene.edit().link(ROOT, ring[0]);
    for (int i = 0; i < ring.length; i++) {
      creation.link(ring[i], ring[(i + 1) % ring.length]);
    }
    creation.commit();
    scene.settle();

    for (int entry : new Random(1).ints(40, 0, ring.length).toArray()) {
      scene.edit().unlink(ROOT, ring).link(ROOT, ring[entry]).commit();
    }
    scene.settle();

    assertThat(scene.counter("index_rows_read")).isLessThan(10L * ring.length);
  }
}
