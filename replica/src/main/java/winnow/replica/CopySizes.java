package winnow.replica;

/**
 * The pieces in which a peer takes a copy of a partition.
 *
 * @param rowBytes of rows in one answer
 * @param readBytes in one read of a file; whole pages
 * @param partBytes of a file in one answer, not counting holes
 * @param spanBytes of a file in one answer, holes included
 * @param syncBytes written between fsyncs
 */
public record CopySizes(int rowBytes, int readBytes, int partBytes, int spanBytes, int syncBytes) {
  public static final CopySizes STANDARD =
      new CopySizes(512 << 10, 256 << 10, 4 << 20, 32 << 20, 8 << 20);
}
