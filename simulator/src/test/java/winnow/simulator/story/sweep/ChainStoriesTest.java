package winnow.simulator.story.sweep;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.simulator.cluster.Layout;
import winnow.simulator.story.Story;
import winnow.simulator.workload.Draft;
import winnow.world.RequestNames;
import winnow.world.Wires;

/** A search that jumps along a chain does not jump over what is alive. */
class ChainStoriesTest {
  /** Half of them take more round trips than a batch of the judge allows. */
  private static final int LINKS = 1_200;

  private static final long LONG_ENOUGH_MS = 30_000;
  private static final long HOP_MS = 2;
  private static final CollectorTuning LIMITS =
      CollectorTuning.STANDARD.with(
          new CollectorTuning.Spreading(65_536, 8, 16, 131_072, 256, 120_000, 4));

  private Story story;
  private long[] chain;
  private String slowCollector;
  private long leastBatchBytes;

  ChainStoriesTest() {
    begin(1);
  }

  @Test
  void onlyThePartAboveASecondHolderGoes() {
    plantAndDetach(false, LINKS / 2);

    assertThat(story.present(chain))
        .as("links left")
        .containsExactly(Arrays.stream(chain).skip(LINKS / 2).boxed().toArray(Long[]::new));
  }

  /**
   * Whether a jump leaves a gap at the end depends on the order of messages, so it tries several.
   */
  @Test
  void aListThatIsHeldAtItsFarEndIsSettledAtTheFirstTry() {
    for (int seed = 1; seed <= 6; seed++) {
      begin(seed);
      plantAndDetach(true, LINKS - 1);

      assertThat(story.present(chain)).hasSize(LINKS);
    }
  }

  @Test
  void linksThatAreAppendedAfterTheCutAreNotItsOrphans() {
    long[] more = story.newIds(LINKS / 4);
    plantAndDetach(
        false,
        0,
        draft -> {
          draft.create(more).link(chain[LINKS - 1], more[0]);
          for (int i = 1; i < more.length; i++) {
            draft.link(more[i - 1], more[i]);
          }
        });

    assertThat(story.present(more)).isEmpty();
  }

  private void begin(int seed) {
    story = new Story(seed, new Layout(3, 0, 3, 3, 2, 12, Story.GRACE_MS, LIMITS));
    chain = story.newIds(LINKS);
    slowCollector = "collector-" + (1 + (seed - 1) % 3);
    leastBatchBytes = Long.MAX_VALUE;
  }

  /** One collector is slow to get batches of many ids, so a jump leaves gaps for a while. */
  private long delayMs(Wires.Message message) {
    if (message.reply() != null) {
      return 0;
    }
    if (!RequestNames.is("Deliver", message.request())) {
      return HOP_MS;
    }
    leastBatchBytes = Math.min(leastBatchBytes, message.bytes());
    boolean many = message.bytes() > leastBatchBytes + 16;
    return many && message.to().equals(slowCollector) ? 200 * HOP_MS : HOP_MS;
  }

  private void plantAndDetach(boolean bothWays, int held) {
    plantAndDetach(bothWays, held, draft -> draft.write(ROOT));
  }

  /** Nothing else holds it if {@code held} is 0. */
  private void plantAndDetach(boolean bothWays, int held, Consumer<Draft> afterTheCut) {
    story.commit(
        draft -> {
          draft.create(chain).link(ROOT, chain[0]);
          for (int i = 1; i < LINKS; i++) {
            draft.link(chain[i - 1], chain[i]);
            if (bothWays) {
              draft.link(chain[i], chain[i - 1]);
            }
          }
        });
    if (held > 0) {
      story.link(story.child(ROOT), chain[held]);
    }
    story.world.wires().delay(this::delayMs);
    story.unlink(ROOT, chain[0]);
    story.commit(afterTheCut);
    story.world.runFor(LONG_ENOUGH_MS);
    assertThat(story.counted("searches_surveyed")).isPositive();
    assertThat(story.counted("verdicts_retried") + story.counted("sweeps_retried"))
        .as("searches tried again")
        .isZero();
  }
}
