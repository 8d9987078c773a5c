package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.gateway.Refusal;
import winnow.model.message.ExplainCalls;
import winnow.model.message.Order;

/** One relink brings back all that the preview lists under a commit. */
class RelinkOfACommitStoriesTest extends RescueStories {
  private final long found = story.child(ROOT);

  @BeforeEach
  void pause() {
    story.order(new Order.Pause("accident"));
  }

  @Test
  void aRowWithSeveralTopsComesBackWholeThoughItNamesOnlyOne() {
    long[] folder = story.folder(12_000, 0);
    long tid = story.commit(draft -> draft.write(folder[0]).clear());
    story.world.runFor(5_000);
    List<ExplainCalls.Subtree> rows = story.ask(() -> story.client.preview(0, 100_000)).subtrees();
    assertThat(rows).anyMatch(row -> row.tops() > 1);

    story.ask(story.client.relinkCommit(ticket(), tid, found));
    assertThat(story.oracle.graph().orphans()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 10_100})
  void soDoesWhatALaterCommitDroppedInsideTheTrash(int size) {
    long[] tree = story.treeWithParentPointers(size, 10);
    long tid = story.unlink(ROOT, tree[0]);
    story.commit(draft -> draft.unlink(tree[0], tree[1]).unlink(tree[1], tree[0]));

    Supplier<Long> call = story.client.relinkCommit(ticket(), tid, found);
    long made = story.ask(call);
    assertThat(story.oracle.graph().orphans()).isEmpty();
    assertThat(newest(found).refs()).hasSize(2).contains(tree[0]);
    assertThat(story.ask(call)).as("a repeat").isEqualTo(made);
  }

  @Test
  void soDoesWhatHasOutlastedItsTop() {
    story.order(new Order.Resume(0));
    long[] folder = story.folder(3, 16);
    long below = story.child(folder[1]);
    long tid = story.unlink(ROOT, folder[0]);
    while (!story.present(folder[0]).isEmpty()) {
      story.commit(draft -> draft.write(folder[1]));
      story.world.runFor(500);
    }

    story.ask(story.client.relinkCommit(ticket(), tid, found));
    assertThat(newest(found).refs()).containsExactly(folder[1]);
    assertThat(story.oracle.graph().isReachable(below)).isTrue();
  }

  @Test
  void aParentThatIsDetachedIsRefused() {
    long[] folder = story.folder(3, 16);
    long tid = story.unlink(ROOT, folder[0]);
    refusal(
        () -> story.ask(story.client.relinkCommit(ticket(), tid, folder[1])), Refusal.Code.INVALID);
  }

  @Test
  void aLateCopyTakesBackNoLaterDelete() {
    long document = story.child(found);
    long tid = story.unlink(found, document);
    Supplier<Long> late = story.client.relinkCommit(ticket(), tid, found);
    story.ask(story.client.relinkCommit(ticket(), tid, found));
    story.unlink(found, document);
    story.world.runFor(1_000);

    refusal(() -> story.ask(late), Refusal.Code.INVALID);
    assertThat(newest(found).refs()).isEmpty();
  }
}
