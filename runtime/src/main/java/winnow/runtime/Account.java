package winnow.runtime;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Bytes for which nobody waits: more are refused while it is full. Thread-safe. */
final class Account {
  /** No node has less. The simulator makes heaps tiny in order to fill the nodes' own buffers. */
  private static final long LEAST_BYTES = 4 << 20;

  private final LongSupplier mostBytes;
  private final AtomicLong held = new AtomicLong();

  Account(LongSupplier mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** It takes any amount while it is not yet full, so the largest message gets its turn. */
  boolean tryAdd(long bytes) {
    if (held.getAndAdd(bytes) < Math.max(LEAST_BYTES, mostBytes.getAsLong())) {
      return true;
    }
    add(-bytes);
    return false;
  }

  void add(long bytes) {
    held.addAndGet(bytes);
  }
}
