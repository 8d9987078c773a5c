package winnow.simulator.story.load;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.log.SweepRecord;
import winnow.model.message.SweepStep;
import winnow.replica.stream.StreamCalls;
import winnow.simulator.cluster.Layout;
import winnow.simulator.story.Story;

/** Every index copy of one partition stays behind the log, while most collectors keep up. */
class AllCopiesBehindStoriesTest {
  private static final int PARTITIONS = 4;
  private static final long GRACE_MS = 60_000;
  private static final int LARGE = 600;

  private final Story story =
      new Story(
          1,
          new Layout(3, 0, 8, 8, 2, PARTITIONS, GRACE_MS, LateWitnessStoriesTest.smallIsLarge()));
  private final int hot = furthestFromTheJudge();

  @ParameterizedTest
  @ValueSource(longs = {4_000, 20_000})
  void aSetWithMembersThereGoes(long lagMs) {
    shortenPulls();
    long[] tree = story.treeWithParentPointers(LARGE, 16);
    long dropped = story.unlink(ROOT, tree[0]);
    story.runUntil(SweepRecord.Close.class::isInstance);
    keepBehind(lagMs);
    story.runUntilFloorPasses(dropped);

    story.world.runFor(5 * lagMs);

    assertThat(story.present(tree)).isEmpty();
    assertThat(story.counted("evidence_from_searched_copy")).isZero();
    story.world.wires().heal();
    story.settle();
  }

  @Test
  void aRelinkLiftsALongSealAtOnceAndKeepsItsObject() {
    shortenPulls();
    long[] tree = story.treeWithParentPointers(LARGE, 16);
    long leaf = Arrays.stream(tree).skip(LARGE / 2).filter(this::isHot).findFirst().orElseThrow();
    story.unlink(ROOT, tree[0]);
    story.runUntil(SweepRecord.Close.class::isInstance);
    keepBehind(8_000);
    story.runUntil(SweepRecord.Seal.class::isInstance);
    story.world.runFor(SweepStep.SEAL_MS + 500);
    assertThat(story.status().sweeps()).anyMatch(sweep -> sweep.sealed());

    long beganMs = story.world.millis();
    story.link(ROOT, leaf);

    assertThat(story.world.millis() - beganMs).isLessThan(SweepStep.SEAL_MS / 4);
    story.world.runFor(40_000);
    assertThat(story.present(tree)).as("parent pointers lead to all").hasSize(LARGE);
    story.world.wires().heal();
    story.settle();
  }

  @Test
  void itsOwnOrphansAreCondemnedAndReleasedOnce() {
    shortenPulls();
    long orphan = newHotChild();
    story.link(orphan, story.child(ROOT));
    long dropped = story.unlink(ROOT, orphan);
    story.world.runFor(5_000);
    keepBehind(8_000);
    story.runUntilFloorPasses(dropped);

    story.world.runFor(60_000);

    assertThat(story.present(orphan)).isEmpty();
    assertThat(story.counted("survivors_released")).isEqualTo(1);
    assertThat(story.counted("sweeps_blocked")).isZero();
    story.world.wires().heal();
    story.settle();
  }

  @Test
  void theJudgeGoesOn() {
    shortenPulls();
    long hub = newHotChild();
    keepBehind(20_000);
    story.world.runFor(40_000);
    long first = story.link(story.child(ROOT), hub);

    for (int i = 0; i < 60; i++) {
      story.link(story.child(ROOT), hub);
      story.world.runFor(1_000);
    }

    assertThat(story.oracle.verdicts().judged().through()).isGreaterThan(first);
    story.world.wires().heal();
    story.settle();
  }

  private long newHotChild() {
    return LongStream.generate(() -> story.child(ROOT)).filter(this::isHot).findAny().orElseThrow();
  }

  private boolean isHot(long id) {
    return Ids.partition(id, PARTITIONS) == hot;
  }

  private int furthestFromTheJudge() {
    return IntStream.range(0, PARTITIONS)
        .filter(it -> holders(it).stream().noneMatch(holders(0)::contains))
        .findFirst()
        .orElseThrow();
  }

  private Set<String> holders(int partition) {
    return story.oracle.topology().orElseThrow().copies(Role.COLLECTOR, partition).stream()
        .map(node -> node.member().name())
        .collect(Collectors.toSet());
  }

  private void shortenPulls() {
    BehindTheLogStoriesTest.shortenPulls(story);
  }

  private void keepBehind(long lagMs) {
    Set<String> slow = holders(hot);
    story
        .world
        .wires()
        .delay(
            it ->
                slow.contains(it.to())
                        && it.reply() instanceof StreamCalls.Records records
                        && records.lagMs() < lagMs
                    ? 400
                    : 0);
  }
}
