package winnow.backup;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import winnow.runtime.Heap;

/**
 * How many bytes an import has on their way to the stores. It starts small, and grows only while
 * they answer promptly. Scattered ids cost a store many times as much as neighbouring ones, and a
 * queue that outlasts the calls' timeouts is sent again and again.
 */
final class SendWindow {
  private static final int LEAST_BYTES = 8 << 20;
  private static final int USUAL_BYTES = 192 << 20;
  private static final long BYTES_A_STORE = 24 << 20;
  private static final Duration PROMPT = Duration.ofSeconds(3);

  /** When the sender's own link is full, a few connections starve while most are still prompt. */
  private static final int PROMPT_FOR_ONE_LATE = 64;

  private final Semaphore room = new Semaphore(LEAST_BYTES, true);
  private final int mostBytes;
  private int size = LEAST_BYTES;

  /** Each answer waits for a save, so it takes a larger window to keep more stores busy. */
  SendWindow(int stores) {
    // A batch is on the heap up to four times: once as it is, and once in each copy's request.
    long wanted = Math.min(stores * BYTES_A_STORE, Heap.ofThisJvm().part(8));
    mostBytes = Math.clamp(wanted, USUAL_BYTES, Integer.MAX_VALUE - LEAST_BYTES);
  }

  /** Waits for room, and returns what must be run once the batch is answered. */
  Runnable enter(long bytes) {
    int taken = (int) Math.min(bytes, LEAST_BYTES);
    room.acquireUninterruptibly(taken);
    long began = System.nanoTime();
    return () -> leave(taken, System.nanoTime() - began < PROMPT.toNanos());
  }

  synchronized int size() {
    return size;
  }

  synchronized void leave(int taken, boolean prompt) {
    int growth = size < USUAL_BYTES ? taken / 2 : taken / PROMPT_FOR_ONE_LATE;
    int resized = Math.clamp(size + (prompt ? growth : -taken), LEAST_BYTES, mostBytes);
    room.release(taken + resized - size);
    size = resized;
  }
}
