package winnow.cli.operator;

/** A command that changes nothing, so that it does no harm to lose its output and run it again. */
public interface Reading {
  /** Whether that holds with the options that it was given. */
  default boolean onlyReads() {
    return true;
  }
}
