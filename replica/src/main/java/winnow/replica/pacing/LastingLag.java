package winnow.replica.pacing;

/** Tells a lane that stays behind the log, however little, from one that is behind briefly. */
public final class LastingLag {
  /** It lasts once the lane has been behind for so much longer than it has kept up. */
  private static final long LASTING_MS = 10_000;

  /** The lane may keep up only because it has given work away, which should not return at once. */
  private static final long REMEMBERED_MS = 60_000;

  /** So that a pause of the whole process does not count. */
  private static final long LONGEST_STEP_MS = 2_000;

  private long notedAtMs;
  private long behindMs;
  private long untilMs = Long.MIN_VALUE;

  /** After each answer from the log. */
  public void note(long nowMs, boolean behind) {
    long stepMs = Math.clamp(nowMs - notedAtMs, 0, LONGEST_STEP_MS);
    notedAtMs = nowMs;
    behindMs = Math.clamp(behindMs + (behind ? stepMs : -stepMs), 0, LASTING_MS);
    if (behindMs == LASTING_MS) {
      untilMs = nowMs + REMEMBERED_MS;
    }
  }

  public boolean lasts(long nowMs) {
    return nowMs < untilMs;
  }
}
