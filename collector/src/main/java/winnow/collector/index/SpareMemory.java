package winnow.collector.index;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Memory that a node's index copies may borrow to go faster. A copy that gets none does the same
 * work in a slower way, so nothing ever waits for it.
 */
public final class SpareMemory {
  private final AtomicLong free;

  public SpareMemory(long bytes) {
    free = new AtomicLong(bytes);
  }

  /** What one user has borrowed. For one thread. */
  public final class Loan {
    private long bytes;

    long bytes() {
      return bytes;
    }

    /** Returns false, and changes nothing, if it would grow by more than the node has left. */
    public boolean tryResize(long wanted) {
      long more = wanted - bytes;
      if (free.addAndGet(-more) < 0 && more > 0) {
        free.addAndGet(more);
        return false;
      }
      bytes = wanted;
      return true;
    }

    /** For memory that is given back, or is in use already. */
    public void resize(long used) {
      free.addAndGet(bytes - used);
      bytes = used;
    }
  }
}
