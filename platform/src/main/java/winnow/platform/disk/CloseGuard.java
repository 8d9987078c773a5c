package winnow.platform.disk;

import java.util.concurrent.locks.StampedLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.runtime.Unavailable;

/** Keeps native memory from being freed while a thread uses it, and from being used afterwards. */
final class CloseGuard {
  private final StampedLock lock = new StampedLock();
  private final String what;
  private boolean closed;

  CloseGuard(String what) {
    this.what = what;
  }

  /** Runs the use, or throws {@link Unavailable} if the gate has closed. Uses must not nest. */
  <T extends @Nullable Object> T pass(Supplier<T> use) {
    long stamp = lock.readLock();
    try {
      if (closed) {
        throw new Unavailable(what + " is closed");
      }
      return use.get();
    } finally {
      lock.unlockRead(stamp);
    }
  }

  void ifOpen(Runnable use) {
    long stamp = lock.readLock();
    try {
      if (!closed) {
        use.run();
      }
    } finally {
      lock.unlockRead(stamp);
    }
  }

  /** Waits for those who are inside, then frees, once. */
  void close(Runnable free) {
    long stamp = lock.writeLock();
    try {
      if (!closed) {
        closed = true;
        free.run();
      }
    } finally {
      lock.unlockWrite(stamp);
    }
  }
}
