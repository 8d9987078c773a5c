package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.collector.index.CollectorTuning;
import winnow.model.log.JudgeRecord;
import winnow.model.log.Notice;
import winnow.world.RequestNames;

/** What follows a commit in a backlog does not make its verdict dearer. */
class BacklogBoundsTest {
  private static final int SMALL_EPOCH_BYTES = 160_000;

  /** The judge holds the replies of all partitions at once. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repliesDoNotGrowWithTheLaterChangesOfHubs(boolean hubsLoseTheirSupport) {
    assertThat(largestReply(400, hubsLoseTheirSupport))
        .isBetween(1L, largestReply(100, hubsLoseTheirSupport) * 3 / 2);
  }

  @Test
  void anEditThatFillsAnEpochIsNotDecodedForEveryRow() {
    int filling = SMALL_EPOCH_BYTES / (2 * Long.BYTES);
    assertThat(allocatedBeforeAnEditOf(filling * 11 / 10))
        .isLessThan(2 * allocatedBeforeAnEditOf(filling / 2));
  }

  /** Both backlogs are longer than an epoch. */
  @Test
  void noPassOfATangleReadsMoreForALongerBacklog() {
    assertThat(mostRowsForAVerdict(2_400)).isBetween(1L, mostRowsForAVerdict(600) * 2);
  }

  private static long mostRowsForAVerdict(int commits) {
    Scene scene = paused(100, 10_000);
    RandomTangle tangle = new RandomTangle(scene, 3, 500);
    tangle.change(500);
    judgeThrough(scene, scene.ledger.position());
    tangle.change(commits);
    long most = 0;
    for (long last = scene.ledger.position(); scene.ledger.verdicts.judged().through() < last; ) {
      long before = scene.counter("index_rows_read");
      judgeThrough(scene, scene.ledger.verdicts.judged().through() + 1);
      most = Math.max(most, scene.counter("index_rows_read") - before);
    }
    return most;
  }

  /** A page is dropped, and then more are published that show the same assets. */
  private static long largestReply(int publications, boolean hubsLoseTheirSupport) {
    Scene scene = paused(1_000, 2 << 20);
    long[] assets = LongStream.generate(scene::farId).limit(100).toArray();
    long[] pages = {scene.nearId(), scene.nearId()};
    Scene.Edit creation = scene.edit().link(ROOT, pages[0]).link(pages[0], assets);
    LongStream.of(assets).forEach(creation::link);
    creation.commit();
    scene.edit().link(ROOT, pages[1]).link(pages[1], assets).commit();
    judgeThrough(scene, scene.ledger.position());
    Scene.NODES.forEach(node -> scene.world.machine(node).pause());
    scene.edit().unlink(ROOT, pages[hubsLoseTheirSupport ? 0 : 1]).commit();
    long dropped = scene.ledger.position();
    for (int i = 0; i < publications; i++) {
      long page = scene.nearId();
      scene.edit().link(ROOT, page).link(page, assets).commit();
    }
    Scene.NODES.forEach(node -> scene.world.machine(node).resume());
    LongSummaryStatistics bytes = new LongSummaryStatistics();
    scene
        .world
        .wires()
        .watch(
            message -> {
              if (RequestNames.is("GetEvents", message.request())
                  || RequestNames.is("GetRows", message.request())) {
                bytes.accept(message.bytes());
              }
            });
    judgeThrough(scene, dropped);
    return bytes.getMax();
  }

  /** The documents have lower ids than the list, and are written again after its edit. */
  private static long allocatedBeforeAnEditOf(int references) {
    Scene scene = paused(50_000, SMALL_EPOCH_BYTES);
    long folder = scene.nearId();
    long[] documents = LongStream.generate(scene::nearId).limit(1_000).toArray();
    long list = scene.nearId();
    long[] items = LongStream.generate(scene::nearId).limit(references).toArray();
    Scene.Edit creation = scene.edit().link(ROOT, folder, list).link(folder, documents).link(list);
    LongStream.concat(LongStream.of(documents), LongStream.of(items)).forEach(creation::link);
    creation.link(ROOT, items).commit();
    judgeThrough(scene, scene.ledger.position());
    scene.world.wires().drop(message -> RequestNames.is("GetEvents", message.request()));
    scene.edit().unlink(ROOT, folder).commit();
    long dropped = scene.ledger.position();
    scene.edit().link(list, items).commit();
    Scene.Edit rewriting = scene.edit();
    LongStream.of(documents).forEach(rewriting::link);
    rewriting.commit();
    scene.world.runFor(1_000);
    scene.world.wires().heal();
    long before = allocated();
    judgeThrough(scene, dropped);
    return allocated() - before;
  }

  private static Scene paused(int quickRows, int epochBytes) {
    var limits =
        new CollectorTuning(64, 256, 2_048, 1_024, quickRows, 2_048, 8_192, 1_024, epochBytes);
    Scene scene = new Scene(1, limits);
    scene.ledger.append(new Notice.Pause("only the judge's work is counted"));
    return scene;
  }

  private static void judgeThrough(Scene scene, long tid) {
    scene.world.runUntil(
        () ->
            scene.ledger.log.getLast().record() instanceof JudgeRecord.Verdict verdict
                && verdict.result().through() >= tid);
  }

  private static long allocated() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }
}
