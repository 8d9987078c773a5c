package winnow.simulator.oracle;

/**
 * The least that the reported lag may be. An orphan's wait begins when its window ends, and leaves
 * out only the time under holds.
 */
final class Lag {
  /** The status takes a report for current until it is 1.5 s old, and a tick adds up to 0.5 s. */
  private static final long SLACK_MS = 2_000;

  private final Graph graph;
  private final Window window;

  Lag(Graph graph, Window window) {
    this.graph = graph;
    this.window = window;
  }

  /** Checks an answer to a question that was put at this {@link Window#elapsedMs}. */
  void check(long askedMs, long reportedMs) {
    for (Life orphan : graph.orphans()) {
      long dueMs = window.expiredAtMs(orphan.dueAt()).orElse(askedMs);
      long waitedMs = askedMs - dueMs - window.heldMsSince(dueMs);
      if (reportedMs < waitedMs - SLACK_MS) {
        throw new Violation(
            Violation.Kind.HIDDEN_LAG,
            "%d has been overdue for %d ms, and the status shows %d ms"
                .formatted(orphan.id(), waitedMs, reportedMs));
      }
    }
  }
}
