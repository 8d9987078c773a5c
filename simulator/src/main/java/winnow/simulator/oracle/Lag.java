package winnow.simulator.oracle;

import java.util.stream.Stream;

/**
 * The true lag, below which the reported one may never be. An orphan's wait begins when its window
 * ends or, if orphans that await approval reach it, when they no longer do. It leaves out only the
 * time under holds.
 */
final class Lag {
  /** The status takes a report for current until it is 1.5 s old, and a tick adds up to 0.5 s. */
  private static final long SLACK_MS = 2_000;

  private final Graph graph;
  private final Window window;
  private final Awaited awaited;

  Lag(Graph graph, Window window, Awaited awaited) {
    this.awaited = awaited;
    this.graph = graph;
    this.window = window;
  }

  /** Checks an answer to a question that was put at this {@link Window#elapsedMs}. */
  void check(long askedMs, long reportedMs) {
    awaited.note();
    for (Life orphan : graph.orphans()) {
      long waitedMs = waitedMs(orphan.dueAt(), awaited.untilMs(orphan.id()), askedMs);
      if (reportedMs < waitedMs - SLACK_MS) {
        throw new Violation(
            Violation.Kind.HIDDEN_LAG,
            "%d has been overdue for %d ms, and the status shows %d ms"
                .formatted(orphan.id(), waitedMs, reportedMs));
      }
    }
  }

  /** The longest wait of an orphan, a reference that awaits its release, or an unjudged commit. */
  long longestWaitMs(long judged) {
    Stream<Life> unreleased = graph.all().stream().filter(life -> !life.unreleased.isEmpty());
    awaited.note();
    long nowMs = window.elapsedMs();
    return Stream.concat(graph.orphans().stream(), unreleased)
        .mapToLong(life -> waitedMs(life.dueAt(), awaited.untilMs(life.id()), nowMs))
        .reduce(waitedMs(window.commitAfter(judged), 0, nowMs), Math::max);
  }

  private long waitedMs(long due, long awaitedUntilMs, long nowMs) {
    long dueMs = Math.max(window.expiredAtMs(due).orElse(nowMs), awaitedUntilMs);
    return nowMs - dueMs - window.heldMsSince(dueMs);
  }
}
