package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import winnow.collector.index.CollectorTuning;
import winnow.model.codec.Codec;
import winnow.model.log.Entry;
import winnow.model.log.JudgeRecord;
import winnow.model.log.Notice;
import winnow.model.log.SweepRecord;

/**
 * Runs of commits that are each too large for an ordinary pass. The oracle checks every size and
 * mark. {@code -Druns=N} tries more random ones.
 */
class CommitRunsTest {
  private static final int USUAL_SHARE = 16;
  private static final int SWEPT_EARLY = 64;
  private static final int PASS_ROWS = 1_000;
  private static final int FOLDERS = 30;

  private Scene scene = scene(1, Codec.SCHEMA);

  @Test
  void eachCommitKeepsItsSizeAndItsTop() {
    List<long[]> folders = folders(FOLDERS, 40);
    List<Long> commits = deleteUnseen(folders);

    assertThat(scene.counter("commits_judged_alone")).isEqualTo(2);
    assertThat(verdicts().flatMap(it -> it.orphans().stream()))
        .hasSize(FOLDERS - 2)
        .allSatisfy(
            found -> {
              long[] folder = folders.get(commits.indexOf(found.commit()));
              assertThat(found.top()).isEqualTo(folder[0]);
              assertThat(found.ids().toArray()).containsExactly(folder);
            });
  }

  @Test
  void aSetThatAPassFoundIsStillProposedAsItWasMarked() {
    deleteUnseen(folders(FOLDERS, 200));
    long before = scene.counter("index_rows_read");
    reclaimAll();

    assertThat(scene.counter("commits_judged_alone")).isEqualTo(2);
    assertThat(scene.counter("index_rows_read") - before).isLessThan(3L * FOLDERS * 200 / 2);
    assertThat(records(SweepRecord.Close.class))
        .hasSize(FOLDERS)
        .allSatisfy(close -> assertThat(close.handover().searched()).isNotEmpty());
  }

  @Test
  void beforeTheUpgradeIsFinalizedSuchSetsAreJudgedAlone() {
    scene = scene(1, 6);
    deleteUnseen(folders(FOLDERS, SWEPT_EARLY / 2));
    assertThat(scene.counter("commits_judged_alone")).isEqualTo(2);

    deleteUnseen(folders(FOLDERS, SWEPT_EARLY));
    assertThat(scene.counter("commits_judged_alone")).isEqualTo(2 + FOLDERS);
  }

  @Test
  void commitsThatEmptyAFolderShareAPassToo() {
    List<long[]> folders = new ArrayList<>();
    for (int i = 0; i < FOLDERS; i++) {
      folders.add(scene.plant(ROOT, 300, 300, false));
    }
    unseen(() -> folders.forEach(ids -> scene.edit().unlink(ids[0], ids).commit()));

    assertThat(scene.counter("commits_judged_alone")).isEqualTo(2);
    reclaimAll();
  }

  @Test
  void aRunOfCommitsThatFitNoPassWastesFewRows() {
    List<long[]> folders = folders(10, 2 * PASS_ROWS);
    long before = scene.counter("index_rows_read");
    deleteUnseen(folders);

    assertThat(scene.counter("index_rows_read") - before)
        .isLessThan(2L * 10 * folders.getFirst().length);
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("runs", 10));
  }

  /** Folders of many sizes share objects, and are cut, pasted and edited among small commits. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aRandomRunIsJudgedExactly(int seed) {
    scene = scene(seed, Codec.SCHEMA);
    var random = new SplittableRandom(seed);
    List<long[]> folders = new ArrayList<>();
    for (int i = 0; i < FOLDERS; i++) {
      int size = 1 + random.nextInt(1 << random.nextInt(4, 10));
      folders.add(scene.plant(ROOT, size, 1 + random.nextInt(80), random.nextBoolean()));
    }
    for (int burst = 0; burst < 3; burst++) {
      unseen(() -> IntStream.range(0, 60).forEach(_ -> edit(folders, random)));
    }

    assertThat(verdicts().filter(it -> !it.searched().isEmpty())).isNotEmpty();
    reclaimAll();
    scene.assertEachObjectIsSupported();
  }

  private void edit(List<long[]> folders, SplittableRandom random) {
    long[] folder = folders.get(random.nextInt(folders.size()));
    long[] other = folders.get(random.nextInt(folders.size()));
    long member = folder[random.nextInt(folder.length)];
    long stranger = other[random.nextInt(other.length)];
    switch (random.nextInt(10)) {
      case 0, 1, 2, 3 -> scene.edit().unlink(ROOT, folder[0]).commit();
      case 4, 5 -> scene.edit().link(ROOT, folder[0]).commit();
      case 6 -> scene.edit().link(member, stranger).commit();
      case 7 -> scene.edit().unlink(member, scene.graph.refs(member)).commit();
      case 8 -> scene.edit().unlink(ROOT, folder[0]).link(stranger, folder[0]).commit();
      default -> scene.plant(member, 1 + random.nextInt(40), 3, true);
    }
  }

  private List<long[]> folders(int count, int size) {
    List<long[]> folders =
        Stream.generate(() -> scene.plant(ROOT, size, 8, true)).limit(count).toList();
    unseen(() -> scene.edit().link(ROOT).commit());
    return folders;
  }

  private List<Long> deleteUnseen(List<long[]> folders) {
    List<Long> commits = new ArrayList<>();
    unseen(
        () -> {
          for (long[] folder : folders) {
            scene.edit().unlink(ROOT, folder[0]).commit();
            commits.add(scene.ledger.position());
          }
        });
    return commits;
  }

  /** Makes commits while the judge sees nothing, and waits for their verdicts. */
  private void unseen(Runnable commits) {
    Scene.NODES.forEach(node -> scene.world.machine(node).pause());
    commits.run();
    long last = scene.ledger.position();
    Scene.NODES.forEach(node -> scene.world.machine(node).resume());
    scene.world.runUntil(() -> scene.ledger.verdicts.judged().through() >= last);
    scene.world.runFor(100);
  }

  private void reclaimAll() {
    scene.ledger.append(new Notice.Resume());
    scene.settle();
    scene.assertIndexIsTheGraph();
  }

  private Stream<JudgeRecord.Verdict> verdicts() {
    return records(JudgeRecord.Verdict.class);
  }

  private <T> Stream<T> records(Class<T> kind) {
    return scene.ledger.log.stream().map(Entry::record).filter(kind::isInstance).map(kind::cast);
  }

  private static Scene scene(long seed, int clusterVersion) {
    CollectorTuning usual = CollectorTuning.STANDARD;
    var limits =
        new CollectorTuning(
            64,
            256,
            USUAL_SHARE,
            1_024,
            PASS_ROWS,
            2_048,
            8_192,
            1_024,
            2 << 20,
            usual.paging(),
            usual.searching(),
            usual.sweeping(),
            new CollectorTuning.Early(SWEPT_EARLY, 4, 120_000),
            usual.spreading(),
            usual.storage());
    Scene scene = new Scene(seed, limits, clusterVersion);
    scene.ledger.append(new Notice.Pause("what is cut off must be there to be linked again"));
    return scene;
  }
}
