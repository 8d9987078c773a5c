package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.model.log.JudgeRecord;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.simulator.story.Story;
import winnow.world.RequestNames;
import winnow.world.Wires;

/** The rows of what has overtaken the judge stay for as long as the judge may need them. */
class OvertakenRowsStoriesTest extends SweepLimitStories {
  /** More than a batch takes. */
  private static final int LARGE = 2_100;

  private static final long WALK_MS = 40_000;

  private long draftDeleted = Long.MAX_VALUE;

  private long lastDelayedWalk = -1;

  OvertakenRowsStoriesTest() {
    super(new Story(1, 1, 1));
  }

  /**
   * A draft and a page show one picture. The page's later deletion overtakes first. The draft's
   * then tries to take the picture, since it cannot find the page's way to the root.
   */
  @Test
  void aPictureStaysInTheIndexUntilTheJudgeHasComeToTheLastPageThatShowedIt() {
    long[] archives = folders(2, LARGE);
    long formerParent = story.child(ROOT);
    long[] ids = LongStream.of(story.newIds(101)).sorted().toArray();
    long catalogue = ids[100];
    long folder = folderThatIsHardToClimb(formerParent, Arrays.copyOf(ids, 100));
    long year = story.child(folder);
    long month = story.child(year);
    long page = story.child(month);
    long draft = story.child(ROOT);
    long picture = story.child(draft);
    story.link(page, picture);
    long licence = story.child(picture);

    story.commit(it -> it.create(catalogue).link(ROOT, catalogue).link(catalogue, licence));
    story.world.runFor(LONG_ENOUGH_MS);
    story.order(new Order.Pause("so that both are due when overtaking begins"));
    story.world.wires().delay(this::delayMs);

    story.unlink(ROOT, archives[0]);

    story.commit(it -> it.unlink(formerParent, folder).link(catalogue, folder));
    story.world.runFor(LONG_ENOUGH_MS); // A stretch that included the move would know of it.
    draftDeleted = story.unlink(ROOT, draft);
    story.world.runFor(2 * Story.GRACE_MS);
    long second = story.unlink(ROOT, archives[1]);
    story.commit(it -> it.unlink(year, month).link(catalogue, month));
    long pageDeleted = story.unlink(month, page);
    story.world.runFor(2 * Story.GRACE_MS);
    story.order(new Order.Resume());

    story.world.runFor(5 * Story.GRACE_MS);
    assertThat(story.present(page, draft)).isEmpty();
    assertThat(judged()).as("both have overtaken the judge").isLessThan(second);

    story.world.runUntil(() -> judged() >= pageDeleted, 4 * WALK_MS);
    story.world.wires().heal();
    story.unlink(catalogue, licence);
    story.settle();

    assertThat(story.present(picture, licence)).isEmpty();
  }

  /** The page went for an earlier commit, and its row still points back to the folder. */
  @Test
  void aFolderThatHasLostAPageOvertakesTheJudgeToo() {
    long archive = folders(1, LARGE)[0];
    long[] folder = story.treeWithParentPointers(4, 3);
    story.world.runFor(LONG_ENOUGH_MS);
    story.world.wires().delay(this::delayMs);
    long large = story.unlink(ROOT, archive);

    story.unlink(folder[0], folder[1]);
    story.world.runFor(3 * Story.GRACE_MS);
    assertThat(story.present(folder[1])).isEmpty();
    story.unlink(ROOT, folder[0]);
    story.world.runFor(3 * Story.GRACE_MS);

    assertThat(judged()).as("the last judged commit").isLessThan(large);
    assertThat(story.present(folder)).as("those that wait for the judge").isEmpty();
    story.world.wires().heal();
    story.settle();
  }

  @Test
  void theRowsOfAJudgedSetDoNotWaitForThem() {
    long[] archives = folders(2, LARGE);
    long page = story.child(ROOT);
    story.world.runFor(LONG_ENOUGH_MS);
    story.world.wires().delay(this::delayMs);
    long first = story.unlink(ROOT, archives[0]);
    story
        .world
        .wires()
        .drop(
            it ->
                judged() >= first
                    && it.request() instanceof LedgerCalls.Submit submit
                    && submit.record() instanceof JudgeRecord);
    story.world.runFor(2 * Story.GRACE_MS);
    long second = story.unlink(ROOT, archives[1]);
    story.unlink(ROOT, page);
    story.world.runFor(3 * Story.GRACE_MS);
    assertThat(story.present(page, archives[0])).containsExactly(archives[0]);

    story.world.runUntil(() -> story.counted("index_dead_rows") > LARGE);
    story.world.runFor(WALK_MS / 4);

    assertThat(judged()).as("the last judged commit").isLessThan(second);
    assertThat(story.counted("index_dead_rows")).as("dead rows").isEqualTo(1);
    story.world.wires().heal();
    story.settle();
  }

  /** Its entries point back to it, and hide any referrer with a higher id from a brief climb. */
  private long folderThatIsHardToClimb(long parent, long[] entries) {
    long folder = story.child(parent);
    story.commit(
        draft -> {
          draft.create(entries);
          Arrays.stream(entries).forEach(id -> draft.link(folder, id).link(id, folder));
        });
    return folder;
  }

  /** Holds up the first read of each large walk, and lets each stretch see what the last took. */
  private long delayMs(Wires.Message message) {
    if (message.reply() != null) {
      return 0;
    }
    if (RequestNames.is("Overtake", message.request())) {
      return 200;
    }
    long walk = judged() >= draftDeleted ? 1 : 0;
    if (RequestNames.is("Read", message.request()) && walk != lastDelayedWalk) {
      lastDelayedWalk = walk;
      return WALK_MS;
    }
    return 0;
  }

  private long judged() {
    return story.oracle.verdicts().judged().through();
  }
}
