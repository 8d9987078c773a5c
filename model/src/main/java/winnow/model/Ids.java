package winnow.model;

/** How object ids map to partitions. The constants and the hash are part of the disk format. */
public final class Ids {
  public static final long ROOT = 0;

  /** A block of 4,096 consecutive ids lives in one partition. */
  public static final int BLOCK_BITS = 12;

  /** The first id that is handed out. */
  public static final long FIRST = 65_536;

  /** How many ids to skip when those that were handed out last are not known. */
  public static final long LOST = 1L << 40;

  private Ids() {}

  public static long block(long id) {
    return id >>> BLOCK_BITS;
  }

  /** The first id of the following block. It is negative after the last. */
  public static long nextBlock(long id) {
    return (block(id) + 1) << BLOCK_BITS;
  }

  /** Fibonacci hashing: consecutive blocks spread almost perfectly evenly. */
  public static int partition(long id, int partitions) {
    return (int) Math.unsignedMultiplyHigh(block(id) * 0x9E3779B97F4A7C15L, partitions);
  }
}
