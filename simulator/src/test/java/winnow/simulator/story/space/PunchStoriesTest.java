package winnow.simulator.story.space;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.runtime.Promise;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.MemoryDisk;

/** A punch, torn from its save. Random seeds almost never do that. */
class PunchStoriesTest {
  private static final int TELLINGS = 8;

  @Test
  void bodiesThatWereMovedSurviveACrashAtThePunchOfTheirOldPlace() {
    for (int seed = 0; seed < TELLINGS; seed++) {
      // With more partitions, the first punch may be in one where nothing has moved.
      Story story =
          new Story(seed, new Layout(3, 0, 1, 1, 2, 1, Story.GRACE_MS, CollectorTuning.STANDARD));
      Node store = story.fleet.node("store-1");
      long[] folder = story.folder(200, 1_500);
      List<Long> kept = LongStream.of(folder).skip(1).filter(id -> id % 2 == 1).boxed().toList();
      story.commit(draft -> draft.write(folder[0]).retainAll(kept));
      story.world.runUntil(() -> store.counter("store_rewritten_bytes") > 0);

      store.machine().setSlowestOffload(20_000);
      long[] most = {0};
      story.world.runUntil(
          () -> {
            long bytes = segmentBytes(store);
            most[0] = Math.max(most[0], bytes);
            return bytes < most[0];
          });
      store.machine().kill();
      store.machine().setSlowestOffload(2);
      store.start();

      Promise<?> read =
          story.client.loop().fork(() -> story.client.insist(() -> story.client.read(folder, 0)));
      story.world.runUntil(() -> read.isDone() || store.counter("store_damaged_reads") > 0);
      assertThat(store.counter("store_damaged_reads")).as("damaged reads").isZero();
      story.settle();
      assertThat(story.present(folder)).containsAll(kept);
    }
  }

  @Test
  void spaceThatHasComeBackStaysSoAfterAPowerCut() {
    for (int seed = 0; seed < TELLINGS; seed++) {
      Story story = new Story(seed, 1, 1);
      Node store = story.fleet.node("store-1");
      story.unlink(ROOT, story.folder(16, 30_000)[0]);
      story.settle();
      story.world.runFor(60_000);
      long lean = segmentBytes(store);

      story.restart(List.of(store));
      story.world.runFor(60_000);

      assertThat(segmentBytes(store))
          .as("bytes on disk")
          .isLessThanOrEqualTo(lean)
          .isLessThan(16 * 30_000 / 4);
    }
  }

  private static long segmentBytes(Node store) {
    MemoryDisk disk = store.machine().disk();
    return disk.files("").stream().mapToLong(disk::allocatedBytes).sum();
  }
}
