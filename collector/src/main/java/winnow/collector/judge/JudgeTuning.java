package winnow.collector.judge;

/**
 * No verdict may depend on this, so the simulator sets it low.
 *
 * @param askAllUpTo with more partitions, the judge spends a round trip on learning which of them a
 *     batch has touched, and asks only those. They also send the rows next to an object that was
 *     cut off
 */
public record JudgeTuning(int askAllUpTo) {
  public static final JudgeTuning STANDARD = new JudgeTuning(80);
}
