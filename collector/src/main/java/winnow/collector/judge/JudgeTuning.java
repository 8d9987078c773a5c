package winnow.collector.judge;

/**
 * No verdict may depend on this, so the simulator sets it low.
 *
 * @param askAllUpTo with more partitions, the judge spends a round trip on learning which of them a
 *     batch has touched, and asks only those. They also send the rows next to an object that was
 *     cut off
 * @param shortestRun after so many mid-sized commits that it has judged by themselves, a pass takes
 *     the next ones
 */
public record JudgeTuning(int askAllUpTo, int shortestRun) {
  public static final JudgeTuning STANDARD = new JudgeTuning(80, 2);

  /** For tests of how a commit is judged by itself. */
  public static final JudgeTuning WITHOUT_RUNS = new JudgeTuning(80, Integer.MAX_VALUE);
}
