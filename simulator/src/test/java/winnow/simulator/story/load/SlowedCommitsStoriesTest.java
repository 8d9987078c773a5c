package winnow.simulator.story.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.gateway.Database;
import winnow.gateway.Rescues;
import winnow.ledger.overload.OverloadTuning;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.replica.ReplicaTuning;
import winnow.replica.stream.StreamCalls;
import winnow.simulator.story.SteadyLoad;
import winnow.simulator.story.SteadyLoad.Bottleneck;
import winnow.simulator.story.Story;
import winnow.world.Wires;

/** Commits come three times as fast as the collectors can analyse them. */
class SlowedCommitsStoriesTest {
  /** It spares a story the two minutes before the slowing begins. */
  private static final OverloadTuning PROMPT = new OverloadTuning(0);

  private static final int BYTES_A_PARTITION_AND_SECOND = 1_500;

  private final SteadyLoad load = new SteadyLoad();
  private final Story story = load.story;

  @Test
  void commitsAreSlowedOnlyOnceTheAnalysisIsTwoMinutesBehind() {
    slowTheAnalysis(OverloadTuning.STANDARD, "collector", 1);
    load.start();
    while (limit() == 0) {
      assertThat(worstAnalysisLagMs(2)).isLessThan(150_000);
      assertThat(story.world.millis()).isLessThan(400_000);
    }
    assertThat(load.status().analysisLagMs()).isGreaterThan(120_000);

    story.world.wires().heal();
    while (limit() > 0 || load.status().reclaimLagMs() > 10_000) {
      assertThat(load.lagsOver(5).getMax()).as("reclaim lag").isLessThan(600_000);
      assertThat(story.world.millis()).as("ms until it has recovered").isLessThan(900_000);
    }
    load.stopAndSettle();
  }

  @Test
  void theyAreSlowedThoughOneCollectorIsDown() {
    story.fleet.nodes(Role.COLLECTOR).getLast().machine().crash();
    overload();
  }

  @Test
  void oneCollectorThatCannotFollowTheLogSlowsNoCommit() {
    slowTheAnalysis(PROMPT, "collector-2", 1);
    load.start();
    story.world.runFor(50_000);
    assertThat(story.counted("commits_slowed")).isZero();
    assertThat(load.status().healthy()).isFalse();
  }

