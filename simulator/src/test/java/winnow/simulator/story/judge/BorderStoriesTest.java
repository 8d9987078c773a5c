package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;
import static winnow.world.RequestNames.is;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.collector.index.CollectorTuning;
import winnow.model.log.CollectorRecord.Lowered;
import winnow.model.message.Order;
import winnow.simulator.cluster.Layout;
import winnow.simulator.story.Story;
import winnow.world.Wires.Message;

/**
 * A detached tree refers to many living objects. Some rest on it, and hang from the root only by
 * another way.
 */
class BorderStoriesTest {
  private static final int TREE = 600;
  private static final int PORTION = 32;
  private static final int COLLECTORS = 5;
  private static final int RESTS_ON_THE_TREE_EVERY = 50;

  private final Story story =
      new Story(1, new Layout(1, 0, 3, COLLECTORS, 1, 10, Story.GRACE_MS, tuning()));
  private final long[] tree = story.treeWithParentPointers(TREE, 8);
  private final long shelf = story.child(ROOT);
  private final List<Lowered> lines = story.watchVerdictLines();

  @Test
  void everyCollectorChecksAPart() {
    plantBorder();
    Set<String> checkers = new HashSet<>();
    story.world.wires().watch(message -> noteChecker(message, checkers));

    detach();

    assertThat(checkers).hasSize(COLLECTORS);
    assertAllRestOnTheLiving();
  }

  @Test
  void theRowsOfSupportsThatStayAreNotRead() {
    plantBorder();
    long before = story.counted("index_rows_read");

    detach();

    // The tree, and the border once or twice. Its supports would be as many again.
    assertThat(story.counted("index_rows_read") - before).isBetween(2L * TREE, 7L * TREE / 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theJudgeTakesBackWhatItsHelpersFailAt(boolean silently) {
    plantBorder();
    if (silently) {
      story.world.wires().drop(message -> is("FindUnseated", message.request()));
    } else {
      story.world.wires().refuse(message -> is("FindUnseated", message.request()));
    }

    detach();

    assertThat(story.counted("calls_repeated")).isPositive();
    assertThat(story.counted("verdicts_retried")).isZero();
    assertAllRestOnTheLiving();
  }

  private static void noteChecker(Message message, Set<String> checkers) {
    if (is("GetSupports", message.request()) && message.reply() == null) {
      checkers.add(message.from());
    }
  }

  /** Each object of the border has an owner of its own, and most were created under that. */
  private void plantBorder() {

    long[] owners = story.newIds(TREE);
    long[] border = story.newIds(TREE);
    story.commit(
        draft -> {
          draft.create(owners).create(border);
          for (int i = 0; i < TREE; i++) {
            draft.link(shelf, owners[i]);
            draft.link(i % RESTS_ON_THE_TREE_EVERY == 0 ? tree[i] : owners[i], border[i]);
          }
        });
    story.commit(
        draft -> {
          for (int i = 0; i < TREE; i++) {
            draft.link(i % RESTS_ON_THE_TREE_EVERY == 0 ? owners[i] : tree[i], border[i]);
          }
        });
    story.settle();
    story.order(new Order.Pause("so that only the judge reads"));
  }

  private void detach() {
    long tid = story.unlink(ROOT, tree[0]);
    story.world.runUntil(() -> story.oracle.verdicts().judged().through() >= tid);
    assertThat(story.oracle.verdicts().sizes().get(tid).objects()).isEqualTo(TREE);
  }

  /** An object that still rested on the tree would not fall with its owner. */
  private void assertAllRestOnTheLiving() {
    story.world.wires().heal();
    long tid = story.unlink(ROOT, shelf);
    story.world.runUntil(() -> story.oracle.verdicts().judged().through() >= tid);
    assertThat(story.oracle.verdicts().sizes().get(tid).objects()).isEqualTo(1 + 2 * TREE);
    assertThat(lines)
        .as("new supports")
        .hasSizeGreaterThanOrEqualTo(TREE / RESTS_ON_THE_TREE_EVERY);
  }

  private static CollectorTuning tuning() {
    CollectorTuning usual = CollectorTuning.STANDARD;
    return new CollectorTuning(
        64,
        256,
        16,
        8,
        64,
        usual.followRows(),
        PORTION,
        usual.purgeIds(),
        usual.cacheBytes(),
        usual.paging(),
        usual.searching(),
        usual.sweeping(),
        new CollectorTuning.Early(8, 0, 0),
        new CollectorTuning.Spreading(8, 8, 64, 16, 256, 120_000, Integer.MAX_VALUE),
        usual.storage());
  }
}
