package winnow.replica.pacing;

import winnow.model.Ids;
import winnow.replica.Replica;
import winnow.runtime.Loop;

/**
 * One turn of background work. It is measured in time, because a step's cost differs tenfold
 * between neighbouring ids and scattered ones, and a commit may be waiting behind it.
 */
public final class Slice {
  private static final long NANOS = 500_000;
  private static final long LONG_NANOS = 1_500_000;

  private final Loop loop;
  private final long endNanos;
  private int stepsLeft;

  private Slice(Loop loop, long nanos, int maxSteps) {
    this.loop = loop;
    this.endNanos = loop.nanos() + nanos;
    this.stepsLeft = maxSteps;
  }

  /** In a fiber: waits for a turn, for work that fell due at {@code dueMs} on the log's clock. */
  public static Slice await(Replica replica, long dueMs, int maxSteps) {
    replica.paceBriefly(replica.time().clockMs() - dueMs);
    return new Slice(replica.loop(), NANOS, maxSteps);
  }

  /** In a fiber: waits for a turn by {@link Replica#paceIdlyUnlessLate}, which is longer. */
  public static Slice awaitIdle(Replica replica, long dueMs, int maxSteps) {
    replica.paceIdlyUnlessLate(replica.time().clockMs() - dueMs);
    return new Slice(replica.loop(), LONG_NANOS, maxSteps);
  }

  /** Counts a step that was just done, and says whether another fits. */
  public boolean hasRoom() {
    return --stepsLeft > 0 && loop.nanos() < endNanos;
  }

  /**
   * The same for a pass that scans rows, which would have to seek again. It stops for lack of time
   * only between two blocks of ids.
   */
  public boolean hasRoom(long lastId, long nextId) {
    return Ids.block(lastId) == Ids.block(nextId) ? --stepsLeft > 0 : hasRoom();
  }
}
