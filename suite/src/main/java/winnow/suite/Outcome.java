package winnow.suite;

import java.io.Serializable;

/**
 * What became of one test, or of one fork's part of a class.
 *
 * @param id JUnit's, which is the same in every fork
 * @param detail for a failure, the test's name and the stack trace
 */
record Outcome(String className, String id, Kind kind, long millis, String detail)
    implements Serializable {
  enum Kind {
    PASSED,
    FAILED,
    SKIPPED,
    CLASS_ENDED
  }
}
