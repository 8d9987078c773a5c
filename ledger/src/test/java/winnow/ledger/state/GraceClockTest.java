package winnow.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.model.codec.Codec;
import winnow.model.log.LedgerRecord;

class GraceClockTest {
  @Test
  void aTidWaitsFromTheSecondTickAtOrAfterIt() {
    GraceClock clock = new GraceClock(GraceClock.Saved.START);
    clock.setGrace(1_000);
    for (long tid = 10; tid <= 200; tid += 10) {
      clock.apply(
          tid,
          clock.next(new GraceClock.Step(100, 0, 100, 0, 0), List.of(), 0),
          tid - 1,
          0,
          Codec.SCHEMA);
    }

    assertThat(clock.time().floor()).isEqualTo(90);
    assertThat(clock.leftMs(new long[] {1, 90, 91, 100, 101, 180, 181, 200, 201}))
        .containsExactly(0, 0, 100, 100, 200, 900, 1_000, 1_000, 1_000);
  }

  @Test
  void aHoldCanStartBetweenAHeldFloorAndTheWindow() {
    GraceClock clock = new GraceClock(GraceClock.Saved.START);
    clock.setGrace(1_000);
    var hold = List.of(new LedgerRecord.Hold("job", 0, Long.MAX_VALUE, 0, true));
    for (long tid = 10; tid <= 100_000; tid += 10) {
      clock.apply(
          tid,
          clock.next(new GraceClock.Step(100, 0, 100, 0, 0), hold, 0),
          tid - 1,
          0,
          Codec.SCHEMA);
    }

    assertThat(clock.time().floor()).isZero();
    assertThat(clock.floorKeeping(99_005).tid()).isBetween(98_990L, 99_005L);
    assertThat(clock.floorKeeping(80_000).tid()).isBetween(79_900L, 80_000L);
    assertThat(clock.save().marks()).hasSizeLessThan(2_100);
    assertThat(clock.next(new GraceClock.Step(100, 0, 100, 0, 0), List.of(), 0).floor())
        .isEqualTo(99_900);
  }

  @Test
  void holdsTakeOnlyTheirOwnLengthOffAWait() {
    GraceClock clock = new GraceClock(GraceClock.Saved.START);
    clock.setGrace(1_000);
    var hold = List.of(new LedgerRecord.Hold("backup", 0, Long.MAX_VALUE, 0, false));
    for (long tid = 1; tid <= 100; tid++) {
      List<LedgerRecord.Hold> holds = tid % 20 == 10 ? hold : List.of();
      clock.apply(
          tid, clock.next(new GraceClock.Step(100, 0, 100, 0, 0), holds, 0), 0, 300, Codec.SCHEMA);
    }

    assertThat(clock.waitedMs(300)).as("five holds, each across two ticks").isEqualTo(8_700);
  }

  @Test
  void aWaitCountsEveryStallSinceWithLittleMemory() {
    GraceClock clock = new GraceClock(GraceClock.Saved.START);
    clock.setGrace(1_000);
    for (long tid = 1; tid <= 100_000; tid++) {
      clock.apply(
          tid,
          clock.next(new GraceClock.Step(500, 1_500, 500, 0, 0), List.of(), 0),
          0,
          0,
          Codec.SCHEMA);
    }
    GraceClock reopened = new GraceClock(clock.save());

    for (long ticks = 1; ticks < 100_000; ticks *= 3) {
      assertThat(reopened.sinceMs(clock.time().clockMs() - 500 * ticks))
          .isBetween(2_000 * ticks, 2_000 * ticks * 17 / 16);
    }
    assertThat(clock.save().gaps()).hasSizeLessThan(300);
  }
}
