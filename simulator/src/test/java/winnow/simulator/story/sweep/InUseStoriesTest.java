package winnow.simulator.story.sweep;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.message.Order;
import winnow.simulator.cluster.Layout;
import winnow.simulator.oracle.Life;
import winnow.simulator.story.Story;

/** A detached set that commits keep using is named in the status, and nothing else is. */
class InUseStoriesTest {
  private static final long WINDOW_MS = 10_000;
  private static final int USES_A_WINDOW = 4;

  private final Story story =
      new Story(
          1, new Layout(3, 0, 3, 3, 2, Story.PARTITIONS, WINDOW_MS, CollectorTuning.STANDARD));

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
            "over two windows",
            usesWander ? "" : ": " + tree[size - 1] + " ",
            "a set of " + size + ")");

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shortDeletionsOfOverlappingFoldersAreNotNamed(boolean movesDeleted) {
    int stepsAWindow = 50;
    story.order(new Order.SetGrace(stepsAWindow * BusyTree.STEP_MS));
    BusyTree tree = new BusyTree(story, 200, 1, movesDeleted);
    Map<Long, Integer> stepsDetached = new HashMap<>();
    int mayBeNamedUntil = 0; // Deletions above one another can add up to a long detach.

    for (int step = 0; step < 10 * stepsAWindow; step++) {
      tree.step();
      List<Long> orphans = story.oracle.graph().orphans().stream().map(Life::id).toList();
      stepsDetached.keySet().retainAll(orphans);
      orphans.forEach(id -> stepsDetached.merge(id, 1, Integer::sum));
      if (stepsDetached.values().stream().anyMatch(steps -> steps > 3 * stepsAWindow / 2)) {
        mayBeNamedUntil = step + stepsAWindow / 2;
      }
      if (step % 10 == 0 && step > mayBeNamedUntil) {
        assertThat(story.status().setsKeptByUse()).as("sets at step %d", step).isZero();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {700, 1_100, 1_900, 2_300})
  void aDetachedFolderIsNamedWhileOneDocumentMovesInAndOut(int msBetweenMoves) {
    long inbox = story.child(ROOT);
    long folder = story.child(ROOT);
    long document = story.child(inbox);
    story.link(document, inbox);
    story.unlink(ROOT, folder);
    long[] homes = {inbox, folder};

    for (int moves = 0; moves < 5 * WINDOW_MS / msBetweenMoves; moves++) {
      int from = moves % 2;
      story.commit(draft -> BusyTree.move(draft, document, homes[from], homes[1 - from]));
      story.world.runFor(msBetweenMoves);
    }

    assertThat(story.status().setsKeptByUse()).isOne();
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
