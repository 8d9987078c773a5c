package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.model.log.JudgeRecord;
import winnow.model.log.Notice;
import winnow.world.RequestNames;

/** The judge takes bounded steps, whatever waits for it. Rows that are read stand for memory. */
class JudgeMemoryTest {
  private static final int PASS_ROWS = 1_000;
  private static final int EVENTS = 1_024;
  private static final int FOLDER = 200;

  private final Scene scene = new Scene(1, limits());
  private long lastCommit;

  JudgeMemoryTest() {
    scene.ledger.append(new Notice.Pause("only the judge's work is counted"));
  }

  @Test
  void aBacklogOfFoldersIsNotFetchedAtOnce() {
    deleteUnseen(folders(100));

    assertThat(mostRowsForAVerdict()).isBetween((long) FOLDER, 5L * PASS_ROWS);
  }

  @Test
  void norAreRowsThatProveHeavy() {
    long[] assets = LongStream.generate(scene::nearId).limit(64).toArray();
    Scene.Edit creation = scene.edit().link(ROOT, assets);
    LongStream.of(assets).forEach(creation::link);
    creation.commit();
    List<long[]> folders = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      long[] folder = scene.plant(ROOT, 16, 16, false);
      Scene.Edit edit = scene.edit();
      LongStream.of(folder).skip(1).forEach(page -> edit.link(page, assets));
      edit.commit();
      folders.add(folder);
    }
    deleteUnseen(folders);

    // Each page weighs five rows, so together they are over seven passes.
    assertThat(mostRowsForAVerdict()).isBetween(16L, PASS_ROWS + 100L);
  }

  @Test
  void aJudgeThatDiedInALargePassTakesSmallerOnes() {
    List<long[]> folders = folders(200);
    deleteUnseen(folders.subList(0, 100));
    long usual = mostRowsForAVerdict();
    deleteUnseen(folders.subList(100, 200));
    for (int deaths = 0; deaths < 2; deaths++) {
      long before = scene.counter("index_rows_read");
      scene.world.runUntil(() -> scene.counter("index_rows_read") > before + usual / 3);
      restartAll();
    }

    assertThat(mostRowsForAVerdict()).isBetween((long) FOLDER, usual / 2);
  }

  /** After a restart, no change is known to be harmless without a look at its row. */
  @Test
  void aWideCommitIsNotScannedForABatch() {
    long[] objects = scene.plant(ROOT, 60 * EVENTS, 50, false);
    judgeAll();
    long list = scene.nearId();
    scene.world.wires().drop(message -> RequestNames.is("GetEvents", message.request()));
    scene.edit().link(ROOT, list).link(list, objects).commit();
    lastCommit = scene.ledger.position();
    scene.world.runFor(10_000);
    restartAll();
    scene.world.runFor(1_000);
    long before = scene.counter("index_rows_read");
    scene.world.wires().heal();

    awaitVerdict(0);
    assertThat(scene.counter("index_rows_read") - before).isBetween(1L, objects.length / 2L);
    awaitVerdict(lastCommit);
  }

  private List<long[]> folders(int count) {
    List<long[]> folders = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      folders.add(scene.plant(ROOT, FOLDER, FOLDER, false));
    }
    return folders;
  }

  /** One in each commit, while the judge sees nothing. */
  private void deleteUnseen(List<long[]> folders) {
    judgeAll();
    Scene.NODES.forEach(node -> scene.world.machine(node).pause());
    folders.forEach(folder -> scene.edit().unlink(ROOT, folder[0]).commit());
    lastCommit = scene.ledger.position();
    Scene.NODES.forEach(node -> scene.world.machine(node).resume());
  }

  private void judgeAll() {
    scene.edit().link(ROOT).commit();
    awaitVerdict(scene.ledger.position());
  }

  private long mostRowsForAVerdict() {
    LongSummaryStatistics rows = new LongSummaryStatistics();
    while (scene.ledger.verdicts.judged().through() < lastCommit) {
      long before = scene.counter("index_rows_read");
      awaitVerdict(scene.ledger.verdicts.judged().through() + 1);
      rows.accept(scene.counter("index_rows_read") - before);
    }
    return rows.getMax();
  }

  private void awaitVerdict(long tid) {
    int seen = scene.ledger.log.size();
    scene.world.runUntil(
        () ->
            scene.ledger.log.size() > seen
                && scene.ledger.log.getLast().record() instanceof JudgeRecord.Verdict verdict
                && verdict.result().through() >= tid);
  }

  private void restartAll() {
    Scene.NODES.forEach(scene::crash);
    Scene.NODES.forEach(scene::restart);
  }

  private static CollectorTuning limits() {
    CollectorTuning usual = CollectorTuning.STANDARD;
    return new CollectorTuning(
        64,
        256,
        256,
        1_024,
        PASS_ROWS,
        2_048,
        8_192,
        1_024,
        2 << 20,
        usual.paging(),
        usual.searching(),
        new CollectorTuning.Sweeping(4, 2_048, 40, 2_000, 64, EVENTS, 8),
        usual.early(),
        usual.spreading(),
        usual.storage());
  }
}
