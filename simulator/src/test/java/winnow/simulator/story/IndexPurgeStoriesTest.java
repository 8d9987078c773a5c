package winnow.simulator.story;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.simulator.cluster.Layout;

/** What the purge of a large set costs the collectors. */
class IndexPurgeStoriesTest {
  private static final CollectorTuning SMALL_CACHE =
      new CollectorTuning(64, 256, 256, 16_384, 50_000, 32_768, 131_072, 16_384, 50_000);

  @Test
  void theIndexIsCompactedAsItsDeadRowsGo() {
    Story story = new Story(1, new Layout(1, 0, 1, 1, 1, 1, Story.GRACE_MS, SMALL_CACHE));
    long[] ids = story.newIds(60_000);
    // Three trees, whose ids alternate.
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
}
