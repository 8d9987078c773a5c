package winnow.platform;

import java.util.concurrent.TimeUnit;

/**
 * Lets the long timers of an idle loop ring late, at moments that the whole process shares. A loop
 * that wakes for anything else rings them then.
 *
 * <p>An idle database then wakes less than half as often, ticks included. It is off unless the
 * property is set, because it would slow down failovers and reclaiming. Turn it on where all nodes
 * are in one process that mostly waits, as 'winnow serve' does. See journal/one-process.md.
 */
public final class TimerGrid {
  /** The system property with the time between those moments. */
  public static final String SPACING_MS = "winnow.timerGridMs";

  static final TimerGrid OF_THIS_JVM = new TimerGrid(Integer.getInteger(SPACING_MS, 0));

  /** Shorter timers pace work that is under way. */
  private static final long SHORTEST_LATE_MS = 50;

  private final long spacingMs;

  TimerGrid(long spacingMs) {
    this.spacingMs = spacingMs;
  }

  long spacingMs() {
    return spacingMs;
  }

  /** Whether a timer of this length must ring before the next moment of the grid. */
  boolean mustHurry(long millis) {
    return spacingMs > 0 && millis < SHORTEST_LATE_MS;
  }

  /** When any other timer rings at the latest. */
  long latest(long dueNanos) {
    long spacing = TimeUnit.MILLISECONDS.toNanos(spacingMs);
    return spacing == 0 ? dueNanos : Math.ceilDiv(dueNanos, spacing) * spacing;
  }
}
