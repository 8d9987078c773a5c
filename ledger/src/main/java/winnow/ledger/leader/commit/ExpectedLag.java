package winnow.ledger.leader.commit;

import winnow.model.log.Commit;

/**
 * The time that stores may take over a commit in parts before they count as behind. Slowing other
 * commits would not shorten it. Times are on the log's clock.
 */
final class ExpectedLag {
  private static final long LEAST_MS = 5_000;
  private static final long WRITES_A_MS = 25;
  private static final long BYTES_A_MS = 40_000;

  /** A store that was further behind at the commit had another reason. */
  private static final long USUAL_LAG_MS = 2_000;

  private long sinceMs;
  private long untilMs;

  void committed(Commit commit, long nowMs) {
    if (!lastsAt(nowMs)) {
      sinceMs = nowMs;
      untilMs = nowMs + LEAST_MS;
    }
    for (Commit.Part part : commit.parts().named()) {
      untilMs += part.writes() / WRITES_A_MS + part.diskBytes() / BYTES_A_MS;
    }
  }

  boolean lastsAt(long nowMs) {
    return nowMs < untilMs;
  }

  /** How far a store is behind, beyond what was expected. */
  long lagMs(long storeMs, long nowMs) {
    return nowMs
        - (storeMs < sinceMs - USUAL_LAG_MS
            ? storeMs
            : Math.max(storeMs, Math.min(nowMs, untilMs)));
  }

  /** Ends it once the slowest partition that counts has caught up. */
  void observe(long storeMs, long nowMs) {
    if (storeMs > sinceMs + USUAL_LAG_MS && nowMs - storeMs < USUAL_LAG_MS) {
      untilMs = Math.min(untilMs, nowMs);
    }
  }
}
