package winnow.simulator.story;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One store whose disk takes 300 ms a step, under steady rewrites of scattered bodies. */
class SlowStoreStoriesTest {
  private static final String SLOW = "store-1";
  private static final int BODY_BYTES = 8_192;

  private final Story story = new Story();

  @Test
  void itsLagLevelsOff() {
    long[] documents =
        LongStream.range(0, 4)
            .flatMap(_ -> Arrays.stream(story.folder(3_000, BODY_BYTES)).skip(1))
            .toArray();
    story.world.machine(SLOW).setLanes(4);
    story.restart(List.of(story.fleet.node(SLOW)));
    story.world.runFor(5_000);
    story.world.machine(SLOW).setSlowestOffload(600);
    long worstMs = 0;

    for (int second = 0; second < 12 * 60; second++) {
      long endMs = story.world.millis() + 1_000;

      rewriteSome(documents);
      worstMs = Math.max(worstMs, story.status().purgeLagMs());
      story.world.runFor(Math.max(0, endMs - story.world.millis()));
    }

    assertThat(worstMs).as("worst purge lag").isBetween(60_000L, 125_000L);
  }

  private void rewriteSome(long[] documents) {
    story.commit(
        BODY_BYTES,
        draft ->
            story
                .world
                .random()
                .ints(40, 1, documents.length)
                .forEach(index -> draft.write(documents[index])));
  }
}
