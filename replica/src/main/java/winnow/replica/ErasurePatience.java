package winnow.replica;

/**
 * How long a store that is catching up keeps every body of its old copy, so that a salvage would
 * find it whole. Once both times have passed, it erases what has died.
 *
 * @param afterOpeningMs the time that the copy gets to finish first
 * @param afterLeavingMs on the log's clock, from the old copy's position. Nothing has been due for
 *     longer, so the rest of the promised ten minutes is left for the work
 */
public record ErasurePatience(long afterOpeningMs, long afterLeavingMs) {
  public static final ErasurePatience STANDARD = new ErasurePatience(30_000, 240_000);
}
