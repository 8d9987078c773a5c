package winnow.model.message;

/**
 * The settings that protect a database's orphans. Backups and exports store them, so a change here
 * changes those formats.
 *
 * @param sweepLimit as {@code winnow sweep limit} takes it, or {@link #DEFAULT_LIMIT}
 */
public record Safeguards(long graceMs, String sweepLimit) {
  /** No operator has set a limit. */
  public static final String DEFAULT_LIMIT = "default";

  /** Asks the ledger's leader. */
  @RequestId(value = 0x3c9d51e7a80b64f2L, cost = Cost.PROMPT)
  public record Get() implements Request<Safeguards> {}

  /**
   * Those of a database that takes over from another: the longer window, and its own limit if it
   * has one.
   */
  public Safeguards takingOverFrom(Safeguards old) {
    return new Safeguards(
        Math.max(graceMs, old.graceMs), hasOwnLimit() ? sweepLimit : old.sweepLimit);
  }

  public boolean hasOwnLimit() {
    return !sweepLimit.equals(DEFAULT_LIMIT);
  }
}
