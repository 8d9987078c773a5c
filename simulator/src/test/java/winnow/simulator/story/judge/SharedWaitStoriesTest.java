package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static winnow.simulator.story.Story.ROOT;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.IdSet;
import winnow.model.Role;
import winnow.model.message.ExplainCalls.ApprovalEffect;
import winnow.model.message.ExplainCalls.Subtree;
import winnow.model.message.Order;
import winnow.model.message.Status;

/** Two detaches await approval, and share a subtree, which counts under the later one. */
class SharedWaitStoriesTest extends SweepLimitStories {
  /** The collectors learn of an answer, and the status of their work, within this time. */
  private static final long NEWS_MS = 4_000;

  private long first;
  private long second;
  private long shared;

  @ParameterizedTest
  @ValueSource(ints = {300, 6_000})
  void theWaitForAnAnswerIsNoLagAndNoCollectorsFault(int sharedDocuments) {
    detachBoth(sharedDocuments);
    assertNoLagFor(LONG_ENOUGH_MS);

    story.order(new Order.Approve(second));
    assertNoLagFor(LONG_ENOUGH_MS);
    assertThat(story.status().objectsReclaimed()).isEqualTo(101);

    story.order(new Order.Approve(first));
    assertNoLagFor(LONG_ENOUGH_MS);
    story.settle();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLagRunsFromTheAnswerIfTheCollectorsNeverHearOfIt(boolean crash) {
    detachBoth(300);
    story.world.runFor(4 * LONG_ENOUGH_MS);
    if (crash) {
      story.fleet.nodes(Role.COLLECTOR).forEach(node -> node.machine().crash());
    } else {
      story.world.wires().drop(it -> is("GetTerms", it.request()));
    }

    story.order(new Order.Approve(second));
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.status().reclaimLagMs())
        .isBetween(LONG_ENOUGH_MS - 1_000, LONG_ENOUGH_MS + NEWS_MS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPlanCountsWhatThenGoes(boolean laterFirst) {
    detachBoth(300);
    long sooner = laterFirst ? second : first;
    long last = laterFirst ? first : second;

    assertThat(plan(sooner)).isEqualTo(new ApprovalEffect(101, 101, IdSet.of(last), new IdSet()));
    approve(sooner, 101);
    assertThat(plan(last)).isEqualTo(new ApprovalEffect(402, 402, new IdSet(), new IdSet()));
    approve(last, 503);
  }

  @Test
  void whatIsLeftOfTheApprovedOneNamesTheOther() {
    detachBoth(300);
    approve(second, 101);

    assertThat(story.ask(() -> story.client.preview(0, 100)).subtrees())
        .extracting(Subtree::mark, Subtree::objects, Subtree::keptBy)
        .containsExactly(tuple(second, 301L, first), tuple(first, 101L, 0L));
    assertThat(story.ask(() -> story.client.explain(shared)).keptBy()).isEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPlanNamesTheSubfolderThatLosesItsParent(boolean parentPointer) {
    long parent = story.folder(60, 1)[0];
    long subfolder = story.folder(70, 1)[0];
    story.commit(draft -> draft.link(parent, subfolder).unlink(ROOT, subfolder));
    if (parentPointer) {
      story.link(subfolder, parent);
    }
    story.order(new Order.SetSweepLimit(50));
    long inner = story.unlink(parent, subfolder);
    long outer = story.unlink(ROOT, parent);
    story.runUntilFloorPasses(outer);

    assertThat(plan(outer))
        .isEqualTo(
            parentPointer
                ? new ApprovalEffect(0, 0, IdSet.of(inner), new IdSet())
                : new ApprovalEffect(61, 61, new IdSet(), IdSet.of(inner)));
    approve(outer, parentPointer ? 0 : 61);
  }

  @Test
  void aPlanThatRunsOutOfTimeGivesARange() {
    detachBoth(300);
    story.order(new Order.Approve(second));
    story.world.runFor(LONG_ENOUGH_MS);
    story.world.wires().delay(it -> it.reply() == null && is("Visit", it.request()) ? 1_900 : 0);

    ApprovalEffect effect = plan(first);

    assertThat(effect.leastObjects()).isBetween(101L, 402L);
    assertThat(effect.mostObjects()).isEqualTo(402);
  }

  /** Folders that refer to each other at random, and are detached one by one. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void everyPlanComesTrueInATangle(long seed) {
    Random random = new Random(seed);
    List<long[]> folders = IntStream.range(0, 8).mapToObj(i -> story.folder(3 + i, 1)).toList();
    for (int link = 0; link < 7; link++) {
      long from = folders.get(random.nextInt(8))[random.nextInt(3)];
      story.link(from, folders.get(random.nextInt(8))[random.nextInt(3)]);
    }
    story.order(new Order.SetSweepLimit(5));
    folders.forEach(folder -> story.unlink(ROOT, folder[0]));
    story.world.runFor(LONG_ENOUGH_MS);
    assertThat(waiting()).hasSizeGreaterThan(1);

    while (!waiting().isEmpty()) {
      long commit = waiting().get(random.nextInt(waiting().size())).id();
      ApprovalEffect effect = plan(commit);
      assertThat(effect.mostObjects()).isEqualTo(effect.leastObjects());
      approve(commit, story.status().objectsReclaimed() + effect.leastObjects());
      assertNoLagFor(1_000);
    }
  }

  private ApprovalEffect plan(long commit) {
    return story.ask(() -> story.client.planApproval(commit));
  }

  private void approve(long commit, long reclaimedInAll) {
    story.order(new Order.Approve(commit));
    story.world.runFor(LONG_ENOUGH_MS);
    assertThat(story.status().objectsReclaimed()).isEqualTo(reclaimedInAll);
  }

  private void detachBoth(int sharedDocuments) {
    long[] owners = folders(2, 100);
    shared = story.folder(sharedDocuments, 1)[0];
    story.commit(
        draft -> draft.link(owners[0], shared).link(owners[1], shared).unlink(ROOT, shared));
    story.order(new Order.SetSweepLimit(50));
    first = story.unlink(ROOT, owners[0]);
    second = story.unlink(ROOT, owners[1]);
    story.runUntilFloorPasses(second);
  }

  private void assertNoLagFor(long millis) {
    for (long endMs = story.world.millis() + millis; story.world.millis() < endMs; ) {
      story.world.runFor(100);
      Status status = story.status();
      assertThat(status.reclaimLagMs()).isLessThan(NEWS_MS);
      assertThat(status.blockers()).noneMatch(line -> line.contains("index partitions with work"));
    }
  }
}
