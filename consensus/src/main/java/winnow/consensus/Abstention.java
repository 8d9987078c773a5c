package winnow.consensus;

import java.util.function.LongSupplier;

/**
 * Keeps a member that gave up the lead from standing again at once. It still votes, but not for a
 * shorter log than its own. If the others need that vote, only this member can win, and nothing
 * commits until it stands. So its first refusal cuts the wait short. Thread-safe.
 */
final class Abstention {
  /** Long enough for several elections. */
  private static final long LONGEST_MS = 5_000;

  /** A candidate that can do without the vote has won by then. */
  private static final long AFTER_REFUSAL_MS = 300;

  private final LongSupplier clockMs;
  private long untilMs = Long.MIN_VALUE;

  Abstention(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  synchronized void begin() {
    untilMs = clockMs.getAsLong() + LONGEST_MS;
  }

  synchronized void refusedAVote() {
    untilMs = Math.min(untilMs, clockMs.getAsLong() + AFTER_REFUSAL_MS);
  }

  synchronized boolean lasts() {
    return clockMs.getAsLong() < untilMs;
  }
}
