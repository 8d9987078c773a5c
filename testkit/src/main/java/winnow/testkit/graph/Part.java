package winnow.testkit.graph;

/** A part of a run's graph that knows what should have become of its objects. */
public interface Part {
  Census census();

  /**
   * Reads every object, and throws a {@link Violation} at the first that is not as it should be.
   */
  void check();
}
