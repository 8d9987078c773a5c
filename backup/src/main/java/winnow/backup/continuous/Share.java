package winnow.backup.continuous;

/**
 * One of {@code count} equal ranges of a backup's partitions, numbered from 1. A range of
 * partitions is a range of hashes, so it goes to few partitions of a new cluster of any size.
 */
public record Share(int number, int count) {
  public static final Share ALL = new Share(1, 1);

  /** For the process that loads nothing, and finishes what others have loaded. */
  public static final Share NONE = new Share(0, 1);

  boolean has(int partition, int partitions) {
    return (long) partition * count / partitions == number - 1;
  }
}
