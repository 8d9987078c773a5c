package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.collector.index.CollectorTuning;
import winnow.model.log.Notice;

/** A judge that is far behind still takes many commits in each batch. */
class BacklogCostTest {
  private static final int DOCUMENTS = 40;
  private static final int COMMITS = 12_000;

  private Scene scene = withPassesOf(3_000);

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

  /** Each cut is too large for a batch, which finds that out only by walking it. */
  @Test
  void longChainsThatWereCutAgainAndAgain() {
    long[] links = LongStream.generate(scene::nearId).limit(25_000).toArray();
    Scene.Edit creation = scene.edit().link(ROOT, links[0]);
    for (int i = 1; i < links.length; i++) {
      creation.link(links[i - 1], links[i]).link(links[i]);
    }
    creation.commit();
    scene.settle();

    for (int at = links.length - 2_500; at > 0; at -= 2_500) {
      scene.edit().unlink(links[at - 1], links[at]).commit();
    }
    scene.settle();

    assertThat(scene.counter("judge_rounds")).isLessThan(400);
  }

  /** The large ones fit a pass of 3,000 rows, so only the first two are then judged alone. */
  @ParameterizedTest
  @CsvSource({"2048, 12", "3000, 2"})
  void smallDetachesAmongLargeOnesAreNotListedAgainForEachOfThose(int passRows, int alone) {
    scene = withPassesOf(passRows);
    long[] folders =
        LongStream.generate(() -> scene.plant(ROOT, 2_200, 2_200, false)[0]).limit(12).toArray();
    long[] parents = scene.plant(ROOT, 600, 600, false);
    long[] documents = LongStream.of(parents).map(id -> scene.plant(id, 1, 1, false)[0]).toArray();
    scene.settle();
    Scene.NODES.forEach(scene::crash);

    for (int i = 0; i < documents.length; i++) {
      if (i < folders.length) {
        scene.edit().unlink(ROOT, folders[i]).commit();
      }
      scene.edit().unlink(parents[i], documents[i]).commit();
      scene.world.runFor(20);
    }
    scene.ledger.append(new Notice.Pause("only the judge's rows are counted"));
    long before = scene.counter("index_rows_read");
    Scene.NODES.forEach(scene::restart);
    scene.world.runFor(20_000);

    assertThat(scene.counter("commits_judged_alone")).isEqualTo(alone);
    assertThat(scene.counter("index_rows_read") - before).isLessThan(35_000);
  }

  @Test
  void aPointerThatJumpedAboutALargeRingCostsAFewWalksOfIt() {
    jumpAboutARing(10_000, 40);

    assertThat(scene.counter("index_rows_read")).isLessThan(10L * 10_000);
  }

  /**
   * Each document's second drop looked harmless when it was analysed. The verdicts on the first
   * drops then give more documents a new support than a partition remembers.
   */
  @Test
  void dropsThatEarlierVerdictsMadeHarmfulAreSeenHoweverManyThereAre() {
    Scene small = new Scene(1, new CollectorTuning(64, 256, 8, 16, 200, 64, 64, 64, 2_000));
    long[] documents = small.plant(ROOT, 40, 40, false);
    long second = small.plant(ROOT, 1, 1, false)[0];
    small.edit().link(second, Arrays.copyOfRange(documents, 1, documents.length)).commit();
    small.settle();

    for (long folder : new long[] {documents[0], second}) {
      Arrays.stream(documents).skip(1).forEach(id -> small.edit().unlink(folder, id).commit());
    }
    small.settle();

    assertThat(small.graph.reclaimed().size()).isEqualTo(documents.length - 1);
  }

  /** Judged without the commit before it, it would link the whole folder again. */
  @Test
  void aCommitThatOnlySeemsLargeStaysInItsBatch() {
    scene.ledger.append(new Notice.Pause("the folder must stay in the trash"));
    long note = scene.plant(ROOT, 1, 1, false)[0];
    long folder = scene.plant(ROOT, 2_200, 2_200, false)[0];
    scene.edit().unlink(ROOT, folder).commit();
    scene.world.runFor(2_000);
    assertThat(scene.counter("commits_judged_alone")).isOne();

    scene.edit().unlink(ROOT, note).commit();
    scene.edit().link(note, folder).commit();
    scene.ledger.append(new Notice.Resume());
    scene.settle();

    assertThat(scene.counter("commits_judged_alone")).isOne();
  }

  /** Each document hangs from two folders, which two commits drop. Neither orphans it by itself. */
  @Test
  void commitsThatDependOnEachOtherShareTheirRoundTripsToo() {
    long[] folders = scene.plant(ROOT, 201, 200, false);
    for (int i = 1; i < folders.length; i += 2) {
      scene.edit().link(folders[i + 1], scene.plant(folders[i], 4, 1, false)[0]).commit();
    }
    scene.settle();

    for (int i = 1; i < folders.length; i++) {
      scene.edit().unlink(folders[0], folders[i]).commit();
    }
    scene.settle();

    assertThat(scene.counter("judge_rounds")).isLessThan(folders.length / 4);
  }

  /** The oracle checks each verdict. */
  @Test
  void aTangleIsJudgedExactly() {
    RandomTangle tangle = new RandomTangle(scene, 1, 1_000);
    tangle.change(1_000);
    scene.settle();

    tangle.change(2_000);
    scene.settle();

    scene.assertIndexIsTheGraph();
  }

  @Test
  void theCommitsOfALargerTangleShareTheirRoundTripsAsWell() {
    int commits = 5_000;
    RandomTangle tangle = new RandomTangle(scene, 2, 5_000);
    tangle.change(commits);
    scene.settle();
    long before = scene.counter("judge_rounds");

    tangle.change(commits);
    scene.settle();

    assertThat(scene.counter("judge_rounds") - before).isLessThan(commits / 50);
  }

  /** Its rows fit a pass, which ranks it only as it is at the end. */
  @Test
  void aSmallRingNeedsNoPin() {
    jumpAboutARing(400, 500);

    assertThat(scene.counter("commits_judged_alone")).isZero();
    assertThat(scene.counter("index_rows_read")).isLessThan(10L * 400);
  }

  private static Scene withPassesOf(int rows) {
    return new Scene(
        1, new CollectorTuning(64, 256, 2_048, 1_024, rows, 2_048, 8_192, 1_024, 2 << 20));
  }

  private void jumpAboutARing(int size, int jumps) {
    long[] ring = LongStream.generate(scene::nearId).limit(size).toArray();
    Scene.Edit creation = scene.edit().link(ROOT, ring[0]);
    for (int i = 0; i < ring.length; i++) {
      creation.link(ring[i], ring[(i + 1) % ring.length]);
    }
    creation.commit();
    scene.settle();

    for (int entry : new Random(1).ints(jumps, 0, ring.length).toArray()) {
      scene.edit().unlink(ROOT, ring).link(ROOT, ring[entry]).commit();
    }
    scene.settle();
  }
}
