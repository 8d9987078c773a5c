package winnow.runtime;

/** The memory that a node's buffers must share, and the ways in which they are sized by it. */
public record Heap(long bytes) {
  /** Buffers have their usual sizes from here up. */
  private static final long AMPLE_BYTES = 1L << 30;

  /** The system property that says how many nodes run in this JVM, if it is more than one. */
  public static final String SHARED_BY = "winnow.nodes";

  /**
   * One node's part of it. Deciding code asks its {@link Host} instead, so that the simulator can
   * choose.
   */
  public static Heap ofThisJvm() {
    return new Heap(Runtime.getRuntime().maxMemory() / Integer.getInteger(SHARED_BY, 1));
  }

  public boolean isSmall() {
    return bytes < AMPLE_BYTES;
  }

  /** A buffer's usual size, or less in proportion if the heap is small. */
  public long scaled(long usualBytes) {
    return isSmall() ? usualBytes * bytes / AMPLE_BYTES : usualBytes;
  }

  /** One of so many equal parts. */
  public long part(int parts) {
    return bytes / parts;
  }
}
