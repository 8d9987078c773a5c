package winnow.replica.routing;

import winnow.replica.ReplicaTuning;

/**
 * When a brief request may go to a second copy: once it has taken three times the usual, and for at
 * most one request in ten, so that overload is not made worse.
 */
final class Hedges {
  private static final double MOST_IN_HAND = 50;

  private final ReplicaTuning.Hedging tuning;
  private double usualMs = 1;
  private double inHand;

  Hedges(ReplicaTuning.Hedging tuning) {
    this.tuning = tuning;
  }

  long delayMs() {
    return Math.max(tuning.leastBriefDelayMs(), (long) Math.ceil(3 * usualMs));
  }

  void answered(long millis) {
    // One stall must not make the next look usual.
    usualMs += (Math.min(millis, delayMs()) - usualMs) / 64;
    inHand = Math.min(MOST_IN_HAND, inHand + tuning.briefShare());
  }

  boolean take() {
    if (inHand < 1) {
      return false;
    }
    inHand--;
    return true;
  }
}
