package winnow.simulator.story;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.message.ExplainCalls.Pending;
import winnow.model.message.ExplainCalls.Subtree;
import winnow.model.message.Order;

/** Commits come between two of a preview's reads. Each story tries every such gap. */
class MovingPreviewStoriesTest {
  private static final long READ_MS = 100;

  private final Story story = new Story();

  MovingPreviewStoriesTest() {
    story.order(new Order.SetGrace(600_000));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void aDocumentThatIsAlwaysReachableIsNotListed(int readsBefore) {
    long folder = story.child(ROOT);
    long inner = story.child(folder);
    long document = story.child(ROOT);
    story.commit(draft -> draft.unlink(ROOT, document).link(inner, document));

    Pending pending =
        previewAround(
            readsBefore,
            () -> {
              story.commit(draft -> draft.unlink(inner, document).link(ROOT, document));
              story.unlink(ROOT, folder);
            });

    assertThat(pending.complete()).isTrue();
    assertThat(objects(pending)).isIn(0L, 2L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void aDocumentThatMovesInsideADetachedFolderIsCounted(int readsBefore) {
    long folder = story.child(ROOT);
    long inner = story.child(story.child(story.child(folder)));
    long document = story.child(inner);
    story.unlink(ROOT, folder);

    Pending pending =
        previewAround(
            readsBefore,
            () -> story.commit(draft -> draft.unlink(inner, document).link(folder, document)));

    assertThat(pending.complete()).isTrue();
    assertThat(objects(pending)).isEqualTo(5);
  }

  private Pending previewAround(int readsBefore, Runnable commits) {
    story
        .world
        .wires()
        .delay(
            message ->
                message.reply() != null
                        && message.request().getClass().getSimpleName().equals("Describe")
                    ? READ_MS
                    : 0);
    List<Pending> answers = new ArrayList<>();
    story.client.loop().spawn(() -> answers.add(story.client.preview(0, 1_000)));
    story.world.runFor(readsBefore * READ_MS + READ_MS / 4);
    commits.run();
    story.world.runUntil(() -> !answers.isEmpty());
    return answers.getFirst();
  }

  private static long objects(Pending pending) {
    return pending.subtrees().stream().mapToLong(Subtree::objects).sum();
  }
}
