package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import winnow.model.Role;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Order;
import winnow.simulator.cluster.Node;

/** The work for a question does not grow with the other questions, or with other garbage. */
class ManyQuestionsStoriesTest extends SweepLimitStories {
  private final LongAdder loggedTops = new LongAdder();

  @Test
  void answeredQuestionsGetNoTopsOfOtherGarbageInARebuild() {
    answerQuestionsAndLoseTheIndex(folders(10, 3));

    story.order(new Order.Resume(0));
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.status().objectsReclaimed()).isEqualTo(140);
    assertThat(loggedTops.sum()).isLessThan(140);
  }

  @Test
  void butUnderALowerLimitTheyStillKeepWhatHasLeftTheirTops() {
    long[] tops = folders(10, 3);
    long loose = story.child(tops[0]);
    answerQuestionsAndLoseTheIndex(tops, () -> story.unlink(tops[0], loose));

    story.order(new Order.SetSweepLimit(2));
    story.world.runFor(LONG_ENOUGH_MS);
    waiting().stream()
        .filter(it -> it.objects() >= 100)
        .forEach(it -> story.order(new Order.Approve(it.id())));
    story.order(new Order.Resume(0));
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(loose)).containsExactly(loose);
    assertThat(story.status().objectsReclaimed()).as("the uploads").isEqualTo(100);
  }

  private void answerQuestionsAndLoseTheIndex(long[] tops, Runnable... edits) {
    story.order(new Order.Pause("checking"));
    story.order(new Order.SetSweepLimit(2));
    Arrays.stream(tops).forEach(top -> story.unlink(ROOT, top));
    Arrays.stream(edits).forEach(Runnable::run);
    story.world.runFor(3_000);
    assertThat(waiting()).hasSize(10);
    // Until the log is cut, an empty collector replays it, and nothing is rebuilt.
    story.world.runFor(LONG_ENOUGH_MS);
    story.order(new Order.SetSweepLimit(1_000_000));
    List<Node> collectors = story.fleet.nodes(Role.COLLECTOR);
    collectors.forEach(node -> node.machine().crash());
    long[] uploads = story.newIds(100);
    story.commit(draft -> draft.create(uploads));
    story.world.runFor(LONG_ENOUGH_MS);
    story.oracle.watch(
        entry -> {
          if (entry.record() instanceof LedgerRecord.AskApproval ask) {
            loggedTops.add(ask.tops().size());
          }
        });

    collectors.forEach(node -> node.machine().disk().wipe());
    collectors.forEach(Node::start);
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);
  }

  @Test
  void moreQuestionsThanOneCallTakesAreAllReviewed() {
    long[] tops = folders(300, 1);
    story.order(new Order.SetSweepLimit(1));
    Arrays.stream(tops).forEach(top -> story.unlink(ROOT, top));
    story.world.runFor(5_000);
    assertThat(waiting()).hasSize(tops.length);

    story.commit(draft -> Arrays.stream(tops).forEach(top -> draft.link(ROOT, top)));
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(waiting()).isEmpty();
  }
}
