package winnow.backup.continuous;

/**
 * Keeps the steps of a backup's log short, since one that outlasts the window is lost. The feed
 * gives no sizes, so a step that turns out too large is given up, and taken again with fewer ids.
 * Thread-safe.
 */
final class StepSize {
  private static final int MOST_IDS = 32_768;
  private static final long MOST_BYTES = 256 << 20;

  private final long mostBytes;
  private long ids = MOST_IDS;
  private long idsTaken;
  private long bytesTaken;

  StepSize() {
    this(MOST_BYTES);
  }

  StepSize(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** Begins a step, and returns at how many ids it ends. */
  synchronized long begin() {
    if (isExceeded()) {
      ids = Math.max(1, Math.min(ids, idsTaken) / 2);
    } else if (bytesTaken <= mostBytes / 2) {
      ids = Math.min(2 * ids, MOST_IDS);
    }
    idsTaken = 0;
    bytesTaken = 0;
    return ids;
  }

  synchronized void took(long moreIds, long bytes) {
    idsTaken += moreIds;
    bytesTaken += bytes;
  }

  synchronized boolean isExceeded() {
    return bytesTaken > mostBytes;
  }
}
