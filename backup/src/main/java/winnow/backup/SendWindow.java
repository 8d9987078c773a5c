package winnow.backup;

import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * How many bytes an import has on their way to the stores. It starts small, and grows only while
 * they answer promptly. Scattered ids cost a store many times as much as neighbouring ones, and a
 * queue that outlasts the calls' timeouts is sent again and again.
 */
final class SendWindow {
  private static final int LEAST_BYTES = 8 << 20;
  private static final int MOST_BYTES = 192 << 20;
  private static final Duration PROMPT = Duration.ofSeconds(3);

  private final Semaphore room = new Semaphore(LEAST_BYTES, true);
  private int size = LEAST_BYTES;

  /** Waits for room, and returns what must be run once the batch is answered. */
  Runnable enter(long bytes) {
    int taken = (int) Math.min(bytes, LEAST_BYTES);
    room.acquireUninterruptibly(taken);
    long began = System.nanoTime();
    return () -> leave(taken, System.nanoTime() - began < PROMPT.toNanos());
  }

  private synchronized void leave(int taken, boolean prompt) {
    int resized = Math.clamp(size + (prompt ? taken : -taken) / 2, LEAST_BYTES, MOST_BYTES);
    room.release(taken + resized - size);
    size = resized;
  }
}
