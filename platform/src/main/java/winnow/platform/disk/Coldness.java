package winnow.platform.disk;

import java.util.concurrent.atomic.AtomicInteger;
import winnow.platform.Libc;

/**
 * Whether a node's tables are cold, judged by how often their reads reach the device. Thread-safe.
 *
 * <p>RocksDB can say that a block is not in its own cache, but not whether Linux has it. If Linux
 * has, handing the read to another thread costs several times the read. So that is done only while
 * about one such read in 64 really waits.
 */
final class Coldness {
  /** All of a process's tables compete for the same memory. */
  static final Coldness OF_THE_PROCESS = new Coldness();

  /** No device answers sooner, so quicker reads need no question to the kernel. */
  private static final long QUICK_NANOS = 40_000;

  // What each kind of read adds to the score.
  private static final int FROM_THE_DEVICE = 1_024;
  private static final int FROM_EITHER_CACHE = -16;
  private static final int FROM_THE_TABLES_CACHE = -1;
  private static final int HIGHEST_SCORE = 64 * FROM_THE_DEVICE;

  private static final ThreadLocal<long[]> BLOCKS_SEEN = ThreadLocal.withInitial(() -> new long[1]);

  private final AtomicInteger score = new AtomicInteger();

  boolean isCold() {
    return score.get() > 0;
  }

  /** After a read on this thread that was allowed to wait. */
  void noteRead(long beganNanos) {
    add(hasWaitedSince(beganNanos) ? FROM_THE_DEVICE : FROM_EITHER_CACHE);
  }

  /** Most steps of a scan stay in their block, so a quick one says nothing. */
  void noteScanStep(long beganNanos) {
    if (hasWaitedSince(beganNanos)) {
      add(FROM_THE_DEVICE);
    }
  }

  void noteHit() {
    add(FROM_THE_TABLES_CACHE);
  }

  private void add(int change) {
    if (change > 0 || isCold()) {
      score.updateAndGet(old -> Math.clamp((long) old + change, 0, HIGHEST_SCORE));
    }
  }

  /** A read is also slow if its thread has lost its core. */
  private static boolean hasWaitedSince(long beganNanos) {
    if (System.nanoTime() - beganNanos < QUICK_NANOS) {
      return false;
    }
    long[] seen = BLOCKS_SEEN.get();
    long before = seen[0];
    seen[0] = Libc.blocksReadByThread();
    return seen[0] > before;
  }
}
