package winnow.simulator.story.space;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.model.message.SweepStep;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;

/** A large set is prepared inside its window, and stays so through whatever happens meanwhile. */
class EarlySweepStoriesTest {
  static final long GRACE_MS = 60_000;
  private static final int LARGE = 100;
  static final CollectorTuning LIMITS =
      new CollectorTuning(
          64,
          256,
          2_048,
          16,
          50,
          32_768,
          64,
          16_384,
          2 << 20,
          CollectorTuning.STANDARD.paging(),
          CollectorTuning.STANDARD.searching(),
          CollectorTuning.STANDARD.sweeping(),
          new CollectorTuning.Early(LARGE, 4, 120_000),
          CollectorTuning.STANDARD.spreading(),
          CollectorTuning.STANDARD.storage());

  private final Story story =
      new Story(1, new Layout(3, 0, 3, 3, 2, Story.PARTITIONS, GRACE_MS, LIMITS));
  private final long[] folder = story.folder(3 * LARGE, 16);

  @Test
  void itIsListedWithItsSizeAndGoesWithNoMoreReadingWhenItsWindowEnds() {
    long detach = detachAndPrepare();
    Status status = story.status();
    assertThat(status.sweeps().getFirst())
        .extracting(Status.Sweep::objects, Status.Sweep::bytes, Status.Sweep::top)
        .containsExactly((long) folder.length, 16L * folder.length, folder[0]);
    assertThat(status.sweeps().getFirst().dueInMs()).isBetween(40_000L, 54_000L);
    story.world.runFor(30_000);
    assertThat(story.status().blockers()).isEmpty();
    assertThat(story.present(folder)).hasSize(folder.length);

    assertThat(rowsReadUntilGone(detach)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, GRACE_MS / 20})
  void aCutThatIsPastedSoonCostsTwoWalksAndNoSweep(long afterMs) {
    story.world.runFor(2 * GRACE_MS);
    long before = counted("index_rows_read");
    story.unlink(ROOT, folder[0]);
    story.world.runFor(afterMs);
    story.link(ROOT, folder[0]);
    story.world.runFor(2 * GRACE_MS);

    // One read marks a member, one unmarks it, and one checks its support.
    assertThat(counted("index_rows_read") - before).isLessThan(3L * folder.length + 50);
    assertThat(counted("sweeps_early")).isZero();
  }

  @Test
  void aCutThatIsPastedLaterEndsItsSweep() {
    detachAndPrepare();
    story.link(ROOT, folder[0]);
    story.world.runFor(GRACE_MS / 5);

    assertThat(story.status().sweeps()).isEmpty();
    assertThat(counted("objects_spared")).isZero();
    story.settle();
    assertThat(story.present(folder)).hasSize(folder.length);
  }

  @Test
  void aSetThatIsLinkedAgainLeavesTheStatusAtOnce() {
    detachAndPrepare();
    story.link(ROOT, folder[0]);
    story.world.runFor(1_500);

    assertThat(story.status().sweeps()).isEmpty();
  }

  @Test
  void itIsListedThoughItHangsFromAFolderWithParentPointers() {
    long project = story.newId();
    long[] more = story.newIds(100);
    story.commit(
        draft -> {
          draft.create(project).create(more).link(ROOT, project).link(project, folder[0]);
          draft.unlink(ROOT, folder[0]);
          Arrays.stream(more).forEach(id -> draft.link(folder[0], id).link(id, folder[0]));
        });
    story.world.runFor(2 * GRACE_MS);
    long detach = story.unlink(ROOT, project);
    story.world.runFor(GRACE_MS / 5);

    assertListed(1 + folder.length + more.length, detach);
  }

  @Test
  void itIsListedATenthOfAWindowAfterItsTopWasSaved() {
    story.unlink(ROOT, folder[0]);
    story.world.runFor(1_000);
    long save = story.commit(draft -> draft.write(folder[0]));
    story.world.runFor(GRACE_MS / 5);

    assertListed(folder.length, save);
  }

  @Test
  void itIsListedAgainAfterALaterSaveOfItsTop() {
    detachAndPrepare();
    long save = story.commit(draft -> draft.write(folder[0]));
    story.world.runFor(GRACE_MS / 5);

    assertListed(folder.length, save);
  }

  @Test
  void itIsListedThoughAFolderBelowItsTopWasSaved() {
    long project = story.newId();
    story.commit(
        draft ->
            draft
                .create(project)
                .link(ROOT, project)
                .link(project, folder[0])
                .unlink(ROOT, folder[0]));
    story.world.runFor(2 * GRACE_MS);
    story.unlink(ROOT, project);
    story.world.runFor(1_000);
    long save = story.commit(draft -> draft.write(folder[0]));
    story.world.runFor(GRACE_MS / 5);

    assertListed(1 + folder.length, save);
  }

  @Test
  void aDocumentThatIsRescuedIsSparedAndTheRestGoesOnTime() {
    long detach = detachAndPrepare();
    story.link(ROOT, folder[1]);
    story.runUntilFloorPasses(detach);
    story.world.runFor(500);

    assertThat(story.present(folder)).containsExactly(folder[1]);
  }

