package winnow.model.message;

/**
 * What an index partition's leading copy says of its work, by which the ledger tells overload from
 * other delays.
 *
 * @param candidatesMs 0, so that a leader of 0.3.0 slows no commits for sweeps
 * @param deadRowsMs the same, for releases
 * @param longWalk whether it judges, and has spent over a second on one commit
 */
public record Waits(long candidatesMs, long deadRowsMs, boolean longWalk) {
  public static final Waits NONE = new Waits(0, 0, false);
}
