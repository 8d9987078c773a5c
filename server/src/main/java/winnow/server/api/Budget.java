package winnow.server.api;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import winnow.runtime.Heap;

/**
 * Bounds the calls that a gateway works on, and the bytes of their requests and replies. Bytes are
 * charged as they arrive, so a client that announces much and sends little holds little.
 */
final class Budget {
  /** Past this, a message is bulky: it stays off the event loops and out of the reserve. */
  static final int BULKY_BYTES = 64 << 10;

  static final int MAX_CALLS = 16_384;

  /** Two for each connection: a client opens the next before the last has ended. */
  private static final int MAX_PIPES = 40_000;

  private final int maxCalls;
  private final long maxBytes;
  private final AtomicInteger calls = new AtomicInteger();
  private final AtomicInteger pipes = new AtomicInteger();
  private final AtomicLong bytes = new AtomicLong();

  Budget(int maxCalls, long maxBytes) {
    this.maxCalls = maxCalls;
    this.maxBytes = maxBytes;
  }

  /** A message takes a few times its size while it is decoded. The largest fits in 768 MiB. */
  static Budget forThisHeap() {
    Heap heap = Heap.ofThisJvm();
    return new Budget(MAX_CALLS, Math.clamp(192L << 20, heap.part(8), heap.part(4)));
  }

  /** Admits a call, which must close its share. */
  Share admit() {
    return admit(calls, maxCalls, "calls");
  }

  /** The same for a pipe, whose calls are admitted one by one. */
  Share admitPipe() {
    return admit(pipes, MAX_PIPES, "pipes");
  }

  private Share admit(AtomicInteger open, int most, String what) {
    if (open.incrementAndGet() > most) {
      open.decrementAndGet();
      throw Rejection.unavailable("the gateway is overloaded, with %,d %s".formatted(most, what));
    }
    return new Share(open);
  }

  int calls() {
    return calls.get();
  }

  long bytes() {
    return bytes.get();
  }

  /** What one call holds. Its steps run one after another. */
  final class Share {
    private final AtomicInteger open;
    private long held;

    private Share(AtomicInteger open) {
      this.open = open;
    }

    /** The last quarter is reserved for small calls, so that uploads cannot crowd them out. */
    void take(long more) {
      long limit = held + more > BULKY_BYTES ? maxBytes / 4 * 3 : maxBytes;
      if (held + more > limit) {
        throw Rejection.tooLarge(
            "this gateway has memory for messages of %d MiB; ask for less, or raise its memory-mib"
                .formatted(limit >> 20));
      }
      if (bytes.addAndGet(more) > limit) {
        bytes.addAndGet(-more);
        throw Rejection.unavailable("the gateway is overloaded: its buffers are full");
      }
      held += more;
    }

    void holdInstead(long other) {
      giveBack();
      take(other);
    }

    void giveBack() {
      bytes.addAndGet(-held);
      held = 0;
    }

    void close() {
      giveBack();
      open.decrementAndGet();
    }
  }
}
