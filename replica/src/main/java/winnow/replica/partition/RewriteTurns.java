package winnow.replica.partition;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import winnow.runtime.Loop;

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

  /** A copy that wants to rewrite. It is asked only on its own lane. */
  interface Copy {
    Loop loop();

    boolean isStopped();
  }

  /** By the loop of each lane. */
  private final Map<Loop, Copy> rewriting = new HashMap<>();

  /** In a fiber of the copy. */
  void run(Loop lane, Copy copy, BooleanSupplier isIdle, Runnable rewrite) {
    long yieldsUntilMs = lane.millis() + LONGEST_YIELD_MS;
    while (!tryTake(lane, copy, lane.millis() < yieldsUntilMs && !isIdle.getAsBoolean())) {
      copy.loop().sleep(POLL_MS);
    }
    try {
      rewrite.run();
    } finally {
      end(lane, copy);
    }
  }

  /** Does nothing unless the copy has its lane's turn. */
  synchronized void end(Loop lane, Copy copy) {
    rewriting.remove(lane, copy);
  }

  private synchronized boolean tryTake(Loop lane, Copy copy, boolean yields) {
    boolean mayTry = !copy.isStopped() && (rewriting.isEmpty() || !yields);
    return mayTry && rewriting.putIfAbsent(lane, copy) == null;
  }
}
