package winnow.collector.index;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Memory that a node's index copies may borrow to go faster. A copy that gets none does the same
 * work in a slower way, so nothing ever waits for it.
 */
public final class SpareMemory {
  private final AtomicLong free;

  /** What is left of the half that preferred loans may take, whatever the others have taken. */
  private final AtomicLong preferred;

  /** The part of that half which only the loans that save most may take. */
  private final long reserved;

  public SpareMemory(long bytes) {
    reserved = bytes / 4;
    free = new AtomicLong(bytes);
    preferred = new AtomicLong(bytes / 2);
  }

  /** What one user has borrowed. For one thread. */
  public final class Loan {
    private long bytes;
    private long preferredBytes;

    long bytes() {
      return bytes;
    }

    /** Returns false, and changes nothing, if it would grow by more than the node has left. */
    public boolean tryResize(long wanted) {
      if (!tryTake(free, wanted - bytes, 0)) {
        return false;
      }
      note(wanted);
      return true;
    }

    /**
     * For memory that saves far more work than a cache does. It fails only if such loans have taken
     * their half. Other loans keep what they have, and cannot grow until there is room again.
     */
    public boolean tryResizePreferred(long wanted, boolean savesMost) {
      if (!tryTake(preferred, wanted - preferredBytes, savesMost ? 0 : reserved)) {
        return false;
      }
      preferredBytes = wanted;
      resize(wanted);
      return true;
    }

    /** For memory that is given back, or is in use already. */
    public void resize(long used) {
      free.addAndGet(bytes - used);
      note(used);
    }

    private void note(long held) {
      bytes = held;
      if (preferredBytes > held) {
        preferred.addAndGet(preferredBytes - held);
        preferredBytes = held;
      }
    }
  }

  private static boolean tryTake(AtomicLong left, long more, long least) {
    if (left.addAndGet(-more) < least && more > 0) {
      left.addAndGet(more);
      return false;
    }
    return true;
  }
}
