package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.model.Role;
import winnow.model.log.SweepRecord;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.simulator.story.Story;
import winnow.simulator.workload.Draft;
import winnow.world.RequestNames;

/** The reclaim lag is not above the true one. The oracle checks that it is not below. */
class ReclaimLagStoriesTest {
  /** How long it may take until the status shows that work is done. */
  private static final long NEWS_MS = 4_000;

  private static final long LOOK_EVERY_MS = 250;

  /** The true lag at some time. */
  private record Truth(long atMs, long lagMs) {}

  private final Story story = new Story();
  private final ArrayDeque<Truth> lately = new ArrayDeque<>();

  @Test
  void movesUnderAPauseAreNoLag() {
    long[] folder = story.folder(8, 1);
    pause();
    for (int i = 2; i < folder.length; i++) {
      long document = folder[i];
      story.commit(draft -> draft.unlink(folder[0], document).link(folder[1], document));
    }

    watchFor(40_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6_000})
  void aRebuildAndARestartUnderAPauseKeepTheLag(int objects) {
    long[] folder = story.folder(objects, 1);
    pause();
    story.unlink(ROOT, folder[0]);
    watchFor(60_000);
    story.child(ROOT);
    watchFor(20_000);
    long lagMs = story.status().reclaimLagMs();

    story.order(new Order.Rebuild());
    story.world.runFor(30_000);
    assertThat(story.status().reclaimLagMs()).isBetween(lagMs + 29_000, lagMs + 40_000);

    story.restart(story.fleet.nodes());
    story.world.runFor(30_000);
    assertThat(story.status().reclaimLagMs()).isBetween(lagMs + 59_000, lagMs + 80_000);
  }

