package winnow.database.ledger.leader;

import java.util.random.RandomGenerator;
import winnow.model.Ids;

/**
 * How many ids to skip when the log may be an old copy, whose lost part handed out more.
 *
 * <p>No history uses ids faster than {@link #EACH_MICROSECOND}, neither by handing them out nor by
 * skipping them. So skipping that many for the time since the log's last record passes them all,
 * however often the same copy has been started before.
 */
final class LostIds {
  private static final long EACH_MICROSECOND = 1_024;

  /** About 50 days. A wrong clock must not use up the ids. */
  private static final long LONGEST_MICROS = 1L << 42;

  private static final long MOST_BY_CHANCE = 1L << 48;

  private LostIds() {}

  /** If the clock cannot tell the time since, chance keeps the histories apart. */
  static long after(long lastTid, long wallMicros, RandomGenerator random) {
    long micros = wallMicros - lastTid;
    long byTime = EACH_MICROSECOND * Math.clamp(micros, 0, LONGEST_MICROS);
    return micros > 0 && micros < LONGEST_MICROS
        ? byTime
        : byTime + random.nextLong(Ids.LOST, MOST_BY_CHANCE);
  }
}
