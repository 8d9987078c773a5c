package winnow.simulator.oracle;

/** Something that the system promises not to do. */
public final class Violation extends AssertionError {
  /** What was broken. */
  public enum Kind {
    RECLAIMED_IN_WINDOW,
    DANGLING_REFERENCE,
    DOUBLE_DELETE,
    LOST_COMMIT,
    REPEATED_COMMIT,
    CONFLICTING_COMMIT,
    SHORT_WINDOW,
    COVERAGE,
    WRONG_VERDICT,
    PAST_THE_LIMIT,
    BROKEN_LOG,
    WRONG_ANSWER,
    HIDDEN_LAG,
    ALARM,
    UNCLEAN_AUDIT,
    LEAK,
    OUT_OF_MEMORY,
    STUCK
  }

  public Violation(Kind kind, String detail) {
    super(kind + ": " + detail);
  }
}
