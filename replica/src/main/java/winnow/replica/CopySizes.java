package winnow.replica;

/**
 * The pieces in which a peer takes a copy of a partition's rows.
 *
 * @param rowBytes of rows in one answer
 */
public record CopySizes(int rowBytes) {
  public static final CopySizes STANDARD = new CopySizes(512 << 10);
}
