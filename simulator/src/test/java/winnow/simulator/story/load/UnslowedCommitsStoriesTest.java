package winnow.simulator.story.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import winnow.model.Role;
import winnow.model.log.LedgerRecord;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.SteadyLoad;
import winnow.simulator.story.SteadyLoad.Bottleneck;
import winnow.simulator.story.Story;
import winnow.world.RequestNames;

/**
 * Reclaiming falls far behind, the status says so, and no commit is held back. At their usual pace
 * the editors use about two thirds of what the collector can do, so it catches up slowly.
 */
class UnslowedCommitsStoriesTest {
  private static final long USUAL_PAUSE_MS = 1_200;
  private static final long OUTAGE_MS = 40_000;

  private final SteadyLoad load = new SteadyLoad();
  private final Story story = load.story;

  @Test
  void aBurstFromOneCommit() {
    long folder = load.newHomeOf(12_000, 50);
    startLoad(Bottleneck.RELEASES);
    load.empty(folder);
    assertALagAndNoSlowing();
  }

  @ParameterizedTest
  @EnumSource
  void aBurstOfManyDetaches(Bottleneck bottleneck) {
    long[] folders = LongStream.generate(() -> load.newHomeOf(10, 50)).limit(1_200).toArray();
    startLoad(bottleneck);
    Arrays.stream(folders).forEach(load::empty);
    assertALagAndNoSlowing();
  }

  @ParameterizedTest
  @EnumSource
  void aSpikeOfCommits(Bottleneck bottleneck) {
    startLoad(bottleneck);
    load.setPauseMs(40);
    story.world.runFor(3_000);
    load.setPauseMs(USUAL_PAUSE_MS);
    assertALagAndNoSlowing();
  }

  @Test
  void aSlowShape() {
    long chain = load.newHomeOf(600, 1);
    startLoad(Bottleneck.JUDGE);
    story
        .world
        .wires()
        .delay(
            message ->
                RequestNames.is("Follow", message.request())
                    ? 30
                    : Bottleneck.JUDGE.applyAsLong(message));
    load.empty(chain);
    assertALagAndNoSlowing();
  }

  @ParameterizedTest
  @EnumSource(names = {"SWEEPS", "RELEASES"})
  void aPause(Bottleneck bottleneck) {
    startLoad(bottleneck);
    load.order(new Order.Pause("looking"));
    story.world.runFor(OUTAGE_MS);
    load.order(new Order.Resume());
    assertALagAndNoSlowing();
  }

  @ParameterizedTest
  @EnumSource(names = {"SWEEPS", "RELEASES"})
  void aHold(Bottleneck bottleneck) {
    startLoad(bottleneck);
    load.order(new Order.Hold("legal", OUTAGE_MS));
    story.world.runFor(OUTAGE_MS);
    assertALagAndNoSlowing();
  }

  @Test
  void anApproval() {
    load.order(new Order.SetSweepLimit(1_000));
    long folder = load.newHomeOf(4_000, 50);
    startLoad(Bottleneck.RELEASES);
    long drop = load.empty(folder);
    story.world.runFor(OUTAGE_MS);
    load.order(new Order.Approve(drop));
    // The set may be released in one round or in many, and only many would make a lag.
    story.world.wires().delay(message -> 3 * Bottleneck.RELEASES.applyAsLong(message));
    assertALagAndNoSlowing();
  }

  @Test
  void aRebuild() {
    startLoad(Bottleneck.JUDGE);
    story
        .world
        .wires()
        .drop(
            message ->
                message.request() instanceof LedgerCalls.Submit submit
                    && submit.record() instanceof LedgerRecord.Rebuilt);
    load.order(new Order.Rebuild());
    story.world.runFor(OUTAGE_MS);
    story.world.wires().drop(_ -> false);
    assertALagAndNoSlowing();
  }

  @ParameterizedTest
  @EnumSource
  void collectorsThatAreDown(Bottleneck bottleneck) {
    startLoad(bottleneck);
    story.fleet.nodes(Role.COLLECTOR).forEach(node -> node.machine().crash());
    story.world.runFor(OUTAGE_MS);
    story.fleet.nodes(Role.COLLECTOR).forEach(Node::start);
    assertALagAndNoSlowing();
  }

  @Test
  void collectorsThatCannotFollowWhileOneIsDown() {
    story.judge().machine().crash();
    startLoad(Bottleneck.JUDGE);
    load.setPauseMs(USUAL_PAUSE_MS / 4);
    assertALagAndNoSlowing();
  }

  @Test
  void oneSlowCollector() {
    load.slowTheSweepsOfOneCollector();
    load.setPauseMs(USUAL_PAUSE_MS);
    load.start();
    assertALagAndNoSlowing();
  }

  @Test
  void oneCollectorThatNeverFollows() {
    load.slowTheSweepsOfOneCollector();
    load.setPauseMs(500);
    load.start();
    while (load.lagsOver(5).getMax() < 140_000) {
      assertNoSlowing();
      assertThat(story.world.millis()).isLessThan(900_000);
    }
    assertNoSlowing();
  }

  @Test
  void oneSlowCollectorThatJudges() {
    String slow = story.judge().name();
    story.world.wires().delay(it -> it.from().equals(slow) ? Bottleneck.JUDGE.applyAsLong(it) : 0);
    load.start();
    assertALagAndNoSlowing();
  }

  /** From the ledger, this looks just like one machine for which all the others wait. */
  @ParameterizedTest
  @EnumSource(names = {"SWEEPS", "RELEASES"})
  void aStageAfterTheAnalysisThatCannotFollow(Bottleneck bottleneck) {
    story.world.wires().delay(bottleneck);
    load.start();
    assertALagAndNoSlowing();
  }

  /** The searchers, witnesses and stores that work on a large set take the judge's machines. */
  @Test
  void aJudgeThatIsSlowAfterABurst() {
    long[] folders = LongStream.generate(() -> load.newHomeOf(12_000, 50)).limit(2).toArray();
    startLoad(Bottleneck.JUDGE);
    long drop = Arrays.stream(folders).map(load::empty).max().orElseThrow();
    while (load.status().detached().judged() < drop) {
      story.world.runFor(100);
    }
    story.world.wires().delay(message -> 6 * Bottleneck.JUDGE.applyAsLong(message));
    assertALagAndNoSlowing();
  }

  private void startLoad(Bottleneck bottleneck) {
    story.world.runFor(10_000);
    story.world.wires().delay(bottleneck);
    load.setPauseMs(USUAL_PAUSE_MS);
    load.start();
    assertThat(load.lagsOver(15).getMax()).isLessThan(8_000);
  }

  private void assertNoSlowing() {
    assertThat(load.status().slowed().writeLimit()).isZero();
    assertThat(story.counted("commits_slowed") + story.counted("commits_turned_away")).isZero();
  }

  private void assertALagAndNoSlowing() {
    long worstLagMs = load.lagsOver(50).getMax();
    for (int second = 0; second < 100 && worstLagMs <= 12_000; second++) {
      worstLagMs = load.lagsOver(1).getMax();
    }
    assertNoSlowing();
    assertThat(worstLagMs).isGreaterThan(12_000);
    load.stopAndSettle();
  }
}
