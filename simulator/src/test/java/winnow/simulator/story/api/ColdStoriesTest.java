package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.log.SweepRecord;
import winnow.simulator.cluster.Layout;
import winnow.simulator.story.Story;

/** The data is on a slow disk, and none of it is in memory. */
class ColdStoriesTest {
  private static final long MISS_MICROS = 5_000;
  private static final int OBJECTS = 4_000;
  private static final int IDS_A_PAGE = 16;

  private final Story story =
      new Story(1, new Layout(3, 0, 3, 3, 2, Story.PARTITIONS, Story.GRACE_MS, withSmallBlocks()));

  @Test
  void aLargeReadHoldsUpNoSmallOne() {
    long[] ids = scatteredFolder();
    chill(Role.STORE);
    long before = missesOnLoops(Role.STORE);

    var large = story.client.loop().fork(() -> story.client.read(ids, 0));
    long slowestMs = 0;
    for (int i = 1; !large.isDone(); i++) {
      long beganMs = story.world.millis();
      assertThat(story.present(ids[i])).containsExactly(ids[i]);
      slowestMs = Math.max(slowestMs, story.world.millis() - beganMs);
    }

    assertThat(slowestMs).isLessThan(50);
    assertThat(large.await().objects()).hasSize(OBJECTS);
    assertThat(missesOnLoops(Role.STORE) - before).isZero();
  }

  @Test
  void storesValidateAndApplyACommitWithoutAMissOnTheirLoops() {
    long[] ids = scatteredFolder();
    chill(Role.STORE);
    long before = missesOnLoops(Role.STORE);

    story.commit(draft -> Arrays.stream(ids).limit(500).forEach(id -> draft.link(id, ROOT)));
    story.world.runFor(1_000);

    assertThat(missesOnLoops(Role.STORE) - before).isZero();
    assertThat(story.counted("rows_read_ahead")).isGreaterThan(3 * 400);
    story.settle();
  }

  @Test
  void collectorsAnalyseJudgeAndReclaimWithHardlyAMissOnTheirLoops() {
    long[] ids = story.treeWithParentPointers(3_000, 8);
    story.treeWithParentPointers(4_000, 8);
    chill(Role.COLLECTOR);

    story.commit(draft -> IntStream.range(1, 20).forEach(i -> draft.link(ids[i * 149], ROOT)));
    story.unlink(ROOT, ids[0]);
    story.runUntil(record -> record instanceof SweepRecord.Execute);
    story.world.runFor(10_000);

    assertThat(missesOnLoops(Role.COLLECTOR)).isLessThan(story.counted("rows_read_ahead") / 10);
    assertThat(story.counted("rows_read_ahead")).isGreaterThan(400);
    story.settle();
  }

  @Test
  void aPassOverNeighbouringBlocksReadsThemByScans() {
    long[] ids = story.folder(16_000, 1);
    chill(Role.COLLECTOR);

    story.unlink(ROOT, ids[0]);
    story.runUntil(record -> record instanceof SweepRecord.Execute);

    long seeks =
        story.fleet.nodes(Role.COLLECTOR).stream()
            .mapToLong(node -> node.machine().disk().cache().seeks())
            .sum();
    // Row by row, there is a seek for each.
    assertThat(seeks).isLessThan(story.counted("rows_read_ahead") * 3 / 4);
    story.settle();
  }

  private static CollectorTuning withSmallBlocks() {
    CollectorTuning usual = CollectorTuning.STANDARD;
    return usual.with(
        new CollectorTuning.Storage(8, 8, 131_072, 2_048, 65_536, usual.storage().hinting()));
  }

  /** Each object has a page of headers to itself. The folder comes first. */
  private long[] scatteredFolder() {
    long first = story.ask(() -> story.client.allocate((long) OBJECTS * IDS_A_PAGE));
    long[] ids = LongStream.range(0, OBJECTS).map(i -> first + i * IDS_A_PAGE).toArray();
    story.commit(
        1_000,
        draft -> {
          draft.create(ids).link(ROOT, ids[0]);
          Arrays.stream(ids).skip(1).forEach(id -> draft.link(ids[0], id));
        });
    return ids;
  }

  /** A restart empties the nodes' own caches. */
  private void chill(Role role) {
    story.world.runFor(5_000);
    story.restart(story.fleet.nodes(role));
    story.world.runFor(5_000);
    story.fleet.nodes(role).forEach(node -> node.machine().disk().cache().evict(MISS_MICROS));
  }

  private long missesOnLoops(Role role) {
    return story.fleet.nodes(role).stream()
        .mapToLong(node -> node.machine().disk().cache().missesOnLoops())
        .sum();
  }
}
