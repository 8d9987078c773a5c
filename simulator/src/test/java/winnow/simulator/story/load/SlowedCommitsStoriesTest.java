package winnow.simulator.story.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.gateway.Database;
import winnow.gateway.Rescues;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.simulator.story.SteadyLoad;
import winnow.simulator.story.SteadyLoad.Bottleneck;
import winnow.simulator.story.Story;

/** Commits come three times as fast as a stage of collecting can follow. */
class SlowedCommitsStoriesTest {
  private final SteadyLoad load = new SteadyLoad();
  private final Story story = load.story;

  @ParameterizedTest
  @EnumSource
  void theLagStaysUnderAMinuteAndCommitsComeEvenly(Bottleneck bottleneck) {
    story.world.wires().delay(bottleneck);
    load.start();
    assertThat(load.lagsOver(50).getMax()).isLessThan(60_000);

    long[] commits = new long[25];
    for (int period = 0; period < commits.length; period++) {
      long before = load.status().commits();
      assertThat(load.lagsOver(4).getMax()).isLessThan(60_000);
      commits[period] = load.status().commits() - before;
      assertThat(commits[period])
          .isGreaterThan(40)
          .isCloseTo(commits[Math.max(0, period - 1)], withinPercentage(30));
    }

    assertThat(load.status().reclaimLagMs()).isLessThan(30_000);
    assertThat(load.status().slowed().stages()).containsIgnoringCase(bottleneck.name());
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
    overloadSweeps();
    for (int election = 0; election < 3; election++) {
      long before = limit();
      story.restart(List.of(story.fleet.node(story.fleet.quorum().leader().orElseThrow())));
      assertThat(limit()).isCloseTo(before, withinPercentage(20));
      assertThat(load.lagsOver(15).getMax()).isLessThan(60_000);
      assertThat(limit()).isCloseTo(before, withinPercentage(40));
      assertThat(story.fleet.node(load.status().leader()).counter("commits_slowed"))
          .isGreaterThan(100);
    }
  }

  @Test
  void aRelinkAnUndoAndAFinishDoNotWait() {
    long parent = load.newHomeOf(1, 1);
    long other = load.newHome();
    overloadSweeps();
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
  void aPauseEndsTheSlowing() {
    overloadSweeps();
    load.order(new Order.Pause("looking"));
    story.world.runFor(2_000);
    assertThat(limit()).isZero();
  }

  @Test
  void theSlowingEndsOnceTheCollectorCanFollow() {
    overloadSweeps();
    story.world.wires().heal();
    story.world.runFor(90_000);
    assertThat(limit()).isZero();
  }

  @Test
  void aLowLimitEndsSoonAfterItsStageHasCaughtUp() {
    story.world.wires().delay(message -> 4 * Bottleneck.JUDGE.applyAsLong(message));
    load.start();
    story.world.runFor(70_000);
    assertThat(limit()).isBetween(1L, 120L);
    story.world.wires().heal();
    story.world.runFor(75_000);
    assertThat(limit()).isZero();
  }

  @Test
  void oneCollectorThatNeverFollowsSlowsCommitsBeforeThePromiseBreaks() {
    load.slowTheSweepsOfOneCollector();
    load.setPauseMs(500);
    load.start();
    while (limit() == 0) {
      assertThat(load.lagsOver(5).getMax()).isLessThan(300_000);
      assertThat(story.world.millis()).isLessThan(900_000);
    }
    assertThat(load.status().slowed().stages()).isEqualTo("sweeps");
    assertThat(load.status().reclaimLagMs()).isGreaterThan(120_000);
  }

  private void overloadSweeps() {
    story.world.wires().delay(Bottleneck.SWEEPS);
    load.start();
    story.world.runFor(50_000);
    assertThat(limit()).isPositive();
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
