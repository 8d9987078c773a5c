package winnow.consensus.disk;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import winnow.runtime.Loop;

/**
 * Notices a leader whose own disk holds up commits. Ratis commits nothing before the leader has
 * fsynced it, even if a majority of the others have. The leader is compared with its followers and
 * not with a clock, so where all disks are slow the lead stays where it is.
 */
public final class SlowLeaderWatch {
  private static final long SAMPLE_MS = 50;

  /** The leader is slow if it was behind in half of the last 64 samples, which take about 3 s. */
  private static final int BEHIND_SAMPLES = Long.SIZE / 2;

  private SlowLeaderWatch() {}

  /**
   * In a fiber: returns true once the leader has proved slow, or false once the watch is over.
   *
   * @param othersHave the newest index that a majority has fsynced without the leader
   * @param leaderHas the newest index that the leader has fsynced
   */
  public static boolean awaitSlow(
      Loop loop, LongSupplier othersHave, LongSupplier leaderHas, BooleanSupplier over) {
    long samples = 0;
    while (!over.getAsBoolean()) {
      long target = othersHave.getAsLong();
      loop.sleep(SAMPLE_MS);
      samples = samples << 1 | (leaderHas.getAsLong() < target ? 1 : 0);
      if (Long.bitCount(samples) >= BEHIND_SAMPLES) {
        return true;
      }
    }
    return false;
  }
}
