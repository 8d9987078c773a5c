package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.log.LedgerRecord;
import winnow.model.log.SweepRecord;
import winnow.model.message.ExplainCalls.Cause;
import winnow.model.message.ExplainCalls.Detachment;
import winnow.model.message.ExplainCalls.Pending;
import winnow.model.message.ExplainCalls.Subtree;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.runtime.Unavailable;
import winnow.simulator.story.Story;

/** Every orphan that waits is in the preview, or the preview says that it is incomplete. */
class PreviewStoriesTest {
  private static final long WINDOW_MS = 60_000;
  private static final int DOCUMENTS = 4_500;

  private final Story story = new Story();

  PreviewStoriesTest() {
    story.order(new Order.SetGrace(WINDOW_MS));
  }

  @ParameterizedTest(name = "sweep limit {0}")
  @ValueSource(longs = {10_000, 1_000_000})
  void eachTopOfALargeDetachStaysListedOnceItsSetIsClosed(long limit) {
    story.order(new Order.SetSweepLimit(limit));
    story.folder(2_000, 1);
    long first = story.folder(DOCUMENTS, 1)[0];
    long second = story.folder(DOCUMENTS + 1, 1)[0];
    long commit = story.commit(draft -> draft.unlink(ROOT, first).unlink(ROOT, second));
    awaitCountedSet();

    assertThat(wholePreview())
        .extracting(Subtree::detachment, Subtree::objects)
        .containsExactly(
            tuple(new Detachment(Cause.CUT_OFF, second, ROOT, commit), DOCUMENTS + 2L),
            tuple(new Detachment(Cause.CUT_OFF, first, ROOT, commit), DOCUMENTS + 1L));

    story.link(ROOT, second);
    assertThat(wholePreview()).extracting(Subtree::top).containsExactly(first);
  }

  @Test
  void aSaveOfOneTopDoesNotPutOffTheOthersInItsRow() {
    long[] ids = story.folder(2 * DOCUMENTS, 1);
    long emptied =
        story.commit(draft -> Arrays.stream(ids).skip(1).forEach(id -> draft.unlink(ids[0], id)));
    story.world.runUntil(() -> story.oracle.verdicts().judged().through() >= emptied);
    Subtree row = wholePreview().getFirst();
    assertThat(row.tops()).isGreaterThan(1);

    story.link(row.top(), ROOT);

    assertThat(wholePreview()).extracting(Subtree::lastUse).containsOnly(emptied);
  }

  @Test
  void aSaveOfAFolderPutsOffItsRowOnlyWhileItReachesAllOfIt() {
    long folder = story.child(ROOT);
    long document = story.child(folder);
    long detach = story.unlink(ROOT, folder);
    long save = story.link(folder, ROOT);
    assertThat(wholePreview()).extracting(Subtree::lastUse).containsExactly(save);

    story.unlink(folder, document);
    story.unlink(folder, ROOT);

    assertThat(wholePreview())
        .extracting(Subtree::objects, Subtree::lastUse)
        .containsExactly(tuple(2L, detach));
  }

  @Test
  void aLargeTreeThatWasNeverLinkedStaysListed() {
    long[] ids = story.newIds(1 + DOCUMENTS);
    story.commit(
        draft -> {
          draft.create(ids);
          Arrays.stream(ids).skip(1).forEach(id -> draft.link(ids[0], id));
        });
    awaitCountedSet();

    assertThat(wholePreview())
        .extracting(Subtree::top, Subtree::objects)
        .containsExactly(tuple(ids[0], DOCUMENTS + 1L));
  }

  @Test
  void aSetThatWasLinkedAgainIsNotListedAndHidesNoNewDetach() {
    long[] folder = story.folder(DOCUMENTS, 1);
    story.unlink(ROOT, folder[0]);
    awaitCountedSet();

    story.link(ROOT, folder[0]);
    assertThat(wholePreview()).isEmpty();

    story.unlink(folder[0], folder[7]);
    assertThat(wholePreview())
        .extracting(Subtree::top, Subtree::objects)
        .containsExactly(tuple(folder[7], 1L));
  }

  @Test
  void aCountedSetIsListedOnceWithItsSizeWhateverElseIsQueued() {
    story.commit(draft -> draft.create(story.newIds(200)));
    long[] folder = story.folder(DOCUMENTS, 2);
    long commit = story.unlink(ROOT, folder[0]);
    awaitCountedSet();

    Pending pending = story.ask(() -> story.client.preview(0, 4));

    assertThat(pending.complete()).isTrue();
    assertThat(pending.subtrees())
        .filteredOn(subtree -> subtree.top() == folder[0])
        .containsExactly(
            new Subtree(
                new Detachment(Cause.CUT_OFF, folder[0], ROOT, commit),
                DOCUMENTS + 1,
                2 * (DOCUMENTS + 1),
                commit,
                true,
                commit,
                1,
                true,
                0));
  }

  @Test
  void aCountedSetWhoseParentIsDetachedTooGetsNoAdvice() {
    long shelf = story.child(ROOT);
    long folder = story.folder(DOCUMENTS, 1)[0];
    story.commit(draft -> draft.link(shelf, folder).unlink(ROOT, folder));
    story.unlink(shelf, folder);
    awaitCountedSet();
    story.unlink(ROOT, shelf);

    assertThat(wholePreview())
        .extracting(Subtree::top, Subtree::objects, subtree -> subtree.detachment().cause())
        .containsExactly(
            tuple(folder, DOCUMENTS + 1L, Cause.DROPPED), tuple(shelf, 1L, Cause.CUT_OFF));
  }

  @Test
  void duringABuildOfTheIndexAPreviewThatLacksAnOrphanIsIncomplete() {
    story.unlink(ROOT, story.folder(20, 1)[0]);
    story.treeWithParentPointers(300, 1); // Makes the build's audit last.
    boolean[] built = {false};
    story.oracle.watch(entry -> built[0] |= entry.record() instanceof LedgerRecord.Rebuilt);
    story.order(new Order.Rebuild());

    int answers = 0;
    while (!built[0]) {
      try {
        Pending pending = story.rest.within("a preview", () -> story.client.preview(0, 1_000));
        answers++;
        assertThat(pending).matches(found -> !found.complete() || objects(found.subtrees()) == 21);
      } catch (Unavailable _) {
        // As true an answer as any.
      }
      story.world.runFor(20);
    }

    assertThat(answers).isPositive();
    assertThat(objects(wholePreview())).isEqualTo(21);
  }

  @Test
  void aSetInsideItsWindowHasNotBeenDueForAnyTime() {
    story.unlink(ROOT, story.folder(DOCUMENTS, 1)[0]);
    awaitCountedSet();

    assertThat(story.status().sweeps()).extracting(Status.Sweep::ageMs).containsExactly(0L);
  }

  private void awaitCountedSet() {
    story.runUntil(record -> record instanceof SweepRecord.Close);
    story.world.runFor(3_000);
    assertThat(story.status().sweeps()).isNotEmpty().allMatch(sweep -> sweep.bytes() > 0);
  }

  private List<Subtree> wholePreview() {
    Pending pending = story.ask(() -> story.client.preview(0, 1_000));
    assertThat(pending.complete()).as("complete").isTrue();
    return pending.subtrees();
  }

  private static long objects(List<Subtree> subtrees) {
    return subtrees.stream().mapToLong(Subtree::objects).sum();
  }
}
