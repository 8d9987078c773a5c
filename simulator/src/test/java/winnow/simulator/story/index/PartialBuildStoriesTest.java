package winnow.simulator.story.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.collector.index.CollectorTuning;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.log.CollectorRecord;
import winnow.model.log.JudgeRecord;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.log.SweepRecord;
import winnow.model.message.ExplainCalls.Detachment;
import winnow.model.message.ExplainCalls.Subtree;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;

/** One partition of the index is built again, and the others are kept. */
class PartialBuildStoriesTest {
  private static final long GRACE_MS = 60_000;

  private final Story story =
      new Story(1, new Layout(3, 0, 3, 3, 1, Story.PARTITIONS, GRACE_MS, CollectorTuning.STANDARD));
  private final List<Node> collectors = story.fleet.nodes(Role.COLLECTOR);
  private final long[] tree = story.treeWithParentPointers(40, 3);
  private final long[] folder = story.folder(16, 16);

  /** For each attempt from now on, whether it is partial. */
  private final List<Boolean> attempts = new ArrayList<>();

  PartialBuildStoriesTest() {
    story.oracle.watch(
        entry -> {
          if (entry.record() instanceof Notice.Rebuild build) {
            attempts.add(build.isPartial());
          }
        });
    story.world.runFor(GRACE_MS + 5_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aLostPartitionIsBuiltAloneAndItsOrphansKeepTheirWindows(int partition) {
    story.unlink(ROOT, folder[0]);
    long detachedAtMs = story.world.millis();
    story.world.runFor(20_000);
    story.restart(story.fleet.nodes(Role.LEDGER));

    collectors.forEach(node -> node.losePartition(partition));
    collectors.forEach(Node::start);
    story.unlink(tree[0], tree[1]);
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);
    assertThat(story.present(folder)).hasSize(folder.length);
    story.world.runFor(detachedAtMs + GRACE_MS + 15_000 - story.world.millis());

    assertThat(story.present(folder)).isEmpty();
    assertThat(attempts).containsExactly(true);
    story.settle();
  }

  @Test
  void aQuestionKeepsItsOrphansInTheNewPartition() {
    story.order(new Order.SetSweepLimit(10));
    long detach = story.unlink(ROOT, folder[0]);
    story.world.runFor(GRACE_MS + 10_000);

    rebuild(partitionOf(folder[0]));
    story.world.runFor(30_000);
    assertThat(story.present(folder)).hasSize(folder.length);
    story.order(new Order.Approve(detach));
    story.world.runFor(30_000);

    assertThat(story.present(folder)).isEmpty();
    assertThat(attempts).containsExactly(true);
    story.settle();
  }

  /** The ledger's history has neither so many dropped references, nor a top below another. */
  @Test
  void everyTopOfACommitInTheWindowKeepsItsFormerParent() {
    long[] wide = story.folder(300, 1);
    story.commit(draft -> IntStream.range(1, 300).forEach(i -> draft.link(wide[i], wide[i + 1])));
    story.commit(draft -> draft.write(wide[0]).clear());
    story.world.runFor(5_000);
    Supplier<Detachment> detachment =
        () -> story.ask(() -> story.client.explain(wide[200])).detachment();
    Detachment before = detachment.get();

    rebuild(partitionOf(wide[200]));

    assertThat(before.parent()).isEqualTo(wide[0]);
    assertThat(detachment.get()).isEqualTo(before);
    assertThat(attempts).containsExactly(true);
    story.settle();
  }

  /** Any partition may answer a preview, and need not have any of those orphans itself. */
  @Test
  void garbageOfNoKnownCommitIsBlamedOnNone() {
    long orphan =
        LongStream.of(folder).skip(1).filter(id -> partitionOf(id) == 1).min().orElseThrow();
    story.order(new Order.Pause("to keep the orphan"));
    collectors.forEach(Node::wipe);
    story.runUntilFloorPasses(story.unlink(folder[0], orphan));
    story.restart(story.fleet.nodes(Role.LEDGER));
    collectors.forEach(Node::start);
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);
    story.child(ROOT);
    story.world.runFor(2_000);

    for (int partition : new int[] {0, 2, 3}) {
      rebuild(partition);
    }

    assertThat(attempts).containsExactly(false, true, true, true);
    for (int asked = 0; asked < 8; asked++) {
      assertThat(story.ask(() -> story.client.preview(0, 100)).subtrees())
          .extracting(Subtree::detachment)
          .containsExactly(Detachment.unknown(orphan));
    }
  }

