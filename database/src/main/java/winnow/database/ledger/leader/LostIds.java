package winnow.database.ledger.leader;

import java.util.random.RandomGenerator;
import winnow.database.ledger.state.LedgerState;
import winnow.model.Ids;
import winnow.model.log.LedgerRecord.SkipIds;

/**
 * How many ids to skip when the log may be an old copy, and another history may have given more.
 *
 * <p>Ids skip to a line that rises by {@link #EACH_MICROSECOND}, faster than any history hands them
 * out. Each skip ends on that line and is where the next is measured from, so all copies of a log
 * share it. A later start is then above every earlier one, whichever copies they were made from.
 */
final class LostIds {
  private static final long EACH_MICROSECOND = 1_024;

  /** About nine years. A wrong clock must not use up the ids. */
  private static final long LONGEST_MICROS = 1L << 48;

  private static final long MOST_BY_CHANCE = 1L << 48;

  private LostIds() {}

  /** {@code epochAbove} is 0 unless the term begins with a forced recovery. */
  static SkipIds skip(LedgerState state, long epochAbove, long wallMicros, RandomGenerator random) {
    long from = epochAbove == 0 ? state.nextId() : afterForcedRecovery(state.nextId(), epochAbove);
    return new SkipIds(
        from + count(wallMicros, state, random), Math.max(wallMicros, state.position()));
  }

  /** Earlier releases jumped by this alone. A TID is above the ids of their lost epochs too. */
  static long afterForcedRecovery(long nextId, long epochAbove) {
    return Math.max(nextId + Ids.LOST, epochAbove);
  }

  /** If the clock cannot tell the time, chance keeps the histories apart. */
  private static long count(long wallMicros, LedgerState state, RandomGenerator random) {
    SkipIds last = state.lastSkip();
    long micros = wallMicros - last.wallMicros();
    long onTheLine = last.nextId() + EACH_MICROSECOND * Math.clamp(micros, 0, LONGEST_MICROS);
    long byTime = onTheLine - state.nextId();
    return byTime > 0 && micros < LONGEST_MICROS && wallMicros > state.position()
        ? byTime
        : Math.max(0, byTime) + random.nextLong(Ids.LOST, MOST_BY_CHANCE);
  }
}
