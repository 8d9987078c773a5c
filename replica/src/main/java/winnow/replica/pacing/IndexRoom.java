package winnow.replica.pacing;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.runtime.Disk;
import winnow.runtime.Unavailable;

/**
 * The disk space that a collector's copies have claimed for writes under way. Thread-safe.
 *
 * <p>The ledger keeps room on the stores' disks, but no commit is refused for an index's sake, and
 * a record does not tell how many rows it will change. So each write is measured once it is ready.
 */
public final class IndexRoom {
  private static final Logger LOG = LoggerFactory.getLogger(IndexRoom.class);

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

  /** For a build, in which a copy that waited for room would hold up all the others. */
  public void spendOrRefuse(long bytes, Runnable write) {
    if (!tryClaim(bytes)) {
      LOG.warn("This node's disk has no room for the index that is being built");
      throw new Unavailable("this node's disk is full; free some space, or drain the node");
    }
    spend(bytes, write);
  }

  private synchronized void release(long bytes) {
    claimed -= bytes;
  }
}
