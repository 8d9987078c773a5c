package winnow.replica.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import winnow.model.log.Notice;
import winnow.runtime.Counters;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.world.World;

class PacerTest {
  private static final long HEALTHY_MICROS = 3_000;
  private static final long SLOW_MICROS = 50_000;

  private final World world = new World(1);
  private final SlowLoop loop = new SlowLoop(world.host("a").newLoop("lane"));
  private final Pacer pacer = new Pacer(loop, 2, () -> this.machineLoad, new Counters());
  private double machineLoad;
  private long clockMs;

  @Test
  void slowCommitsShrinkTheBudgetUntilTheyRecover() {
    long usual = slicesInASecond(0);

    tick(20, SLOW_MICROS, false);
    assertThat(idleSlicesInASecond()).isBetween(usual / 12, usual / 8);

    tick(50, HEALTHY_MICROS, false);
    assertThat(idleSlicesInASecond()).isGreaterThan(usual * 9 / 10);
  }

  @Test
  void withoutCommitsOrReadsNoWorkRestsHoweverBusyItMakesTheMachine() {
    machineLoad = 1;
    tick(20, 0, false);
    assertThat(slicesInASecond(-600_000)).isGreaterThan(3_000);
    assertThat(idleSlicesInASecond()).isGreaterThan(3_000);
    assertThat(diskShare(-600_000)).isBetween(0.95, 1.0);
  }

  @Test
  void oneCommitOrReadBringsTheRestsBack() {
    tick(20, 0, false);
    tick(1, HEALTHY_MICROS, false);
    assertThat(slicesInASecond(-600_000)).isLessThan(120);

    tick(20, 0, false);
    pacer.noteRead();
    assertThat(slicesInASecond(-600_000)).isLessThan(120);

    tick(20, 0, false);
    pacer.observe(new Notice.Tick(clockMs, 0, 0, HEALTHY_MICROS), false);
    assertThat(slicesInASecond(-600_000)).as("with the clock stopped").isLessThan(120);
  }

  @Test
  void dueWorkDoesNotRestForTheTimeThatItWaitedForACore() {
    machineLoad = 1;
    tick(20, SLOW_MICROS, false);

    long slices =
        slicesInASecond(
            () -> {
              pacer.paceBriefly(0);
              loop.busyNanos += 5_000_000;
              loop.starvedNanos += 4_000_000;
            });

    assertThat(slices).isBetween(190L, 200L);
  }

  @Test
  void norDoesEarlyWorkOnALaneThatIsBehind() {
    tick(20, HEALTHY_MICROS, true);
    long slices =
        slicesInASecond(
            () -> {
              pacer.paceBriefly(-400_000);
              loop.busyNanos += 3_000_000;
              loop.starvedNanos += 2_000_000;
            });
    assertThat(slices).isBetween(90L, 110L);
  }

  @Test
  void aRiseByHalfSlowsALaneThatIsAtWork() {
    tick(600, 6_000, false);
    long usual = idleSlicesInASecond();

    tickAtWork(30, 6_500);
    assertThat(idleSlicesInASecond()).isGreaterThan(usual * 9 / 10);
    tickAtWork(30, 9_000);
    assertThat(idleSlicesInASecond()).isLessThan(usual / 8);
  }

  @Test
  void theSameRiseIsNotHeldAgainstALaneThatWasAtRest() {
    long usual = idleSlicesInASecond();
    tick(600, 6_000, false);

    tick(300, 9_000, false);
    tickAtWork(30, 9_000);

    assertThat(idleSlicesInASecond()).isGreaterThan(usual * 9 / 10);
  }

  private void tickAtWork(int times, long commitMicros) {
    for (int i = 0; i < times; i++) {
      world.call(
          loop,
          () -> {
            pacer.pace(0);
            return loop.busyNanos += 30_000_000;
          });
      world.runFor(1);
      tick(1, commitMicros, false);
    }
  }

  @Test
  void aLaneThatIsBehindShrinksIt() {
    long usual = slicesInASecond(0);

    tick(20, HEALTHY_MICROS, true);

    assertThat(slicesInASecond(0)).isLessThan(usual / 4);
  }

  @Test
  void thePromiseAndAFillingDiskOutrankCommitLatency() {
    long usual = slicesInASecond(0);
    tick(20, SLOW_MICROS, false);
    assertThat(slicesInASecond(480_000)).isGreaterThan(usual * 9 / 10);

    world.machine("a").disk().fill(1 << 20);
    pacer.observe(world.machine("a").disk());

    assertThat(slicesInASecond(0)).isGreaterThan(usual * 9 / 10);
  }

