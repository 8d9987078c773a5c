package winnow.replica.pacing;

/**
 * Tells from the ticks' commit latency whether one lane's background work may be slowing commits.
 *
 * <p>The usual latency is learned while the lane does little such work. A small rise is held
 * against a lane only while it does more, so a lane that has nothing to do with it is not slowed.
 */
final class CommitHarm {
  /** How much slower than usual commits are. */
  enum Level {
    NONE,

    /** Slower by a quarter. */
    SLIGHT,

    /** On the way to twice as slow. */
    GRAVE
  }

  private static final long ALWAYS_HEALTHY_MICROS = 4_000;

  /** Below this, no rise is a crisis. */
  private static final long CRISIS_MICROS = 10_000;

  private static final double TOLERATED_RISE = 1.25;
  private static final double BEARABLE_RISE = 1.6;
  private static final double CRISIS_RISE = 2;

  /** A lane whose background work takes less of its time is at rest. */
  private static final double RESTING_SHARE = 0.05;

  // Over how many ticks a figure follows a change.
  private static final int LATELY_TICKS = 10;
  private static final int AT_REST_TICKS = 100;

  /** The usual rises in the end even under work, or a slower disk would be a crisis for ever. */
  private static final int AT_WORK_TICKS = 1_200;

  private double usualMicros = CRISIS_MICROS;
  private double lateMicros;
  private double workedShare;

  /**
   * @param micros the tick's latency, or 0 if it had no commit
   * @param worked the part of the time since the last tick that the lane's background work took
   */
  Level shownBy(long micros, double worked) {
    workedShare += (worked - workedShare) / LATELY_TICKS;
    if (micros == 0) {
      return Level.NONE;
    }
    lateMicros += (micros - lateMicros) / LATELY_TICKS;
    boolean atWork = workedShare >= RESTING_SHARE;
    boolean crisis = micros > Math.max(CRISIS_MICROS, CRISIS_RISE * usualMicros);
    Level level =
        crisis || (atWork && hasRisen(BEARABLE_RISE))
            ? Level.GRAVE
            : atWork && hasRisen(TOLERATED_RISE) ? Level.SLIGHT : Level.NONE;
    if (atWork && lateMicros > usualMicros) {
      // Without the bound, a few seconds of very slow commits would come to pass for usual.
      usualMicros +=
          (Math.min((double) micros, CRISIS_RISE * usualMicros) - usualMicros) / AT_WORK_TICKS;
    } else {
      usualMicros += (micros - usualMicros) / AT_REST_TICKS;
    }
    return level;
  }

  private boolean hasRisen(double times) {
    return lateMicros > Math.max(ALWAYS_HEALTHY_MICROS, times * usualMicros);
  }
}