  @Test
  void theLagStaysUnderAMinuteAndCommitsComeEvenly() {
    slowTheAnalysis(PROMPT, "collector", 1);
    load.start();
    assertThat(worstAnalysisLagMs(50)).isLessThan(60_000);

    long[] commits = new long[25];
    for (int period = 0; period < commits.length; period++) {
      long before = load.status().commits();
      assertThat(worstAnalysisLagMs(4)).isLessThan(60_000);
      commits[period] = load.status().commits() - before;
      assertThat(commits[period])
          .isGreaterThan(40)
          .isCloseTo(commits[Math.max(0, period - 1)], withinPercentage(30));
    }

    while (load.status().objectsReclaimed() < 2_000) {
      assertThat(worstAnalysisLagMs(10)).isLessThan(30_000);
      assertThat(story.world.millis()).as("ms until reclaiming goes on").isLessThan(600_000);
    }
    assertThat(load.status().slowed().stages()).isEqualTo("analysis");
    assertThat(load.status().blockers()).anyMatch(it -> it.startsWith("commits are slowed to"));
    assertThat(story.counted("commits_turned_away")).isZero();
    load.stopAndSettle();
    story.world.runFor(12_000);
    assertThat(limit()).isZero();
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/sudden-overload.md", withExceptions = AssertionError.class)
  void theLagAlsoStaysUnderAMinuteIfCommitsComeTenTimesTooFast() {
    story.world.wires().delay(message -> Bottleneck.JUDGE.applyAsLong(message) * 10 / 3);
    load.start();

    assertThat(load.lagsOver(150).getMax()).as("worst reclaim lag").isLessThan(60_000);
  }

  @Test
  void aNewLeaderGoesOnWithTheLimit() {
    overload();
    for (int election = 0; election < 3; election++) {
      long before = limit();
      story.restart(List.of(story.fleet.node(story.fleet.quorum().leader().orElseThrow())));
      assertThat(limit()).isCloseTo(before, withinPercentage(20));
      assertThat(worstAnalysisLagMs(15)).isLessThan(60_000);
      assertThat(limit()).isCloseTo(before, withinPercentage(40));
      assertThat(story.fleet.node(load.status().leader()).counter("commits_slowed"))
          .isGreaterThan(100);
    }
  }

  @Test
  void aRelinkAnUndoAndAFinishDoNotWait() {
    long parent = load.newHomeOf(1, 1);
    long other = load.newHome();
    overload();
    load.setPauseMs(2);
    story.world.runFor(1_000);
    var vote = load.transaction(List.of(load.put(other)));
    assertThat(waitsFor(it -> it.prepare(vote, new Api.Lease(10_000, false)))).isTrue();

    assertThat(waitsFor(it -> it.finish(vote.requestId()))).isFalse();
    long drop = load.empty(parent);
    assertThat(
            waitsFor(
                it -> new Rescues(it).undo(Optional.empty(), new Api.Undo(drop, false, false))))
        .isFalse();
    assertThat(
            waitsFor(
                it ->
                    new Rescues(it)
                        .relink(Optional.empty(), new long[] {other}, parent, List.of())))
        .isFalse();
    assertThat(limit()).isPositive();
  }

  @Test
  void aRebuildEndsTheSlowing() {
    overload();
    load.order(new Order.Rebuild());
    story.world.runFor(2_000);
    assertThat(limit()).isZero();
  }

  @Test
  void theSlowingEndsOnceTheCollectorCanFollow() {
    overload();
    story.world.wires().heal();
    story.world.runFor(90_000);
    assertThat(limit()).isZero();
  }

  @Test
  void aLowLimitEndsSoonAfterTheAnalysisHasCaughtUp() {
    slowTheAnalysis(PROMPT, "collector", 4);
    load.start();
    story.world.runFor(70_000);
    assertThat(limit()).isBetween(1L, 120L);
    story.world.wires().heal();
    story.world.runFor(75_000);
    assertThat(limit()).isZero();
  }

  /**
   * The log comes to the collectors with such names in short pulls, each as slow as it is large.
   */
  private void slowTheAnalysis(OverloadTuning tuning, String names, long times) {
    ReplicaTuning usual = ReplicaTuning.STANDARD;
    var shortPulls = new ReplicaTuning.Following(200, 5_000, 2_000);
    story.world.tune(
        new ReplicaTuning(usual.scans(), usual.hedging(), shortPulls, usual.folding()));
    story.world.tune(tuning);
    story.restart(story.fleet.nodes(Role.LEDGER));
    story.world.wires().delay(it -> it.to().startsWith(names) ? times * analysingMs(it) : 0);
  }

  private static long analysingMs(Wires.Message message) {
    return message.request() instanceof StreamCalls.Pull pull
            && message.reply() instanceof StreamCalls.Records records
        ? 1_000
            * Arrays.stream(pull.partitions()).mapToLong(records::bytesFor).sum()
            / pull.partitions().length
            / BYTES_A_PARTITION_AND_SECOND
        : 0;
  }

  private void overload() {
    slowTheAnalysis(PROMPT, "collector", 1);
    load.start();
    story.world.runFor(50_000);
    assertThat(limit()).isPositive();
  }

  private long worstAnalysisLagMs(int seconds) {
    return load.lagsOver(seconds, Status::analysisLagMs).getMax();
  }

  private long limit() {
    return load.status().slowed().writeLimit();
  }

  /** With 15 editors waiting, the turn for one object takes over 50 ms. */
  private boolean waitsFor(Function<Database, ?> call) {
    long beganMs = story.world.millis();
    load.ask(call);
    return story.world.millis() - beganMs > 40;
  }
}
