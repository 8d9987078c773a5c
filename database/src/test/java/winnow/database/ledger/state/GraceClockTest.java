package winnow.database.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.model.log.LedgerRecord;

class GraceClockTest {
  @Test
  void aTidWaitsFromTheSecondTickAtOrAfterIt() {
    GraceClock clock = new GraceClock(GraceClock.Saved.START);
    clock.setGrace(1_000);
    for (long tid = 10; tid <= 200; tid += 10) {
      clock.apply(tid, clock.next(new GraceClock.Step(100, 0, 100), List.of(), 0), tid - 1, 0);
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
      clock.apply(tid, clock.next(new GraceClock.Step(100, 0, 100), hold, 0), tid - 1, 0);
    }

    assertThat(clock.time().floor()).isZero();
    assertThat(clock.floorKeeping(99_005).tid()).isBetween(98_990L, 99_005L);
    assertThat(clock.floorKeeping(80_000).tid()).isBetween(79_900L, 80_000L);
    assertThat(clock.save().marks()).hasSizeLessThan(2_100);
    assertThat(clock.next(new GraceClock.Step(100, 0, 100), List.of(), 0).floor())
        .isEqualTo(99_900);
  }

  @Test
  void holdsTakeOnlyTheirOwnLengthOffAWait() {
    GraceClock clock = new GraceClock(GraceClock.Saved.START);
    clock.setGrace(1_000);
    var hold = List.of(new LedgerRecord.Hold("backup", 0, Long.MAX_VALUE, 0, false));
    for (long tid = 1; tid <= 100; tid++) {
      List<LedgerRecord.Hold> holds = tid % 20 == 10 ? hold : List.of();
      clock.apply(tid, clock.next(new GraceClock.Step(100, 0, 100), holds, 0), 0, 300);
    }

    assertThat(clock.waitingSinceMs(300)).as("five holds, each across two ticks").isEqualTo(1_300);
  }
}
