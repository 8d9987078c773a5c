package winnow.replica.pacing;

/**
 * Spreads the partitions' periodic work evenly over its period. Copies open together and follow one
 * log, so left alone they keep step, and their fsyncs and the space that they borrow add up.
 */
public record Stagger(int partition, int partitions) {
  /** This partition's first turn after {@code afterMs}. */
  public long nextTurnMs(long afterMs, long periodMs) {
    return afterMs + periodMs - Math.floorMod(afterMs - offsetMs(periodMs), periodMs);
  }

  /** How far into a period this partition's turn is. */
  public long offsetMs(long periodMs) {
    return periodMs * partition / Math.max(1, partitions);
  }
}
