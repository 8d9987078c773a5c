package winnow.replica;

/**
 * The values at which replicas cut, page, hedge and time out. No result may depend on them, so the
 * simulator draws them small enough to bind on small graphs.
 */
public record ReplicaTuning(Scans scans, Hedging hedging, Following following, Folding folding) {
  public static final ReplicaTuning STANDARD =
      new ReplicaTuning(
          new Scans(8_192, 8, 4_000, 1_024, 256 << 10),
          new Hedging(10, 20, 3, 0.1),
          new Following(1 << 20, 5_000, 2_000),
          new Folding(16_384, 256));

  /**
   * How checkpoints are read, and copies are built from them.
   *
   * @param stepRows about the work that the pacer charges a step for
   * @param sliceSteps enough that round trips cost little, and few enough for a prompt reply
   * @param sliceMs ends a slice early, because a busy lane makes each step wait its turn. A part
   *     waits as long for room at a copy that is being built
   * @param reclaimedBlocks blocks of reclaimed ids in one reply to a copy that is being built
   * @param pacedBytes bytes of parts that such a copy takes in one turn of the pacer
   */
  public record Scans(
      int stepRows, int sliceSteps, long sliceMs, int reclaimedBlocks, int pacedBytes) {}

  /**
   * When a request goes to a second copy.
   *
   * @param firstCheckMs how long a call may take before its copy is probed
   * @param leastPatienceMs how long a probe may take before its copy is doubted
   * @param leastBriefDelayMs how long a brief request may take before it is sent again unprobed
   * @param briefShare the fraction of brief requests for which that may happen
   */
  public record Hedging(
      long firstCheckMs, long leastPatienceMs, long leastBriefDelayMs, double briefShare) {}

  /**
   * How copies follow the log.
   *
   * @param answerBytes ends the answer to a pull
   * @param answerBatches ends it too
   * @param positionWaitMs how long a request waits for its copy to reach a position
   */
  public record Following(int answerBytes, int answerBatches, long positionWaitMs) {}

  /**
   * How much of an executed set a copy takes at each tick. Every copy must use the same values.
   *
   * @param ids ends a step
   * @param blocks ends it too, since each block costs as much as many ids
   */
  public record Folding(int ids, int blocks) {}
}
