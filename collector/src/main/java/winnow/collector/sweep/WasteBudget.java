package winnow.collector.sweep;

import winnow.replica.Replica;

/** Bounds the time that a partition spends on early sweeps that come to nothing. */
final class WasteBudget {
  /** The debt falls by one part in so many of the time that passes. */
  private static final int REPAYMENT = 10;

  private final Replica replica;
  private final long mostMs;
  private long repaidAtMs = Long.MIN_VALUE / 2;

  WasteBudget(Replica replica, long mostMs) {
    this.replica = replica;
    this.mostMs = mostMs;
  }

  void charge(long millis) {
    replica.counters().get("early_wasted_ms").add(millis);
    repaidAtMs = Math.max(repaidAtMs, replica.loop().millis()) + millis * REPAYMENT;
  }

  boolean isSpent() {
    return (repaidAtMs - replica.loop().millis()) / REPAYMENT > mostMs;
  }
}
