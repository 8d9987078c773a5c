package winnow.simulator.story.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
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
}
