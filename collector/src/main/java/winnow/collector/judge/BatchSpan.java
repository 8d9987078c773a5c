package winnow.collector.judge;

/**
 * How far ahead the next batch looks. A row comes with all its changes that far, so a judge that
 * looked to the end of a long backlog would fill each batch with commits that it cannot get to.
 */
final class BatchSpan {
  /** TIDs are near microseconds, and only speed depends on that. */
  private static final long LEAST_TIDS = 4_000_000;

  private long tids = Long.MAX_VALUE;

  long end(long judged, long lastCommit) {
    return judged + Math.min(tids, lastCommit - judged);
  }

  /**
   * @param wasFull whether the batch ended early for lack of room
   */
  void judged(long tidsPassed, boolean wasFull) {
    tids = wasFull ? Math.max(LEAST_TIDS, tidsPassed) : (long) (1.25 * (double) tids);
  }
}
