package winnow.ledger.overload;

/**
 * When commits are slowed.
 *
 * @param harmlessLagMs a shorter lag of the analysis is never blamed on commits
 */
public record OverloadTuning(long harmlessLagMs) {
  public static final OverloadTuning STANDARD = new OverloadTuning(120_000);
}
