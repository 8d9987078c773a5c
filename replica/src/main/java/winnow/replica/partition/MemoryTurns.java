package winnow.replica.partition;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Bounds the memory of large pieces of work. They start in the order of asking, while they fit
 * together. The first always fits. All lanes of a node may call it.
 */
public final class MemoryTurns {
  private record Turn(Loop loop, long bytes, Promise<Boolean> granted) {}

  private final long maxBytes;
  private final int maxWaiting;
  private final ArrayDeque<Turn> waiting = new ArrayDeque<>();
  private final Set<Turn> running = new HashSet<>();
  private long takenBytes;

  public MemoryTurns(long maxBytes, int maxWaiting) {
    this.maxBytes = maxBytes;
    this.maxWaiting = maxWaiting;
  }

  /** In a fiber of {@code loop}: waits for room, and runs the work. */
  public <T> T inTurn(Loop loop, long bytes, Supplier<T> work) {
    Turn turn = new Turn(loop, bytes, new Promise<>());
    boolean started = join(turn);
    try {
      if (!started) {
        turn.granted().await();
      }
      return work.get();
    } finally {
      end(turn);
    }
  }

  /** Ends the turns of a loop whose fibers will never run again. */
  synchronized void forget(Loop loop) {
    waiting.removeIf(turn -> turn.loop().equals(loop));
    running.removeIf(turn -> turn.loop().equals(loop));
    takenBytes = running.stream().mapToLong(Turn::bytes).sum();
    grant();
  }

  private synchronized boolean join(Turn turn) {
    if (waiting.isEmpty() && fits(turn)) {
      start(turn);
      return true;
    }
    if (waiting.size() >= maxWaiting) {
      throw new Unavailable("too many large reads wait at this node; try again later");
    }
    waiting.add(turn);
    return false;
  }

  private synchronized void end(Turn turn) {
    takenBytes -= running.remove(turn) ? turn.bytes() : 0;
    grant();
  }

  private void grant() {
    while (!waiting.isEmpty() && fits(waiting.getFirst())) {
      Turn turn = waiting.removeFirst();
      start(turn);
      turn.loop().execute(() -> turn.granted().complete(true));
    }
  }

  private boolean fits(Turn turn) {
    return running.isEmpty() || takenBytes + turn.bytes() <= maxBytes;
  }

  private void start(Turn turn) {
    running.add(turn);
    takenBytes += turn.bytes();
  }
}
