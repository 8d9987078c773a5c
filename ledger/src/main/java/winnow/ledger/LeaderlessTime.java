package winnow.ledger;

import winnow.model.log.Notice.Tick;
import winnow.runtime.Loop;

/**
 * Tells a new leader how long ago the last tick was made. Only the status depends on the answer.
 *
 * <p>It goes by the time of day. A member that has watched the log grow checks that against its own
 * monotonic clock, which is short by as much as the ticks came late.
 */
final class LeaderlessTime {
  /** Two machines' monotonic clocks differ by less than one part in so many. */
  private static final long DRIFT = 1_000;

  /** If the time of day shows more than this beyond the member's own count, it is wrong. */
  private static final long LATEST_MS = 10_000;

  private final Loop loop;
  private boolean watched;
  private long term;
  private Tick last = Tick.START;

  /** When the last tick was made, on this member's clock, going by the tick that came soonest. */
  private long madeAtMs;

  LeaderlessTime(Loop loop) {
    this.loop = loop;
  }

  /** Takes note of a tick that a leader has committed since this member started. */
  void watch(long tickTerm, Tick tick) {
    long stepMs = tick.elapsedMs() - last.elapsedMs();
    madeAtMs =
        watched && tickTerm == term
            ? Math.min(loop.millis(), madeAtMs + stepMs + Math.ceilDiv(stepMs, DRIFT))
            : loop.millis();
    watched = true;
    term = tickTerm;
    last = tick;
  }

  long sinceMs(Tick newest) {
    long byWallMs =
        newest.wallMs() == 0 ? 0 : Math.max(0, loop.wallMicros() / 1_000 - newest.wallMs());
    if (!watched || !newest.equals(last)) {
      return byWallMs;
    }
    long leastMs = loop.millis() - madeAtMs;
    return byWallMs - leastMs <= LATEST_MS ? Math.max(leastMs, byWallMs) : leastMs;
  }
}
