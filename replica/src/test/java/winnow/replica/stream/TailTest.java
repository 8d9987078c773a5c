package winnow.replica.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.log.Batch;
import winnow.model.log.Entry;
import winnow.model.log.Notice;
import winnow.runtime.Heap;

class TailTest {
  private static final long TICK_MS = 100;

  private final Tail tail = new Tail(new Heap(1L << 30), 0);

  /** TIDs rise by one after a wall clock has jumped back, and leap when it jumps ahead. */
  @ParameterizedTest
  @ValueSource(longs = {1, 100_000, 86_400_000_000L})
  void ageAndLagFollowTheLogsClockWhateverTheTids(long tidsATick) {
    for (long tick = 1; tick <= 600; tick++) {
      var entry = new Entry(tick * tidsATick, new Notice.Tick(tick * TICK_MS, 0, 0, 0));
      tail.append(new SplitBatch(new Batch(tail.head(), List.of(entry)), _ -> List.of()));
    }

    assertThat(tail.start()).isEqualTo(499 * tidsATick);
    assertThat(tail.lagMs(tail.head(), OptionalLong.empty())).isZero();
    assertThat(tail.lagMs(549 * tidsATick, OptionalLong.empty())).isEqualTo(5_000);
    assertThat(tail.lagMs(100 * tidsATick, OptionalLong.of(100 * TICK_MS))).isEqualTo(50_000);
  }

  @Test
  void aFeedThatHasSeenNoTickCallsWhatIsOnItsDiskFarBehind() {
    Tail restarted = new Tail(new Heap(1L << 30), 7);

    assertThat(restarted.lagMs(6, OptionalLong.of(TICK_MS))).isEqualTo(10_000);
    assertThat(restarted.lagMs(7, OptionalLong.of(TICK_MS))).isZero();
  }
}