  @Test
  void lateWorkDoesNotOutrankTheLog() {
    long usual = slicesInASecond(0);
    tick(20, HEALTHY_MICROS, true);
    assertThat(slicesInASecond(480_000)).isLessThan(usual / 8);
  }

  @Test
  void workTakesMoreAsItsDeadlineNears() {
    double usual = slicesInASecond(0);
    assertThat(slicesInASecond(-600_000) / usual).isBetween(0.13, 0.17);
    assertThat(slicesInASecond(-180_000) / usual).isBetween(0.45, 0.55);
    assertThat(slicesInASecond(-60_000) / usual).isBetween(0.95, 1.05);
  }

  @Test
  void aMachineWithoutIdleTimeShrinksIt() {
    long usual = slicesInASecond(0);
    machineLoad = 0.7;
    tick(20, HEALTHY_MICROS, false);
    assertThat(slicesInASecond(0)).isGreaterThan(usual * 9 / 10);
    machineLoad = 0.95;
    tick(20, HEALTHY_MICROS, false);
    assertThat(idleSlicesInASecond()).isLessThan(usual / 8);
  }

  @Test
  void aBusyMachineStillGivesWorkHalfOfWhatItsDeadlineNeeds() {
    double usual = slicesInASecond(0);
    machineLoad = 1;
    tick(20, SLOW_MICROS, false);
    assertThat(slicesInASecond(0) / usual).isBetween(0.45, 0.55);
    assertThat(slicesInASecond(-180_000) / usual).isBetween(0.2, 0.3);
  }

  @Test
  void theRestsOfLazyWorkDoNotDelayWorkThatIsDue() {
    long usual = slicesInASecond(0);
    loop.repeat(0, () -> pacer.pace(-600_000));
    assertThat(slicesInASecond(0)).isGreaterThan(usual * 9 / 10);
  }

  @Test
  void longSlicesGetNoMoreOfTheLoopThanShortOnes() {
    for (int fiber = 0; fiber < 10; fiber++) {
      loop.repeat(
          0,
          () -> {
            pacer.pace(-150_000);
            loop.busyNanos += 30_000_000;
          });
    }
    assertThat(busyShare()).isBetween(0.55, 0.65);
  }

  @Test
  void briefSlicesAreChargedWhatTheyTakeAndGetTheLeastShareUnderStrain() {
    loop.repeat(
        0,
        () -> {
          pacer.paceBriefly(-300_000);
          loop.busyNanos += 500_000;
        });
    assertThat(busyShare()).isBetween(0.25, 0.35);
    tick(20, SLOW_MICROS, true);
    assertThat(busyShare()).isBetween(0.09, 0.11);
  }

  @Test
  void slicesThatWaitForTheDiskTakeTurnsAndTheLanesDivideItsTime() {
    assertThat(diskShare(-60_000)).isBetween(0.25, 0.35);
  }

  @Test
  void workThatIsDueTakesTheIdleDisk() {
    assertThat(diskShare(0)).isBetween(0.95, 1.0);
  }

  @Test
  void workThatIsDueLeavesTheDiskToSlowCommits() {
    tick(20, SLOW_MICROS, false);

    assertThat(diskShare(0)).isLessThan(0.1);
  }

  @Test
  void workThatIsTwoMinutesLateTakesTheDiskDespiteSlowCommits() {
    tick(20, SLOW_MICROS, false);

    assertThat(diskShare(120_000)).isBetween(0.95, 1.0);
  }

  @Test
  void onlyBriefWorkKeepsTheDiskWhileCommitsAreTwiceAsSlow() {
    tick(40, SLOW_MICROS, false);

    assertThat(diskShare(-60_000, DiskWork.AWAITED)).isLessThan(0.1);
    assertThat(diskShare(0, DiskWork.AWAITED)).isLessThan(0.1);
    assertThat(diskShare(0, DiskWork.BRIEF)).isBetween(0.45, 0.55);
  }

  @Test
  void briefWorkDoesNotWaitForTheRestsOfWorkThatYields() {
    tick(40, SLOW_MICROS, false);
    loop.repeat(
        0,
        () ->
            pacer.paceDisk(
                0,
                DiskWork.AWAITED,
                () -> {
                  loop.sleep(20);
                  return true;
                }));
    world.runFor(30);

    long askedMs = loop.millis();
    long beganMs = world.call(loop, () -> pacer.paceDisk(0, DiskWork.BRIEF, loop::millis));

    assertThat(beganMs - askedMs).isLessThan(20);
  }

