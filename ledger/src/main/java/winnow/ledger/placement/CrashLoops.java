package winnow.ledger.placement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.model.message.Heartbeat;

/** Finds the nodes that keep starting again. Each start is heard, so they never count as absent. */
final class CrashLoops {
  /** A loop is over once one start has run for so long. */
  private static final long STEADY_MS = 60_000;

  /** Maintenance can take a few starts too. */
  private static final int LEAST_STARTS = 4;

  private record Starts(long incarnation, long firstMs, long lastMs, long heardMs, int count) {}

  private final Map<String, Starts> starts = new HashMap<>();
  private long nowMs;

  void observe(List<Heartbeat> up, long clockMs) {
    nowMs = clockMs;
    for (Heartbeat node : up) {
      starts.compute(node.member().name(), (_, known) -> heard(known, node.incarnation()));
    }
  }

  /** How long the node has been in one, or 0. */
  long lastedMs(String name) {
    Starts known = starts.get(name);
    return known != null && known.count() >= LEAST_STARTS && goesOn(known)
        ? known.lastMs() - known.firstMs()
        : 0;
  }

  /** A node that this leader hears for the first time may have run for long. */
  private Starts heard(@Nullable Starts known, long incarnation) {
    if (known == null) {
      return new Starts(incarnation, nowMs - STEADY_MS, nowMs - STEADY_MS, nowMs, 0);
    }
    if (known.incarnation() == incarnation) {
      return new Starts(incarnation, known.firstMs(), known.lastMs(), nowMs, known.count());
    }
    return goesOn(known)
        ? new Starts(incarnation, known.firstMs(), nowMs, nowMs, known.count() + 1)
        : new Starts(incarnation, nowMs, nowMs, nowMs, 1);
  }

  private boolean goesOn(Starts known) {
    return known.heardMs() - known.lastMs() < STEADY_MS
        && nowMs - known.heardMs() < Heartbeat.DEAD_MS;
  }
}
