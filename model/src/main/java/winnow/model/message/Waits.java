package winnow.model.message;

import winnow.model.codec.Since;

/**
 * What an index partition's leading copy says of its work, by which the ledger tells overload from
 * other delays, and names their causes.
 *
 * @param candidatesMs 0, so that a leader of 0.3.0 slows no commits for sweeps
 * @param deadRowsMs the same, for releases
 * @param longWalk whether it judges, and has spent over a second on one commit
 * @param judgeDelay in words, why it is behind with judging; or empty
 * @param failure the latest, if its sweeps or its purging keep failing; or empty
 */
public record Waits(
    long candidatesMs,
    long deadRowsMs,
    boolean longWalk,
    @Since(6) String judgeDelay,
    @Since(6) String failure) {
  public static final Waits NONE = new Waits(0, 0, false, "", "");
}