  @Test
  void workHurriesOnceItIsAMinuteLateOrNobodyCommits() {
    tick(20, SLOW_MICROS, false);
    assertThat(pacer.shouldHurry(59_000)).isFalse();
    assertThat(pacer.shouldHurry(60_000)).isTrue();

    tick(20, 0, false);
    assertThat(pacer.shouldHurry(-600_000)).isTrue();
  }

  @Test
  void awaitedWorkBearsARiseByHalfWhichRoutineWorkDoesNot() {
    tick(600, 6_000, false);
    tickAtWork(30, 9_000);

    assertThat(diskShare(-60_000, DiskWork.AWAITED)).isBetween(0.95, 1.0);
    assertThat(diskShare(-60_000, DiskWork.ROUTINE)).isLessThan(0.1);
  }

  @Test
  void awaitedWorkYieldsBeforeCommitsTakeTwiceAsLongAndThenComesBack() {
    tick(600, 6_000, false);
    tickAtWork(60, 11_500);
    assertThat(diskShare(-60_000, DiskWork.AWAITED)).isLessThan(0.1);

    tickAtWork(120, 6_000);
    assertThat(diskShare(-60_000, DiskWork.AWAITED)).isBetween(0.95, 1.0);
  }

  @Test
  void awaitedWorkThatIsTwoMinutesLateTakesTheDiskDespiteSlowCommits() {
    tick(40, SLOW_MICROS, false);

    assertThat(diskShare(120_000, DiskWork.AWAITED)).isBetween(0.95, 1.0);
  }

  @Test
  void tenSecondsOfVerySlowCommitsDoNotMakeTwiceTheUsualLookHealthy() {
    tick(600, 6_000, false);
    tickAtWork(10, 6_000);
    tickAtWork(100, 150_000);

    tickAtWork(100, 13_000);

    assertThat(diskShare(0, DiskWork.AWAITED)).isLessThan(0.1);
  }

  private double diskShare(long overdueMs) {
    return diskShare(overdueMs, DiskWork.ROUTINE);
  }

  private double diskShare(long overdueMs, DiskWork work) {
    long[] busyMs = {0};
    long endMs = loop.millis() + 10_000;
    for (int fiber = 0; fiber < 10; fiber++) {
      loop.spawn(
          () -> {
            while (loop.millis() < endMs) {
              pacer.paceDisk(
                  overdueMs,
                  work,
                  () -> {
                    loop.sleep(20);
                    return busyMs[0] += 20;
                  });
            }
          });
    }
    world.runFor(10_000);
    double share = busyMs[0] / 10_000.0;
    // Their last turns would otherwise stand in the queue of the next measurement.
    world.runFor(5_000);
    return share;
  }

  private double busyShare() {
    long start = loop.nanos();
    long busyBefore = loop.busyNanos;
    world.runFor(2_000);
    return (double) (loop.busyNanos - busyBefore) / (loop.nanos() - start);
  }

  private void tick(int times, long commitMicros, boolean behind) {
    for (int i = 0; i < times; i++) {
      clockMs += 100;
      pacer.observe(new Notice.Tick(clockMs, 0, 0, commitMicros), behind);
    }
  }

  private long slicesInASecond(long overdueMs) {
    return slicesInASecond(() -> pacer.pace(overdueMs));
  }

  private long idleSlicesInASecond() {
    return slicesInASecond(pacer::paceIdly);
  }

  private long slicesInASecond(Runnable turn) {
    return world.call(
        loop,
        () -> {
          long slices = 0;
          for (long end = loop.millis() + 1_000; loop.millis() < end; slices++) {
            turn.run();
          }
          return slices;
        });
  }

  /** A loop on which work takes time. */
  private static final class SlowLoop implements Loop {
    final Loop inner;
    long busyNanos;

    /** The part of that in which the thread had no core. */
    long starvedNanos;

    SlowLoop(Loop inner) {
      this.inner = inner;
    }

    @Override
    public long nanos() {
      return inner.nanos() + busyNanos;
    }

    @Override
    public long cpuNanos() {
      return busyNanos - starvedNanos;
    }

    @Override
    public long wallMicros() {
      return inner.wallMicros();
    }

    @Override
    public RandomGenerator random() {
      return inner.random();
    }

    @Override
    public void execute(Runnable task) {
      inner.execute(task);
    }

    @Override
    public Timer after(long millis, Runnable task) {
      return inner.after(millis, task);
    }

    @Override
    public <T> Promise<T> offload(Supplier<T> work) {
      return inner.offload(work);
    }
  }
}