  @Test
  void theReferencesOfItsDeadAreReleasedThoughTheirRowsAreLost() {
    story.commit(draft -> Arrays.stream(tree).forEach(id -> draft.link(folder[1], id)));
    story
        .world
        .wires()
        .drop(
            message ->
                message.request() instanceof LedgerCalls.Submit submit
                    && submit.record() instanceof CollectorRecord.Release);
    story.unlink(ROOT, folder[0]);
    story.runUntil(SweepRecord.Execute.class::isInstance);
    story.world.runFor(2_000);

    story.order(new Order.RebuildPartitions(IdSet.of(partitionOf(folder[1]))));
    story.runUntil(Notice.Rebuild.class::isInstance);
    story.world.runFor(2_000);
    story.world.wires().heal();
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);

    assertThat(attempts).containsExactly(true);
    story.settle();
  }

  /** Each build comes after moves that lower ranks, and the oracle checks every later verdict. */
  @Test
  void ranksStayInOrderThroughOneBuildAfterAnother() {
    RandomGenerator random = story.world.random();
    long[] parents = new long[60];
    long[] ids = LongStream.generate(() -> story.child(ROOT)).limit(parents.length).toArray();
    Arrays.fill(parents, ROOT);
    for (int round = 0; round < 8; round++) {
      for (int move = 0; move < 25; move++) {
        int moved = random.nextInt(ids.length);
        long id = ids[moved];
        long from = parents[moved];
        long to = random.nextInt(8) == 0 ? ROOT : ids[random.nextInt(ids.length)];
        if (to != from && to != id && !story.oracle.graph().get(id).newest().refs().contains(to)) {
          story.commit(draft -> draft.unlink(from, id).unlink(id, from).link(to, id).link(id, to));
          parents[moved] = to;
        }
      }
      story.world.runFor(1_000);
      rebuild(round % Story.PARTITIONS);
    }

    assertThat(attempts).hasSize(8).containsOnly(true);
    story.settle();
  }

  @Test
  void allIsBuiltIfACommitHasLeftItsWindowUnjudged() {
    collectors.forEach(node -> node.losePartition(0));
    story.runUntilFloorPasses(story.unlink(ROOT, folder[0]));
    story.restart(story.fleet.nodes(Role.LEDGER));
    collectors.forEach(Node::start);
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);

    assertThat(attempts).containsExactly(false);
    story.settle();
  }

  @Test
  void allIsBuiltIfASecondOrderComesJustAheadOfTheMarker() {
    collectors.subList(1, 3).forEach(node -> node.machine().kill());
    story.unlink(ROOT, folder[0]);
    story.world.runFor(5_000);
    boolean[] sent = {false};
    story
        .world
        .wires()
        .delay(
            message -> {
              boolean begins = message.request() instanceof LedgerCalls.Submit(Notice.Rebuild _, _);
              sent[0] |= begins;
              return begins ? 100 : 0;
            });
    story.order(new Order.RebuildPartitions(IdSet.of(0)));
    story.world.runUntil(() -> sent[0]);
    story.oracle.watch(
        entry -> {
          if (entry.record() instanceof LedgerRecord.WantRebuild) {
            story.fleet.quorum().stallLeader(200);
          }
        });
    rebuild(1);

    assertThat(attempts).containsExactly(true, false);
    collectors.subList(1, 3).forEach(Node::start);
    story.settle();
  }

  @Test
  void allIsBuiltIfTheOrderOfAnUnjudgedCommitsWritesMattered() {
    story
        .world
        .wires()
        .drop(
            message ->
                message.request() instanceof LedgerCalls.Submit submit
                    && submit.record() instanceof JudgeRecord);
    long[] ring = story.newIds(8);
    story.commit(
        draft -> {
          for (int i = ring.length - 1; i >= 0; i--) {
            draft.create(ring[i]);
          }
          for (int i = 0; i < ring.length; i++) {
            draft.link(ring[i], ring[(i + 1) % ring.length]);
          }
        });
    story.order(new Order.RebuildPartitions(IdSet.of(partitionOf(ring[7]))));
    story.runUntil(Notice.Rebuild.class::isInstance);
    story.world.wires().heal();
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);

    assertThat(attempts).containsExactly(true, false);
    story.settle();
  }

  @Test
  void anOrderForAPartitionThatDoesNotExistIsRefused() {
    assertThatThrownBy(() -> rebuild(Story.PARTITIONS)).hasMessageContaining("from 0 to 3");
  }

  private void rebuild(int partition) {
    story.order(new Order.RebuildPartitions(IdSet.of(partition)));
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);
  }

  private static int partitionOf(long id) {
    return Ids.partition(id, Story.PARTITIONS);
  }
}
