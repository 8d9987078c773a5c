package winnow.runtime;

import java.util.function.LongSupplier;

/**
 * The memory in which a node's handlers work. Calls get it in the order of a {@link FairQueue},
 * while they fit together. One that is alone always fits. Thread-safe.
 */
final class CallMemory {
  /** Those that wait here have begun, and so hold more than their requests were charged. */
  private static final int MOST_WAITING_OF_A_KIND = 512;

  private record Wish(long bytes, Runnable onDecided) {}

  private final LongSupplier mostBytes;
  private final FairQueue<Wish> waiting = new FairQueue<>();
  private long heldBytes;

  CallMemory(LongSupplier mostBytes) {
    this.mostBytes = mostBytes;
  }

  /**
   * Gives back what the call has, and asks for so much instead. Unless it has that at once, {@code
   * onDecided} runs later, on any thread: when it has the memory, or has been abandoned. Throws
   * {@link Unavailable} if too many of its kind wait.
   */
  synchronized boolean take(ServedCall call, long bytes, Runnable onDecided) {
    set(call, 0);
    grant();
    if (waiting.isEmpty() && fits(bytes)) {
      set(call, bytes);
      return true;
    }
    if (waiting.countLike(call) >= MOST_WAITING_OF_A_KIND) {
      throw new Unavailable("too many such calls wait for memory at this node; try again later");
    }
    waiting.add(call, new Wish(bytes, onDecided));
    grant();
    return false;
  }

  /** Sets what the call has, whether it fits or not. */
  synchronized void hold(ServedCall call, long bytes) {
    set(call, bytes);
    grant();
  }

  private void grant() {
    for (FairQueue.Entry<Wish> next = waiting.peek(); next != null; next = waiting.peek()) {
      long bytes = next.item().bytes();
      boolean isAbandoned = next.call().isAbandoned();
      if (!isAbandoned && !fits(bytes)) {
        return;
      }
      waiting.remove(next);
      if (!isAbandoned) {
        set(next.call(), bytes);
        waiting.spend(next.call(), Math.min(bytes, mostBytes.getAsLong()));
      }
      next.item().onDecided().run();
    }
  }

  private boolean fits(long bytes) {
    return heldBytes == 0 || heldBytes + bytes <= mostBytes.getAsLong();
  }

  private void set(ServedCall call, long bytes) {
    heldBytes += bytes - call.workBytes;
    call.workBytes = bytes;
  }
}
