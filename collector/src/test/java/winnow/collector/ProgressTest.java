package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.collector.index.CollectorTuning;
import winnow.collector.search.SearchCalls;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.log.CollectorRecord;

/**
 * Legal graphs on which a sweep could fail for ever, raise a false alarm, or keep a small orphan
 * waiting.
 */
class ProgressTest {
  private final Scene scene = new Scene();
  private final long holder = scene.plant(ROOT, 1, 1, false)[0];

  /** The way down the list stays out of partition 0 for longer than that keeps a trail. */
  @Test
  void aWayDownEndsThoughAPartitionHasForgottenIt() {
    long[] folder = scene.plant(holder, 11, 10, false);
    int links = 60_000;
    liveList(links, i -> i < 2 || i >= links - 2 ? 0 : 1 + i % 2, folder[1]);

    scene.edit().unlink(holder, folder[0]).commit();
    scene.settle();

    assertThat(scene.graph.reclaimed().size()).isEqualTo(10);
    assertThat(scene.counter("sweeps_retried")).isZero();
  }

  /** The folder has too many referrers for a quick sweep, and the document hangs from the list. */
  @ParameterizedTest
  @ValueSource(strings = {"early, folder first", "early", "folder first", "document first"})
  void aSmallOrphanDoesNotWaitForTheWalkOfALiveList(String how) {
    scene.ledger.early = how.contains("early");
    long[] both = {idIn(0), scene.nearId()};
    long folder = both[how.contains("folder first") ? 0 : 1];
    long document = both[how.contains("folder first") ? 1 : 0];
    Scene.Edit edit = scene.edit().link(holder, both).link(document);
    for (int i = 0; i < 100; i++) {
      long page = scene.nearId();
      edit.link(folder, page).link(page, folder);
    }
    edit.commit();
    liveList(20_000, i -> i % Scene.PARTITIONS, document);

    scene.edit().unlink(holder, both).commit();
    scene.world.runFor(SmallLedger.GRACE_MS + 4_000);

    assertThat(scene.graph.reclaimed().size()).isEqualTo(101);
    assertThat(scene.counter("ranks_lowered")).as("the walk is still on its way").isZero();
    scene.settle();
    scene.assertIndexIsTheGraph();
  }

  @Test
  void aSmallSetDoesNotWaitForTheWalkFromALiveObjectThatItHolds() {
    long[] folder = scene.plant(holder, 102, 101, true);
    scene.edit().unlink(folder[1], folder[0]).commit();
    liveList(20_000, i -> i % Scene.PARTITIONS, folder[1]);

    scene.edit().unlink(holder, folder[0]).commit();
    scene.world.runFor(SmallLedger.GRACE_MS + 4_000);

    assertThat(scene.graph.reclaimed().size()).isEqualTo(101);
  }

  /** The documents all hang from the end of the list, and come before the folder in their job. */
  @Test
  void aSmallOrphanDoesNotWaitBehindCandidatesThatWaitForAWalk() {
    long end = idIn(1);
    long[] documents = LongStream.generate(() -> idIn(0)).limit(5).toArray();
    long folder = idIn(0);
    Scene.Edit edit = scene.edit().link(holder, end, folder).link(holder, documents);
    LongStream.of(documents).forEach(document -> edit.link(end, document).link(document));
    for (int i = 0; i < 100; i++) {
      long page = scene.nearId();
      edit.link(folder, page).link(page, folder);
    }
    edit.commit();
    liveList(20_000, i -> i % Scene.PARTITIONS, end);
    scene.world.wires().delay(message -> message.reply() == null ? 20 : 0);
    scene.edit().unlink(holder, end).commit();
    scene.world.runFor(SmallLedger.GRACE_MS + 20_000);

    scene.edit().unlink(holder, folder).unlink(holder, documents).commit();
    scene.world.runFor(SmallLedger.GRACE_MS + 240_000);

    assertThat(scene.counter("ranks_lowered")).as("the walk is still on its way").isZero();
    assertThat(scene.graph.reclaimed().size()).isEqualTo(101);
  }

  /** A request that read them all would time out, and so would every one that repeated it. */
  @Test
  void noRequestReadsTheReferencesOfManyWideRows() {
    CollectorTuning limits =
        new CollectorTuning(64, 256, 2_048, 16_384, 50_000, 1_024, 131_072, 16_384, 2 << 20);
    Scene small = new Scene(1, limits);
    int width = 4_096;
    long[] files = small.plant(ROOT, width, width, false);
    long[] folder = small.plant(ROOT, 65, 64, false);
    IdSet manifests = IdSet.of(Arrays.copyOfRange(folder, 1, folder.length));
    manifests.forEach(manifest -> small.edit().link(manifest, files).commit());
    small.settle();
    List<Long> read = new ArrayList<>();
    small
        .world
        .wires()
        .watch(
            message -> {
              if (message.reply() instanceof SearchCalls.Followed reply
                  && ((SearchCalls.Follow) message.request()).along()
                      == SearchCalls.Along.ORPHANS) {
                read.add(reply.visited().and(manifests).size() * width);
              }
            });

    small.edit().unlink(ROOT, folder[0]).commit();
    small.settle();

    assertThat(Collections.max(read)).isBetween(1L, 16L * limits.followRows());
    assertThat(small.graph.reclaimed()).isEqualTo(IdSet.of(folder));
    small.assertIndexIsTheGraph();
  }

  /**
   * A lagging coordinator learns from another copy of a new document that keeps its candidate. It
   * then asks about that document again, and only its own copy is left to answer.
   */
  @Test
  void aCopyOnASlowLinkRaisesNoAlarmOverAnObjectThatItHasYetToHearOf() {
    long top = idIn(0);
    long folder = idIn(1);
    scene.edit().link(holder, top).link(top, folder).link(folder, top).commit();
    scene.settle();
    String slow = Scene.NODES.getFirst();
    scene
        .world
        .wires()
        .delay(
            message ->
                message.from().equals(SmallLedger.ADDRESS) && message.to().equals(slow) ? 900 : 0);

    scene.edit().unlink(holder, top).commit();
    for (int step = 0;
        scene.ledger.log.stream()
            .noneMatch(entry -> entry.record() instanceof CollectorRecord.Rerank);
        step++) {
      if (step % 20 == 0) {
        long document = scene.nearId();
        scene.edit().link(folder, document).link(document, folder).commit();
      }
      scene.world.runFor(10);
    }
    List<String> others = Scene.NODES.subList(1, Scene.NODES.size());
    others.forEach(scene::crash);
    scene.world.runFor(3_000);

    assertThat(scene.counter("index_rows_missing")).isZero();
    others.forEach(scene::restart);
    scene.world.wires().heal();
    scene.settle();
  }

  private void liveList(int links, IntUnaryOperator partitionOf, long end) {
    Scene.Edit edit = scene.edit();
    long above = holder;
    long[] next = new long[Scene.PARTITIONS];
    for (int i = 0; i < links; i++) {
      int partition = partitionOf.applyAsInt(i);
      if (next[partition] == 0 || Ids.block(next[partition]) != Ids.block(next[partition] - 1)) {
        next[partition] = idIn(partition) + 1;
      }
      long link = next[partition]++;
      edit.link(above, link);
      above = link;
    }
    edit.link(above, end).commit();
    scene.settle();
  }

  private long idIn(int partition) {
    return LongStream.generate(scene::farId)
        .filter(id -> Ids.partition(id, Scene.PARTITIONS) == partition)
        .findFirst()
        .orElseThrow();
  }
}
