package winnow.replica.routing;

/**
 * When a brief request may go to a second copy: once it has taken three times the usual, and for at
 * most one request in ten, so that overload is not made worse.
 */
final class Hedges {
  private static final long LEAST_DELAY_MS = 3;
  private static final double EARNED = 0.1;
  private static final double MOST_IN_HAND = 50;

  private double usualMs = 1;
  private double inHand;

  long delayMs() {
    return Math.max(LEAST_DELAY_MS, (long) Math.ceil(3 * usualMs));
  }

  void answered(long millis) {
    // One stall must not make the next look usual.
    usualMs += (Math.min(millis, delayMs()) - usualMs) / 64;
    inHand = Math.min(MOST_IN_HAND, inHand + EARNED);
  }

  boolean take() {
    if (inHand < 1) {
      return false;
    }
    inHand--;
    return true;
  }
}
