package winnow.replica.partition;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/**
 * Bounds the memory of large pieces of work. They start in the order of asking, while they fit
 * together. The first always fits. All lanes of a node may call it.
 */
public final class MemoryTurns {
  private record Turn(Loop loop, long bytes, Promise<Boolean> granted) {}

  private final long maxBytes;
  private final ArrayDeque<Turn> waiting = new ArrayDeque<>();

  /** With what each still holds. */
  private final Map<Turn, Long> running = new HashMap<>();

  private long takenBytes;

  public MemoryTurns(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** In a fiber of {@code loop}: waits for room, and runs the work. */
  public <T> T inTurn(Loop loop, long bytes, Supplier<T> work) {
    return inTurn(loop, bytes, _ -> work.get());
  }

  /** The same for work that tells, once it knows, how many of those bytes it still needs. */
  public <T> T inTurn(Loop loop, long bytes, Function<LongConsumer, T> work) {
    Turn turn = new Turn(loop, bytes, new Promise<>());
    boolean started = join(turn);
    try {
      if (!started) {
        turn.granted().await();
      }
      return work.apply(needed -> shrink(turn, needed));
    } finally {
      shrink(turn, 0);
    }
  }

  /** Ends the turns of a loop whose fibers will never run again. */
  synchronized void forget(Loop loop) {
    waiting.removeIf(turn -> turn.loop().equals(loop));
    running.keySet().removeIf(turn -> turn.loop().equals(loop));
    takenBytes = running.values().stream().mapToLong(Long::longValue).sum();
    grant();
  }

  private synchronized boolean join(Turn turn) {
    if (waiting.isEmpty() && fits(turn)) {
      start(turn);
      return true;
    }
    waiting.add(turn);
    return false;
  }

  private synchronized void shrink(Turn turn, long needed) {
    long held = running.getOrDefault(turn, 0L);
    long kept = Math.min(held, needed);
    takenBytes -= held - kept;
    if (kept == 0) {
      running.remove(turn);
    } else {
      running.put(turn, kept);
    }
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
    running.put(turn, turn.bytes());
    takenBytes += turn.bytes();
  }
}
