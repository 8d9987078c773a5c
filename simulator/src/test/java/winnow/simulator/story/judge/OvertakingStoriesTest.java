package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.GRACE_MS;
import static winnow.simulator.story.Story.ROOT;

import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.model.log.JudgeRecord;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.simulator.story.Story;
import winnow.world.Wires;

/** Small orphans go on time while the judge gives no verdict at all. */
class OvertakingStoriesTest extends SweepLimitStories {
  private static final long ON_TIME_MS = GRACE_MS + 2_000;

  OvertakingStoriesTest() {
    super(new Story(1, 3, 4));
  }

  @Test
  void everyCollectorTakesAPartWhileTheJudgeIsFrozen() {
    long[] folders = folders(40, 2);
    Set<String> overtakers = new TreeSet<>();
    long judged = freezeTheJudge();
    story.world.wires().watch(it -> noteOvertaker(it, overtakers));

    dropOneByOne(folders, 200);
    story.world.runFor(ON_TIME_MS);

    assertThat(story.present(folders)).as("left behind").isEmpty();
    assertThat(story.status().objectsReclaimed()).isEqualTo(3L * folders.length);
    assertThat(overtakers).hasSizeGreaterThan(2);
    assertThat(judged()).isEqualTo(judged);
    story.world.wires().heal();
    story.settle();
  }

  @Test
  void anOrphanCostsTheSameHoweverLongTheJudgeHasBeenFrozen() {
    long[] folders = folders(300, 2);
    freezeTheJudge();

    long early = rowsToReclaim(LongStream.of(folders).limit(20).toArray());
    rowsToReclaim(LongStream.of(folders).skip(20).limit(260).toArray());
    long late = rowsToReclaim(LongStream.of(folders).skip(280).toArray());

    assertThat(late).isBetween(1L, early * 5 / 4);
  }

  @Test
  void aCollectorThatHoldsItsStretchDelaysNoOtherAndLosesThatOne() {
    long[] folders = folders(40, 2);
    freezeTheJudge();
    Set<String> overtakers = new TreeSet<>();
    story
        .world
        .wires()
        .delay(
            it -> {
              if (overtakers.isEmpty()) {
                noteOvertaker(it, overtakers);
              }
              return is("Overtake", it.request()) && overtakers.contains(it.to()) ? 60_000 : 0;
            });

    dropOneByOne(folders, 200);
    story.world.runFor(ON_TIME_MS);

    assertThat(story.present(folders)).isEmpty();
  }

  @Test
  void whatIsPastTheLimitStillWaits() {
    long[] large = story.folder(10, 1);
    long[] small = story.folder(2, 1);
    story.order(new Order.SetSweepLimit(10));
    freezeTheJudge();

    story.unlink(ROOT, large[0]);
    story.unlink(large[0], large[1]);
    story.unlink(ROOT, small[0]);
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(small)).isEmpty();
    assertThat(story.present(large)).hasSize(large.length);
  }

  /** Its proof takes more round trips than the others should wait for. */
  @Test
  void anOrphanBelowALongChainGoesToo() {
    long parent = chain(100)[99];
    long deep = story.child(parent);
    freezeTheJudge();

    story.unlink(parent, deep);
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(deep)).isEmpty();
  }

  private long rowsToReclaim(long[] folders) {
    long before = story.counted("index_rows_read");
    dropOneByOne(folders, 100);
    story.world.runFor(ON_TIME_MS);
    assertThat(story.present(folders)).isEmpty();
    return story.counted("index_rows_read") - before;
  }

  private void dropOneByOne(long[] folders, long pauseMs) {
    for (long folder : folders) {
      story.unlink(ROOT, folder);
      story.world.runFor(pauseMs);
    }
  }

  private static void noteOvertaker(Wires.Message message, Set<String> overtakers) {
    if (message.reply() == null && is("Overtake", message.request())) {
      overtakers.add(message.to());
    }
  }

  /** Returns the last commit that it has judged. */
  private long freezeTheJudge() {
    story.world.runUntil(() -> judged() >= story.oracle.lastCommit());
    story
        .world
        .wires()
        .drop(
            it ->
                it.request() instanceof LedgerCalls.Submit submit
                    && submit.record() instanceof JudgeRecord);
    return judged();
  }

  private long judged() {
    return story.oracle.verdicts().judged().through();
  }
}
