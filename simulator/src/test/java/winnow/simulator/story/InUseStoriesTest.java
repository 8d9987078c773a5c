package winnow.simulator.story;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.collector.index.Limits;
import winnow.model.Role;
import winnow.simulator.cluster.Layout;

/** A detached set that commits keep using is named in the status, and nothing else is. */
class InUseStoriesTest {
  private static final long WINDOW_MS = 10_000;
  private static final int USES_A_WINDOW = 4;

  private final Story story =
      new Story(1, new Layout(3, 0, 3, 3, 2, Story.PARTITIONS, WINDOW_MS, Limits.STANDARD));

  /** A chain of 200 is too deep for a short search. */
  @ParameterizedTest
  @CsvSource({"20, 3, false", "20, 3, true", "200, 1, false", "200, 1, true"})
  void aDetachedSetInUseIsNamedUntilItGoes(int size, int fanOut, boolean usesWander) {
    long[] tree = story.treeWithParentPointers(size, fanOut);
    story.unlink(ROOT, tree[0]);
    IntConsumer use = i -> write(tree[size - 1 - (usesWander ? 7 * i % size : 0)]);

    repeat(2, use);
    assertThat(story.status().setsKeptByUse()).isZero();
    repeat(3, use);

    assertThat(story.status().setsKeptByUse()).isOne();
    assertThat(story.status().blockers())
        .singleElement()
        .asString()
        .contains(
            "over two windows", usesWander ? "" : ": " + tree[size - 1] + " ", "at least " + size);

    story.world.runFor(WINDOW_MS + 3_000);
    assertThat(story.present(tree)).isEmpty();
    assertThat(story.status().blockers()).isEmpty();
  }

  @Test
  void aDetachedFolderIntoWhichDocumentsAreMovedIsNamed() {
    long inbox = story.child(ROOT);
    long folder = story.child(ROOT);
    story.unlink(ROOT, folder);

    repeat(
        5,
        _ -> {
          long document = story.child(inbox);
          story.commit(
              draft -> draft.unlink(inbox, document).link(folder, document).link(document, folder));
        });

    assertThat(story.status().setsKeptByUse()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDetachedSetThatOnlyMovesUseIsNamed(boolean parentPointers) {
    long page = story.child(ROOT);
    long[] site = story.treeWithParentPointers(3, 2);
    story.commit(draft -> draft.unlink(ROOT, page).link(site[1], page));
    if (parentPointers) {
      story.link(page, site[1]);
    } else {
      story.commit(draft -> draft.unlink(site[1], site[0]).unlink(site[2], site[0]));
    }
    story.unlink(ROOT, site[0]);

    repeat(
        6,
        i -> {
          long from = site[1 + i % 2];
          long to = site[2 - i % 2];
          story.commit(
              draft -> {
                draft.unlink(from, page).link(to, page);
                if (parentPointers) {
                  draft.unlink(page, from).link(page, to);
                }
              });
          if (i < 2 * USES_A_WINDOW) {
            assertThat(story.status().setsKeptByUse()).isZero();
          }
        });

    assertThat(story.status().setsKeptByUse()).isPositive();
  }

  @Test
  void aNewLeaderKnowsHowLongASetHasBeenInUse() {
    long[] tree = story.treeWithParentPointers(20, 3);
    story.unlink(ROOT, tree[0]);
    repeat(5, _ -> write(tree[19]));
    assertThat(story.status().setsKeptByUse()).isOne();

    story.restart(story.fleet.nodes(Role.LEDGER));

    repeat(
        2,
        _ -> {
          write(tree[19]);
          assertThat(story.status().setsKeptByUse()).isOne();
        });
  }

  @Test
  void aSetThatIsLinkedAgainInEveryWindowIsNotNamed() {
    long[] tree = story.treeWithParentPointers(20, 3);
    story.unlink(ROOT, tree[0]);

    repeat(
        6,
        i -> {
          write(tree[0]);
          if (i % 6 == 5) {
            story.link(ROOT, tree[0]);
            story.unlink(ROOT, tree[0]);
          }
          assertThat(story.status().setsKeptByUse()).isZero();
        });
  }

  @Test
  void aMovedObjectThatIsAlwaysInUseStopsBeingQueued() {
    long moved = story.child(ROOT);
    long newer = story.child(story.child(ROOT));
    story.commit(draft -> draft.unlink(ROOT, moved).link(newer, moved));
    story.world.runFor(100);
    repeat(3, _ -> write(moved));
    long kept = story.counted("candidates_kept");

    repeat(3, _ -> write(moved));

    assertThat(story.counted("candidates_kept")).isEqualTo(kept);
    assertThat(story.status().blockers()).isEmpty();
  }

  private void repeat(int windows, IntConsumer use) {
    for (int i = 0; i < windows * USES_A_WINDOW; i++) {
      use.accept(i);
      story.world.runFor(WINDOW_MS / USES_A_WINDOW);
    }
  }

  private void write(long id) {
    story.commit(draft -> draft.write(id));
  }
}
