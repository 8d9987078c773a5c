package winnow.simulator.story.sweep;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.model.IdSet;
import winnow.model.Rank;
import winnow.model.log.CollectorRecord;
import winnow.model.log.CollectorRecord.Lowered;
import winnow.model.log.JudgeRecord;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LogRecord;
import winnow.model.log.Notice;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.simulator.story.Story;
import winnow.world.RequestNames;
import winnow.world.Wires;

/** Live candidates are kept by ranks, in a whole cluster. */
class RankStoriesTest {
  private static final int LINKS = 6_000;
  private static final int APPENDS = 400;

  /** More than a batch takes. */
  private static final int LARGE = 2_100;

  private final Story story = new Story();

  @Test
  void appendsToAListWithATailPointerDoNotEachWalkIt() {
    assertAppendsShareAWalk(() -> {});
  }

  @Test
  void norDoAppendsToAListThatIsOlderThanTheIndex() {
    assertAppendsShareAWalk(
        () -> {
          story.world.runFor(2 * Story.GRACE_MS);
          rebuild(() -> {});
        });
  }

  private void assertAppendsShareAWalk(Runnable beforeTheAppends) {
    long list = story.child(ROOT);
    long[] links = story.newIds(LINKS + APPENDS);
    story.commit(
        draft -> {
          draft
              .create(Arrays.copyOf(links, LINKS))
              .link(list, links[0])
              .link(list, links[LINKS - 1]);
          for (int i = 1; i < LINKS; i++) {
            draft.link(links[i - 1], links[i]);
          }
        });
    beforeTheAppends.run();
    long before = story.counted("index_rows_read");
    for (int i = LINKS; i < links.length; i++) {
      long tail = links[i - 1];
      long next = links[i];
      story.commit(
          draft -> draft.create(next).link(tail, next).unlink(list, tail).link(list, next));
      story.world.runFor(20);
    }
    story.world.runUntil(() -> story.counted("candidates_kept") >= APPENDS);

    assertThat((story.counted("index_rows_read") - before) / APPENDS)
        .as("rows an append")
        .isLessThan(5);
  }

  @Test
  void aBuiltIndexQueuesNoSurvivorThatKeepsItsParent() {
    assertThat(reclaimAfterABuild()).as("given a support").isEmpty();
  }

  @Test
  void norDoesOneWhoseFloodOfSupportsFailed() {
    story.world.wires().drop(message -> RequestNames.is("Enlist", message.request()));

    reclaimAfterABuild();
  }

  @Test
  void aRingThatABuildLeftWithoutSupportsFallsWithItsFolder() {
    long folder = story.child(ROOT);
    long[] ring = story.newIds(2);
    story.commit(draft -> draft.create(ring).link(folder, ring[0]).link(folder, ring[1]));
    story.commit(draft -> draft.link(ring[0], ring[1]).link(ring[1], ring[0]));
    story.world.wires().drop(message -> RequestNames.is("Enlist", message.request()));
    build(() -> {});

    story.unlink(ROOT, folder);
    story.healOnceJudged();
    story.settle();

    assertThat(story.present(folder, ring[0], ring[1])).isEmpty();
  }

  @Test
  void slowAndLostAnswersCostABuildNoSupport() {
    Set<String> lost = new HashSet<>();
    Wires wires = story.world.wires();
    wires.delay(message -> RequestNames.is("SetHints", message.request()) ? 4_000 : 0);
    wires.drop(
        message ->
            RequestNames.is("Step", message.request())
                && message.reply() != null
                && lost.add(message.from()));

    assertThat(reclaimAfterABuild()).as("given a support").isEmpty();

    assertThat(lost).isNotEmpty();
  }

