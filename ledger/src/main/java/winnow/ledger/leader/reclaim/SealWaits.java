package winnow.ledger.leader.reclaim;

import winnow.runtime.Counters;

/** Counts the commits that met a seal, by how long they waited for it. */
public final class SealWaits {
  private static final long[] BOUNDS_MS = {25, 50, 100, 250};

  private final Counters counters;

  public SealWaits(Counters counters) {
    this.counters = counters;
  }

  void count(long waitedMs) {
    counters.get("seal_waits").increment();
    counters.get("seal_wait_ms").add(waitedMs);
    for (long bound : BOUNDS_MS) {
      if (waitedMs > bound) {
        counters.get("seal_waits_over_" + bound + "_ms").increment();
      }
    }
  }
}
