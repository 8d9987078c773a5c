package winnow.simulator.story.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.log.Notice;
import winnow.simulator.cluster.Layout;
import winnow.simulator.story.Story;

class PacingStoriesTest {
  private final Story story =
      new Story(1, new Layout(3, 0, 3, 1, 2, 1, Story.GRACE_MS, CollectorTuning.STANDARD));

  @Test
  void onlyTheTickAfterACommitReportsALatency() {
    long[] folder = story.folder(3, 10);
    story.world.runFor(2_000);
    List<Long> micros = new ArrayList<>();
    story.oracle.watch(
        entry -> {
          if (entry.record() instanceof Notice.Tick tick) {
            micros.add(tick.commitMicros());
          }
        });

    story.unlink(folder[0], folder[1]);
    story.world.runFor(2 * Story.GRACE_MS);

    assertThat(micros).hasSizeGreaterThan(10).filteredOn(it -> it > 0).hasSize(1);
  }

  @Test
  void ticksReportAWaitThatOnlyTheGatewaySees() {
    Story alone =
        new Story(1, new Layout(3, 0, 3, 1, 1, 1, Story.GRACE_MS, CollectorTuning.STANDARD));
    String gateway = alone.fleet.nodes(Role.GATEWAY).getFirst().name();
    long[] newest = {0};
    alone.oracle.watch(
        entry -> {
          if (entry.record() instanceof Notice.Tick tick && tick.commitMicros() > 0) {
            newest[0] = tick.commitMicros();
          }
        });
    commitForTwoSeconds(alone);
    long usual = newest[0];

    alone.world.wires().delay(it -> it.reply() == null && it.from().equals(gateway) ? 5 : 0);
    commitForTwoSeconds(alone);

    assertThat(newest[0] - usual).as("µs more").isGreaterThan(4_000);
  }

  @Test
  void amongManyPartitionsSmallSweepsAreGatheredForLonger() {
    Story wide =
        new Story(1, new Layout(1, 0, 1, 1, 1, 128, Story.GRACE_MS, CollectorTuning.STANDARD));
    long first = wide.ask(() -> wide.client.allocate(1 << Ids.BLOCK_BITS));
    long[] documents = LongStream.range(first, first + 40).toArray();
    wide.commit(
        draft -> LongStream.of(documents).forEach(id -> draft.create(id).link(Story.ROOT, id)));
    for (long document : documents) {
      wide.unlink(Story.ROOT, document);
      wide.world.runFor(100);
    }

    wide.world.runFor(Story.GRACE_MS + 4_000);

    assertThat(wide.counted("objects_swept")).isEqualTo(40);
    assertThat(wide.counted("sweeps_executed")).isLessThanOrEqualTo(5);
  }

  private static void commitForTwoSeconds(Story story) {
    for (long endMs = story.world.millis() + 2_000; story.world.millis() < endMs; ) {
      story.child(Story.ROOT);
    }
  }
}