  /** Returns the supports that the judge had to find. */
  private List<Lowered> reclaimAfterABuild() {
    long[] living = story.treeWithParentPointers(200, 3);
    long[] doomed = story.treeWithParentPointers(5, 3);
    story.commit(draft -> Arrays.stream(living).skip(100).forEach(id -> draft.link(doomed[1], id)));
    build(() -> {});

    List<Lowered> lines = story.watchVerdictLines();

    story.unlink(ROOT, doomed[0]);
    story.healOnceJudged();
    story.settle();

    assertThat(story.counted("survivors_released")).isGreaterThanOrEqualTo(100);
    assertThat(story.counted("survivors_queued")).as("survivors queued").isZero();
    return lines;
  }

  @Test
  void aBuiltIndexSupportsChainedLeavesAtEveryDepth() {
    long[] inner = story.newIds(2);
    long[] leaves = story.newIds(1_500);
    story.commit(
        draft -> {
          draft
              .create(inner)
              .create(leaves)
              .link(ROOT, inner[0])
              .link(inner[0], inner[1])
              .link(inner[0], leaves[0]);
          for (int i = 1; i < leaves.length; i++) {
            draft
                .link(inner[1], leaves[i])
                .link(leaves[i - 1], leaves[i])
                .link(leaves[i], leaves[i - 1]);
          }
        });
    long pin = story.child(ROOT);
    rebuild(() -> {});
    story.commit(draft -> Arrays.stream(leaves).forEach(leaf -> draft.link(pin, leaf)));

    List<Lowered> lines = story.watchVerdictLines();

    story.unlink(ROOT, pin);
    story.settle();

    assertThat(lines).as("given a support").isEmpty();
    assertThat(story.counted("survivors_queued") + story.counted("ranks_lowered")).isZero();
  }

  @Test
  void aRingOfGarbageThatIsLinkedDuringABuildCanStillGo() {
    assertALinkedRingOfGarbageCanStillGo(0);
  }

  /** A pass ranks all that it revives, but a search keeps each support that seems to hold. */
  @Test
  void soCanOneThatHoldsTooMuchForAPass() {
    assertALinkedRingOfGarbageCanStillGo(LARGE);
  }

  private void assertALinkedRingOfGarbageCanStillGo(int leaves) {
    long folder = story.child(ROOT);
    long[] ring = story.newIds(2);
    long[] held = story.newIds(leaves);
    story.commit(
        draft -> {
          draft.create(ring).create(held).link(ring[0], ring[1]).link(ring[1], ring[0]);
          LongStream.of(held).forEach(leaf -> draft.link(ring[1], leaf));
        });
    // Without the flood, a sole referrer is all that the new index knows of supports.
    story.world.wires().drop(message -> RequestNames.is("Enlist", message.request()));
    rebuild(() -> story.link(folder, ring[0]));

    story.unlink(folder, ring[0]);
    story.settle();

    assertThat(story.present(ring)).isEmpty();
  }

  @Test
  void aPathThatDoesNotFitAboveItsAnchorTakesThatAlong() {
    assertMovesTakeTheAnchorAlong(3);
  }

  @Test
  void soDoesOneThatIsTooLongForABatchToClimb() {
    assertMovesTakeTheAnchorAlong(100);
  }

  /** Each move puts a new path above the child, so the room below the parent soon runs out. */
  private void assertMovesTakeTheAnchorAlong(int length) {
    long parent = story.child(ROOT);
    long[] child = {story.folder(3_000, 1)[0]};
    story.commit(draft -> draft.unlink(ROOT, child[0]).link(parent, child[0]));
    List<Long> lowered = new ArrayList<>();
    story.oracle.watch(
        entry -> {
          if (entry.record() instanceof JudgeRecord.Verdict verdict) {
            verdict.lines().forEach(line -> lowered.add(line.id()));
          }
        });
    story.settle();
    lowered.clear();

    for (int move = 0; move < 8; move++) {
      long[] path = story.newIds(length);
      story.commit(
          draft -> {
            draft
                .create(path)
                .unlink(parent, child[0])
                .link(parent, path[0])
                .link(path[length - 1], child[0]);
            for (int i = 1; i < length; i++) {
              draft.link(path[i - 1], path[i]);
            }
          });
      child[0] = path[0];
      story.settle();
    }

    assertThat(lowered).contains(parent);
  }