  @Test
  void aUseThatReachesAllOfItHasItPreparedAgainForTheLaterWindow() {
    story.commit(draft -> draft.link(folder[1], folder[0]));
    detachAndPrepare();
    long use = story.commit(draft -> draft.write(folder[1]));
    story.world.runFor(GRACE_MS / 3);

    assertThat(story.status().sweeps())
        .extracting(Status.Sweep::objects, Status.Sweep::horizon)
        .containsExactly(tuple((long) folder.length, use));
    assertThat(rowsReadUntilGone(use))
        .as("rows read after the window")
        .isLessThan(2L * folder.length);
    assertThat(counted("sweeps_early")).isEqualTo(2);
  }

  @Test
  void itOutlivesEveryLedgerMemberAndItsCoordinator() {
    long detach = detachAndPrepare();
    story.restart(story.fleet.nodes(Role.LEDGER));
    story.world.runFor(5_000);
    coordinator().machine().crash();
    story.world.runFor(20_000);

    assertThat(rowsReadUntilGone(detach)).isZero();
    assertThat(counted("sweeps_adopted")).isOne();
  }

  @Test
  void anOrphanThatIsDueFirstDoesNotWaitForTheSetThatHoldsIt() {
    long older = story.child(ROOT);
    long shared = story.child(older);
    story.link(folder[0], shared);
    long first = story.unlink(ROOT, older);
    story.world.runFor(20_000);
    long detach = detachAndPrepare();
    assertThat(story.status().sweeps().getFirst().objects()).isEqualTo(folder.length + 2);

    story.runUntilFloorPasses(first);
    story.world.runFor(1_000);
    assertThat(story.present(older, shared, folder[0])).containsExactly(shared, folder[0]);
    story.runUntilFloorPasses(detach);
    story.world.runFor(500);
    assertThat(story.present(shared, folder[0])).isEmpty();
    assertThat(counted("sweeps_early")).as("as it was marked, and as searched").isEqualTo(2);
  }

  @Test
  void aPauseDropsItAndItIsFoundAgain() {
    long detach = detachAndPrepare();
    story.order(new Order.Pause("looking"));
    story.world.runFor(1_000);
    story.order(new Order.Resume());
    story.world.runFor(10_000);

    assertThat(rowsReadUntilGone(detach)).isZero();
  }

  @Test
  void aNewSweepLimitDropsItAndItIsFoundAgain() {
    long detach = detachAndPrepare();
    story.order(new Order.SetSweepLimit(10 * LARGE));
    story.world.runFor(10_000);

    assertThat(counted("sweeps_early")).isEqualTo(2);
    assertThat(rowsReadUntilGone(detach)).isZero();
  }

  @Test
  void aSweepThatIsTriedAgainAfterItsTopCameBackKeepsToTheLimit() {
    story.order(new Order.SetSweepLimit(LARGE));
    story.unlink(ROOT, folder[0]);
    story.world.runFor(GRACE_MS + 10_000);
    story.commit(
        draft -> {
          draft.link(ROOT, folder[0]);
          Arrays.stream(folder).skip(1).forEach(id -> draft.unlink(folder[0], id));
        });
    story.world.wires().refuse(message -> message.request() instanceof SweepStep);
    story.order(new Order.SetSweepLimit(10 * LARGE));
    story.world.runFor(2 * GRACE_MS);
    story.order(new Order.SetSweepLimit(LARGE));
    story.world.wires().heal();
    story.world.runFor(2 * GRACE_MS);

    assertThat(story.present(folder)).hasSize(folder.length);
    assertThat(story.status().sweeps()).singleElement().matches(Status.Sweep::awaitsApproval);
  }

  @Test
  void twoSetsThatShareAnAssetAreBothPrepared() {
    long[] other = story.folder(3 * LARGE, 16);
    long shared = story.child(folder[0]);
    story.link(other[0], shared);
    story.unlink(ROOT, other[0]);
    story.world.runFor(1_000);
    story.unlink(ROOT, folder[0]);
    story.world.runFor(GRACE_MS / 2);

    assertThat(story.status().sweeps()).hasSize(2);
    assertThat(counted("sweeps_blocked")).isZero();
    story.settle();
    assertThat(story.present(folder[0], other[0], shared)).isEmpty();
  }

  @Test
  void aShorterWindowBringsItForward() {
    detachAndPrepare();
    story.order(new Order.SetGrace(1_000));
    story.world.runFor(1_000);

    assertThat(story.present(folder)).isEmpty();
  }

  private void assertListed(long objects, long horizon) {
    assertThat(story.status().sweeps())
        .extracting(Status.Sweep::objects, Status.Sweep::horizon)
        .containsExactly(tuple(objects, horizon));
  }

  private long detachAndPrepare() {
    long detach = story.unlink(ROOT, folder[0]);
    story.world.runFor(GRACE_MS / 10 + 3_000);
    assertThat(story.status().sweeps()).hasSize(1);
    return detach;
  }

  private long rowsReadUntilGone(long detach) {
    long before = counted("index_rows_read");
    story.runUntilFloorPasses(detach);
    story.world.runFor(300);
    assertThat(story.present(folder)).as("objects left after the window").isEmpty();
    return counted("index_rows_read") - before;
  }

  private Node coordinator() {
    Topology topology = story.oracle.topology().orElseThrow();
    return story.fleet.node(
        topology
            .copies(Role.COLLECTOR, topology.partitionOf(folder[0]))
            .getFirst()
            .member()
            .name());
  }

  private long counted(String counter) {
    return story.fleet.nodes(Role.COLLECTOR).stream()
        .mapToLong(node -> node.counter(counter))
        .sum();
  }
}
