package winnow.simulator.story.sweep;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.collector.index.block.BlockStore;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.log.CollectorRecord;
import winnow.replica.compacting.Compactor;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.MemoryDisk;
import winnow.world.RequestNames;

/** What the purge of a large set costs the collectors. */
class IndexPurgeStoriesTest {
  private static final CollectorTuning SMALL_CACHE =
      new CollectorTuning(64, 256, 256, 16_384, 50_000, 32_768, 131_072, 16_384, 50_000);

  @Test
  void theIndexIsCompactedAsItsDeadRowsGo() {
    Story story = new Story(1, new Layout(1, 0, 1, 1, 1, 1, Story.GRACE_MS, SMALL_CACHE));
    long lowest = story.ask(() -> story.client.allocate(60_000));
    // Three trees, which take runs of ten ids in turn.
    long[] ids =
        LongStream.range(0, 60_000)
            .map(i -> lowest + i / 30 * 30 + i % 3 * 10 + i / 3 % 10)
            .toArray();
    for (int first = 0; first < ids.length; first += 6_000) {
      int from = first;
      story.commit(
          draft -> {
            for (int i = from; i < from + 6_000; i++) {
              draft.create(ids[i]).link(i < 3 ? ROOT : ids[(i / 3 - 1) / 10 * 3 + i % 3], ids[i]);
            }
          });
    }
    story.unlink(ROOT, ids[0]);
    story.world.runUntil(() -> story.counted("index_dead_rows") == ids.length / 3);

    long before = story.diskBytes(Role.COLLECTOR);
    long[] most = {0};
    story.world.runUntil(
        () -> {
          most[0] = Math.max(most[0], story.diskBytes(Role.COLLECTOR));
          return story.counted("index_compactions") > 0;
        });

    assertThat(most[0]).as("the most disk use").isLessThan(before * 13 / 10);
    assertThat(story.diskBytes(Role.COLLECTOR)).isLessThan(before * 8 / 10);
    assertThat(story.counted("index_dead_rows")).isZero();
    assertThat(story.ask(story.client::unjudgedAudit).examples()).isEmpty();
  }

  @Test
  void theIndexLosesTheRowsOfOneObjectInForty() {
    Story story = new Story(1, new Layout(1, 0, 1, 1, 1, 1, Story.GRACE_MS, SMALL_CACHE));
    story.world.tune(new Compactor.Tuning(0));
    int objects = 60_000;
    long lowest = story.ask(() -> story.client.allocate(objects));
    long top = story.child(ROOT);
    for (long first = lowest; first < lowest + objects; first += 6_000) {
      long from = first;
      story.commit(
          draft -> {
            for (long run = from; run < from + 6_000; run += 6) {
              draft.create(run).link((run - lowest) / 6 % 40 == 0 ? top : ROOT, run);
              for (long id = run + 1; id < run + 6; id++) {
                draft.create(id).link(run, id);
              }
            }
          });
    }
    story.world.runFor(10 * Story.GRACE_MS);
    long before = blockBytes(story);

    story.unlink(ROOT, top);
    story.world.runUntil(() -> story.counted("index_dead_rows") > 0);
    story.world.runUntil(() -> story.counted("index_dead_rows") == 0);
    story.world.runFor(10_000);

    assertThat(story.counted("index_compactions")).isPositive();
    assertThat(blockBytes(story)).isLessThan(before * 98 / 100);
    assertThat(story.ask(story.client::unjudgedAudit).examples()).isEmpty();
  }

  /** The size of the one collector's blocks and deltas. It restarts that collector. */
  private static long blockBytes(Story story) {
    Node collector = story.fleet.nodes(Role.COLLECTOR).getFirst();
    collector.machine().kill();
    MemoryDisk disk = collector.machine().disk();
    long bytes = 0;
    try (KeyValues table = disk.openKeyValues(disk.tables("partitions").getLast());
        KeyValueReader.Scan scan =
            table.scan(Keys.of(BlockStore.BASE), Keys.after(BlockStore.DELTA))) {
      while (scan.next()) {
        bytes += scan.value().length;
      }
    }
    collector.start();
    return bytes;
  }

  @Test
  void partitionsDoNotAllAskEachOtherAboutSurvivors() {
    int partitions = 90;
    int block = 1 << Ids.BLOCK_BITS;
    Story story =
        new Story(
            1, new Layout(1, 0, 1, 1, 1, partitions, Story.GRACE_MS, CollectorTuning.STANDARD));
    long top = story.child(ROOT);
    Map<Integer, Long> living = new TreeMap<>();
    while (living.size() < partitions) {
      long id = story.ask(() -> story.client.allocate(block));
      if (living.putIfAbsent(Ids.partition(id, partitions), id) == null) {
        story.commit(draft -> draft.create(id, id + 1).link(ROOT, id).link(top, id + 1));
      }
    }
    story.commit(
        draft ->
            living.values().forEach(id -> living.values().forEach(to -> draft.link(id + 1, to))));
    int[] questions = {0};
    story
        .world
        .wires()
        .drop(
            message -> {
              boolean asks =
                  RequestNames.is("FindSurvivors", message.request())
                      || RequestNames.is("AskGroup", message.request());
              questions[0] += asks && message.reply() == null ? 1 : 0;
              return false;
            });

    int[] pairs = {0};
    story.oracle.watch(
        entry -> {
          if (entry.record() instanceof CollectorRecord.Release release) {
            pairs[0] += release.pairs().size();
          }
        });

    story.unlink(ROOT, top);
    story.world.runFor(20_000);

    assertThat(questions[0]).as("questions").isBetween(partitions, partitions * partitions / 2);
    assertThat(pairs[0]).as("references that travel as pairs").isEqualTo(partitions * partitions);
    assertThat(story.counted("survivors_released")).isEqualTo((long) partitions * partitions);
    assertThat(story.counted("index_dead_rows")).isZero();
    assertThat(story.ask(story.client::unjudgedAudit).examples()).isEmpty();
  }
}
