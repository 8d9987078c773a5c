package winnow.backup.folder;

/** The start of a file. Before format 5 it has the sum of its frames' checksums, and now 0. */
public record Extent(long bytes, long sum) {
  public static final Extent NONE = new Extent(0, 0);

  Extent plus(long moreBytes, int checksum) {
    return new Extent(bytes + moreBytes, sum + Integer.toUnsignedLong(checksum));
  }
}
