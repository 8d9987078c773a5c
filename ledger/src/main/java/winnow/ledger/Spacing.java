package winnow.ledger;

import java.util.function.DoubleSupplier;

/**
 * How far apart the batches of the log, or the rounds of a question, begin. Each costs dozens of
 * wake-ups, whatever it holds. Where the cores are full, callers spend longer waiting for a core
 * than for their batch, so fewer and larger ones make them quicker. See journal/commit-cpu.md.
 */
public record Spacing(long leastMs, DoubleSupplier machineLoad) {
  private static final double FULL = 0.85;
  private static final int MOST_TIMES_THE_LEAST = 4;
  private static final int CALLERS_A_MS = 2;

  /** The pause after one that served so many. A few callers never wait longer than the least. */
  public long afterMs(int callers) {
    long wanted = Math.min(callers / CALLERS_A_MS, MOST_TIMES_THE_LEAST * leastMs);
    return wanted > leastMs && machineLoad.getAsDouble() > FULL ? wanted : leastMs;
  }
}
