package winnow.simulator.story.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.simulator.story.Story;

/** One store with a slow disk, under steady rewrites of scattered bodies. */
class SlowStoreStoriesTest {
  private static final String SLOW = "store-1";
  private static final String RESTS = "background_disk_rest_us";
  private static final int BODY_BYTES = 8_192;

  private final Story story = new Story();
  private final long[] documents;

  SlowStoreStoriesTest() {
    documents =
        LongStream.range(0, 4)
            .flatMap(_ -> Arrays.stream(story.folder(3_000, BODY_BYTES)).skip(1))
            .toArray();
    story.world.machine(SLOW).setLanes(4);
    story.restart(List.of(story.fleet.node(SLOW)));
    story.world.runFor(5_000);
  }

  @Test
  void itsLagLevelsOff() {
    story.world.machine(SLOW).setSlowestOffload(600);

    assertThat(worstLagOver(12 * 60)).as("worst purge lag").isBetween(60_000L, 125_000L);
  }

  @Test
  void aDiskThatIsMinutesLateIsNotRested() {
    story.world.machine(SLOW).setSlowestOffload(1_500);
    assertThat(worstLagOver(5 * 60)).as("worst purge lag").isGreaterThan(150_000);
    long restedMicros = story.counted(RESTS);
    assertThat(restedMicros).as("rests on the way there").isPositive();

    worstLagOver(60);

    assertThat(story.counted(RESTS) - restedMicros).as("rests while late").isLessThan(1_000_000);
  }

  private long worstLagOver(int seconds) {
    long worstMs = 0;
    for (int second = 0; second < seconds; second++) {
      long endMs = story.world.millis() + 1_000;

      rewriteSome();
      worstMs = Math.max(worstMs, story.status().purgeLagMs());
      story.world.runFor(Math.max(0, endMs - story.world.millis()));
    }
    return worstMs;
  }

  private void rewriteSome() {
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
