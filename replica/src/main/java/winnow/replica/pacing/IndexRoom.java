package winnow.replica.pacing;

import winnow.runtime.Disk;

/**
 * The disk space that a collector's copies have claimed for writes under way. Thread-safe.
 *
 * <p>The ledger keeps room on the stores' disks, but no commit is refused for an index's sake, and
 * a record does not tell how many rows it will change. So each write is measured once it is ready.
 */
public final class IndexRoom {
  private final Disk disk;
  private long claimed;

  public IndexRoom(Disk disk) {
    this.disk = disk;
  }

  /** If it returns true, {@link #spend} must follow with the same bytes. */
  public boolean tryClaim(long bytes) {
    long before;
    synchronized (this) {
      before = claimed;
      claimed += bytes;
    }
    if (before + bytes <= RowRoom.onDisk(disk, RowRoom.lastBytes(disk))) {
      return true;
    }
    release(bytes);
    return false;
  }

  /** Does the write for which the bytes were claimed. */
  public void spend(long bytes, Runnable write) {
    try {
      write.run();
    } finally {
      release(bytes);
    }
  }

  private synchronized void release(long bytes) {
    claimed -= bytes;
  }
}
