package winnow.replica.partition;

import java.util.HashMap;
import java.util.Map;

/**
 * Decides which of a node's copies may be rewriting their tables. Thread-safe.
 *
 * <p>What a copy has rewritten is on the disk twice until it is compacted, and its writes delay the
 * fsyncs of commits. So one copy on the node rewrites at a time. Once a copy has waited long, or if
 * there are no commits to delay, it needs only its own lane to be free.
 */
public final class RewriteTurns {
  /** This leaves eight of the promised ten minutes for the work itself. */
  private static final long LONGEST_YIELD_MS = 120_000;

  private static final long POLL_MS = 50;

  private final Map<Lane<?>, LocalReplica<?>> rewriting = new HashMap<>();

  /** In a fiber of the copy. */
  void run(Lane<?> lane, LocalReplica<?> copy, Runnable rewrite) {
    long yieldsUntilMs = copy.loop().millis() + LONGEST_YIELD_MS;
    while (!tryTake(lane, copy, copy.loop().millis() < yieldsUntilMs && !lane.pacer().isIdle())) {
      copy.loop().sleep(POLL_MS);
    }
    try {
      rewrite.run();
    } finally {
      end(lane, copy);
    }
  }

  /** Does nothing unless the copy has its lane's turn. */
  synchronized void end(Lane<?> lane, LocalReplica<?> copy) {
    rewriting.remove(lane, copy);
  }

  private synchronized boolean tryTake(Lane<?> lane, LocalReplica<?> copy, boolean yields) {
    boolean mayTry = !copy.isStopped() && (rewriting.isEmpty() || !yields);
    return mayTry && rewriting.putIfAbsent(lane, copy) == null;
  }
}
