package winnow.replica;

/**
 * The most that applying a share takes beyond the share's own size. An edit of a hundred bytes can
 * make a store rewrite a list of megabytes.
 */
public record Expansion(long memoryBytes, long diskBytes) {
  public static final Expansion NONE = new Expansion(0, 0);

  public Expansion plus(Expansion other) {
    return new Expansion(memoryBytes + other.memoryBytes, diskBytes + other.diskBytes);
  }
}
