package winnow.testkit;

/** The cluster gave an answer that the model of the graph rules out. */
public final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Violation(String message) {
    super(message);
  }
}
