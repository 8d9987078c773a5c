package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.message.ExplainCalls.Pending;
import winnow.model.message.ExplainCalls.Subtree;
import winnow.model.message.Order;
import winnow.simulator.story.Story;
import winnow.world.RequestNames;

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

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void aDocumentThatIsAddedToARelinkedFolderIsNotCounted(int readsBefore) {
    long folder = story.child(ROOT);
    long inner = story.child(story.child(story.child(folder)));
    long document = story.newId();
    story.unlink(ROOT, folder);

    Pending pending =
        previewAround(
            readsBefore,
            () ->
                story.commit(
                    draft -> draft.link(ROOT, folder).create(document).link(inner, document)));

    assertThat(pending.complete()).isTrue();
    assertThat(objects(pending)).isLessThanOrEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void anImageOfTwoFoldersThatAreDetachedInTurnIsNotCounted(int readsBefore) {
    long first = story.child(ROOT);
    long second = story.child(ROOT);
    long image = story.child(first);
    story.commit(draft -> draft.link(second, image));
    story.unlink(ROOT, first);

    Pending pending =
        previewAround(
            readsBefore, () -> story.commit(draft -> draft.link(ROOT, first).unlink(ROOT, second)));

    assertThat(pending.complete()).isTrue();
    assertThat(objects(pending)).isLessThanOrEqualTo(2);
  }

  @Test
  void uploadsThatAreSavedAgainAndAgainLeaveThePreviewComplete() {
    story.unlink(ROOT, story.child(ROOT));
    List<Long> uploads = new ArrayList<>();

    Pending pending =
        previewAround(
            "GetShares",
            READ_MS,
            0,
            () -> {
              for (int saves = 0; saves < 80; saves++) {
                long upload = story.newId();
                story.commit(
                    draft -> {
                      uploads.forEach(draft::write);
                      draft.create(upload);
                    });
                uploads.add(upload);
                story.world.runFor(READ_MS / 4);
              }
            });

    assertThat(pending.complete()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400, 600, 800, 1_000})
  void whatHangsFromAnObjectThatIsReclaimedMeanwhileIsCounted(int beginsAfterMs) {
    story.order(new Order.SetGrace(5_000));
    long folder = story.child(ROOT);
    long inner = story.child(folder);
    long document = story.child(inner);
    story.unlink(ROOT, folder);
    story.world.runFor(1_000);
    story.commit(draft -> draft.write(inner));
    story.world.runFor(3_400);
    story.commit(draft -> draft.write(document));
    story.world.runFor(beginsAfterMs);

    Pending pending = previewAround("GetShares", 800, 0, () -> {});

    assertThat(pending.complete()).isTrue();
    assertThat(objects(pending)).isPositive();
  }

  private Pending previewAround(int readsBefore, Runnable commits) {
    return previewAround("Describe", READ_MS, readsBefore, commits);
  }

  private Pending previewAround(String slowCall, long delayMs, int readsBefore, Runnable commits) {
    story
        .world
        .wires()
        .delay(
            message ->
                message.reply() != null && RequestNames.is(slowCall, message.request())
                    ? delayMs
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
