package winnow.ledger.placement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import winnow.model.message.Heartbeat;

/** Finds the nodes that keep starting again. Each start is heard, so they never count as absent. */
final class CrashLoops {
  /** A loop is over once there has been no new start for so long. */
  private static final long LONGEST_TURN_MS = 60_000;

  private record Starts(long incarnation, long firstMs, long lastMs) {}

  private final Map<String, Starts> starts = new HashMap<>();
  private long nowMs;

  void observe(List<Heartbeat> up, long clockMs) {
    nowMs = clockMs;
    for (Heartbeat node : up) {
      Starts known = starts.get(node.member().name());
      if (known == null || known.incarnation() != node.incarnation()) {
        long firstMs = known != null && isRecent(known) ? known.firstMs() : nowMs;
        starts.put(node.member().name(), new Starts(node.incarnation(), firstMs, nowMs));
      }
    }
  }

  /** How long the node has been in one, or 0. */
  long lastedMs(String name) {
    Starts known = starts.get(name);
    return known != null && isRecent(known) ? known.lastMs() - known.firstMs() : 0;
  }

  private boolean isRecent(Starts known) {
    return nowMs - known.lastMs() < LONGEST_TURN_MS;
  }
}
