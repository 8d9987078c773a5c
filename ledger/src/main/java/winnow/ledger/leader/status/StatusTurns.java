package winnow.ledger.leader.status;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/**
 * A large cluster's status takes the leader's loop for milliseconds, while commits wait. So its
 * callers share one, which is begun after they asked, and not too soon after the last.
 */
public final class StatusTurns<T> {
  private static final int FEW_NODES = 200;
  private static final int NODES_A_MILLISECOND = 2;

  /** Listing so many takes as long as describing a node, though on another thread. */
  private static final int QUESTIONS_LIKE_A_NODE = 50;

  private final Loop loop;
  private @Nullable Promise<T> next;
  private long lastBeganMs;

  public StatusTurns(Loop loop) {
    this.loop = loop;
    lastBeganMs = loop.millis();
  }

  /** In a fiber. */
  public T take(int nodes, int questions, Supplier<T> build) {
    int size = nodes + questions / QUESTIONS_LIKE_A_NODE;
    if (size <= FEW_NODES) {
      return build.get();
    }
    if (next == null) {
      next =
          loop.fork(
              () -> {
                loop.sleep(Math.max(1, lastBeganMs + size / NODES_A_MILLISECOND - loop.millis()));
                next = null;
                lastBeganMs = loop.millis();
                return build.get();
              });
    }
    return next.await();
  }
}