  /** The line would leave the child below its only referrer, with no candidate that leads to it. */
  @Test
  void aSweepsLineThatComesAfterARelinkIsIgnored() {
    long parent = story.child(ROOT);
    long child = story.child(parent);
    long dropped = story.unlink(ROOT, parent);
    story.world.runFor(Story.GRACE_MS / 2);
    story.link(ROOT, parent);
    story.settle();

    var line = new Lowered(child, new Rank(-1, 0), parent);
    story.forge(
        new LedgerCalls.Submit(
            new CollectorRecord.Rerank(story.oracle.position(), List.of(line), dropped)));

    story.settle();
  }

  /** Both climbs read the fork's old rank, and the second would leave it above the first's path. */
  @Test
  void twoClimbsOfALargeCommitLeaveTheirSharedPathAtTheLowerRank() {
    long shelf = story.child(ROOT);
    long folder = story.folder(LARGE, 1)[0];
    long older = story.child(ROOT);
    long between = story.child(shelf);
    long newer = story.child(ROOT);
    long fork = story.child(between);
    story.link(story.child(story.child(fork)), older);
    story.link(fork, newer);

    story.commit(draft -> draft.unlink(ROOT, folder).unlink(ROOT, older).unlink(ROOT, newer));
    story.settle();

    assertThat(story.present(folder, older, newer)).containsExactly(older, newer);
  }

  /** Only a part of a sweep's lines may be logged, which can leave a ring of supports. */
  @Test
  void aLargeRelinkTakesNoSupportThatRanksHigher() {
    story.order(new Order.SetGrace(60_000));
    long[] tree = story.treeWithParentPointers(LARGE, 50);
    var line = new Lowered(tree[1], Rank.born(story.oracle.lastCommit(), 2), tree[51]);
    long dropped = awaitVerdict(story.unlink(ROOT, tree[0]));
    story.forge(
        new LedgerCalls.Submit(
            new CollectorRecord.Rerank(story.oracle.position(), List.of(line), dropped)));
    awaitVerdict(story.link(ROOT, tree[0]));

    story.unlink(tree[0], tree[1]);
    story.settle();

    assertThat(story.present(tree[0], tree[1], tree[51])).containsExactly(tree[0]);
  }

  @Test
  void aSuspectIsNotLookedAtAgainAndAgainUntilItsDetachIsDue() {
    long[] folder = story.folder(2, 1);
    story.runUntilFloorPasses(story.oracle.lastCommit());
    awaitVerdict(story.unlink(ROOT, folder[0]));
    story.forge(new LedgerCalls.Submit(new CollectorRecord.Suspect(IdSet.of(folder[1]))));
    List<LogRecord> later = new ArrayList<>();
    story.oracle.watch(entry -> later.add(entry.record()));

    story.settle();

    assertThat(later)
        .as("named as a suspect again")
        .filteredOn(CollectorRecord.Suspect.class::isInstance)
        .isEmpty();
  }

  private long awaitVerdict(long commit) {
    story.world.runUntil(() -> story.oracle.verdicts().judged().through() >= commit);
    return commit;
  }

  /** What is older than the floor is not replayed, and so gets its supports from the build. */
  private void rebuild(Runnable afterTheMarker) {
    build(afterTheMarker);
    story.settle();
  }

  private void build(Runnable afterTheMarker) {
    story.runUntilFloorPasses(story.oracle.lastCommit());
    story.order(new Order.Rebuild());
    story.runUntil(record -> record instanceof Notice.Rebuild);
    afterTheMarker.run();
    story.runUntil(record -> record instanceof LedgerRecord.Rebuilt);
  }
}
