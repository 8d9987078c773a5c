package winnow.replica.compacting;

/**
 * About how many bytes of rows a table has lost since it was last compacted, and has not made up
 * for with new ones. Its owner saves the figure with the rows.
 *
 * <p>Under steady load it stays near zero. Rows then come as fast as they go, and the new ones make
 * the table compact by itself. It rises after a burst, and after deaths that no writing follows.
 */
public final class Shrinkage {
  /** With less, the figure would drift upward whenever removals and additions are about even. */
  private static final int MADE_UP_BY_A_NEW_BYTE = 2;

  private long bytes;
  private long lowest;
  private long everAdded;

  public long bytes() {
    return bytes;
  }

  /** Takes up the figure that was saved. */
  public void restore(long saved) {
    bytes = saved;
    lowest = saved;
  }

  public void removed(long rowBytes) {
    bytes += rowBytes;
  }

  public void added(long rowBytes) {
    everAdded += rowBytes;
    lower(MADE_UP_BY_A_NEW_BYTE * rowBytes);
  }

  void lower(long by) {
    bytes = Math.max(0, bytes - by);
    lowest = Math.min(lowest, bytes);
  }

  /** The least that it has been since the last call. Rows go in bunches, which do not count. */
  long takeLasting() {
    long lasting = lowest;
    lowest = bytes;
    return lasting;
  }

  /** Since the copy was opened. */
  long everAdded() {
    return everAdded;
  }
}