  @Test
  void anOrphanThatIsLinkedAgainOrUsedNoLongerCountsFromItsDetach() {
    long rescued = story.child(ROOT);
    long written = story.child(ROOT);
    pause();
    story.commit(draft -> draft.unlink(ROOT, rescued).unlink(ROOT, written));
    watchFor(30_000);

    story.link(ROOT, rescued);
    story.commit(draft -> draft.write(written));
    watchFor(30_000);

    assertThat(story.status().reclaimLagMs()).isBetween(26_000L, 32_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSetThatAwaitsApprovalDoesNotCountFromOlderOrphansThatHaveGone(boolean restart) {
    long[] older = story.folder(8, 1);
    long[] large = story.folder(60, 1);
    story.order(new Order.SetSweepLimit(50));
    pause();
    story.commit(draft -> IntStream.range(1, 9).forEach(i -> draft.unlink(older[0], older[i])));
    watchFor(40_000);
    story.unlink(ROOT, large[0]);
    watchFor(10_000);

    resume();
    watchFor(20_000);
    if (restart) {
      story.restart(story.fleet.nodes(Role.COLLECTOR));
      story.world.runFor(15_000);
    }
    watchFor(10_000);

    assertThat(story.status().sweeps()).anyMatch(Status.Sweep::awaitsApproval);
    assertThat(story.status().objectsReclaimed()).isEqualTo(8);
  }

  /** The hub has too many referrers for a quick sweep, so it is left to the folder's release. */
  @Test
  void anOrphanThatLaterUsedGarbageHeldCountsFromThatUse() {
    long[] folder = story.folder(100, 1);
    long hub = story.newId();
    story.commit(
        draft -> {
          draft.create(hub);
          IntStream.range(1, folder.length).forEach(i -> draft.link(folder[i], hub));
        });
    story.unlink(ROOT, folder[0]);
    for (int write = 0; write < 40; write++) {
      story.commit(draft -> draft.write(folder[0]));
      watchFor(1_000);
    }
    story.runUntil(record -> record instanceof SweepRecord.Execute);
    pause();

    watchFor(20_000);

    assertThat(story.present(folder[0], hub)).containsExactly(hub);
  }

  @Test
  void soDoesOneThatIsHeldUnderAPause() {
    long[] tree = story.treeWithParentPointers(4, 3);
    pause();
    story.unlink(ROOT, tree[0]);
    watchFor(10_000);

    story.commit(draft -> draft.write(tree[3]));

    watchFor(10_000);
  }

  /** Only a walk can learn that the use keeps the top, and this one takes ten seconds. */
  @Test
  void soDoesOneThatTakesLongToWalkOnceItIsWalked() {
    useASetThatTakesLongToWalk();
    for (int second = 0; second < 25; second++) {
      story.world.runFor(1_000);
      story.status(); // The oracle fails it if the lag is too low.
    }

    watchFor(10_000);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/old-orphans-dated-new-sets.md",
      withExceptions = AssertionError.class)
  void andWhileItIsWalked() {
    useASetThatTakesLongToWalk();

    watchFor(10_000);
  }

  private void useASetThatTakesLongToWalk() {
    long[] list = story.treeWithParentPointers(200, 1);
    pause();
    story.unlink(ROOT, list[0]);
    story.world.runFor(15_000);
    story
        .world
        .wires()
        .delay(it -> it.reply() == null && RequestNames.is("Visit", it.request()) ? 100 : 0);

    story.commit(draft -> draft.write(list[199]));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatAwaitsApproval(boolean restart) {
    long[] tree = story.treeWithParentPointers(200, 70);
    story.order(new Order.SetSweepLimit(50));
    story.unlink(ROOT, tree[0]);
    watchFor(15_000);

    story.commit(draft -> draft.write(tree[199]));
    watchFor(15_000);
    story.commit(draft -> draft.write(tree[60]));
    if (restart) {
      story.restart(story.fleet.nodes(Role.COLLECTOR));
      story.world.runFor(15_000);
    }
    watchFor(15_000);

    assertThat(story.status().sweeps()).anyMatch(Status.Sweep::awaitsApproval);
  }

  /** The holder was detached by another commit, and no document's row shows its use. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void olderGarbageThatIsWrittenPutsOffOnlyWhatItHolds(int notHeld) {
    long[] folder = story.folder(300, 1);
    long holder = story.child(ROOT);
    story.commit(
        draft ->
            IntStream.range(1, folder.length - notHeld)
                .forEach(i -> draft.link(holder, folder[i])));
    pause();
    story.unlink(ROOT, holder);
    story.commit(
        draft ->
            IntStream.range(1, folder.length).forEach(i -> draft.unlink(folder[0], folder[i])));
    watchFor(20_000);

    story.commit(draft -> draft.write(holder));
    watchFor(10_000);

    assertThat(story.status().reclaimLagMs() > 20_000).isEqualTo(notHeld > 0);
    resume();
    watchFor(10_000);
    story.settle();
  }

  @Test
  void aWaitingSetIsNotWalkedAgainWhileOnlyTheLivingAreUsed() {
    long living = story.child(ROOT);
    long[] tree = story.treeWithParentPointers(200, 3);
    pause();
    story.unlink(ROOT, tree[0]);
    watchFor(15_000);
    long rows = story.counted("due_rows_read");

    for (int write = 0; write < 20; write++) {
      story.commit(draft -> draft.write(living));
      watchFor(1_000);
    }

    assertThat(story.counted("due_rows_read")).isEqualTo(rows).isBetween(200L, 1_000L);
  }

  /** The collectors are slow, and a pause has left them behind. Then they are fast again. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aSteadyTangledLoadOnSlowCollectors(long seed) {
    Tangle tangle = new Tangle(seed);
    pause();
    tangle.editFor(30_000);
    story.world.wires().delay(it -> isCollector(it.from()) && isCollector(it.to()) ? 30 : 0);
    resume();
    tangle.editFor(60_000);
    story.world.wires().heal();
    tangle.editFor(15_000);

    assertThat(story.counted("survivors_queued")).isPositive();
    assertThat(story.counted("sweeps_thorough")).isPositive();
    story.settle();
  }

  /**
   * Folders that link each other's documents. Now and then one is a ring, too long to be confirmed
   * by a quick sweep. Documents are moved, and whole folders are dropped.
   */
  private final class Tangle {
    private final Random random;
    private final List<long[]> folders = new ArrayList<>();

    Tangle(long seed) {
      random = new Random(seed);
    }

    void editFor(long millis) {
      for (long endMs = story.world.millis() + millis; story.world.millis() < endMs; ) {
        long[] folder = story.newIds(random.nextInt(24) == 0 ? 150 : 4);
        story.commit(draft -> edit(draft, folder));
        watchFor(LOOK_EVERY_MS);
      }
    }

    private void edit(Draft draft, long[] folder) {
      draft.create(folder).link(ROOT, folder[0]);
      for (int i = 1; i < folder.length; i++) {
        draft.link(folder[i - 1], folder[i]);
      }
      draft.link(folder[folder.length - 1], folder[0]);
      if (folders.size() > 8) {
        long[] dropped = folders.remove(random.nextInt(folders.size()));
        draft.unlink(ROOT, dropped[0]);
        if (random.nextInt(3) > 0) {
          long[] other = folders.get(random.nextInt(folders.size()));
          draft.link(dropped[1], other[2]);
        }
        if (random.nextInt(3) == 0) {
          draft.link(folder[1], dropped[2]);
        }
      }
      folders.add(folder);
    }
  }

  private static boolean isCollector(String node) {
    return node.startsWith("collector");
  }

  private void pause() {
    story.order(new Order.Pause("so that due work waits"));
  }

  private void resume() {
    story.status().pauses().forEach(pause -> story.order(new Order.Resume(pause.id())));
  }

  /** Times of the past are kept to within a sixteenth of their age. */
  private void watchFor(long millis) {
    for (long endMs = story.world.millis() + millis; story.world.millis() < endMs; ) {
      lately.add(new Truth(story.world.millis(), story.oracle.trueLagMs()));
      story.world.runFor(LOOK_EVERY_MS);
      long shownMs = story.status().reclaimLagMs();
      long nowMs = story.world.millis();
      lately.removeIf(truth -> truth.atMs() < nowMs - NEWS_MS);
      long mostMs =
          lately.stream().mapToLong(it -> it.lagMs() + nowMs - it.atMs()).max().orElseThrow();
      assertThat(shownMs)
          .as("the lag at %d ms, which is truly %d ms", nowMs, story.oracle.trueLagMs())
          .isLessThanOrEqualTo(Math.max(NEWS_MS, mostMs + mostMs / 16));
    }
  }
}
