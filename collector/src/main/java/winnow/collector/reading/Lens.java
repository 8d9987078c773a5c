package winnow.collector.reading;

/**
 * Which objects a reader sees, and as of when. One that it does not see looks as if it were gone.
 *
 * @param asOf references are as they were after this commit, which must be the last judged, or
 *     later and within every partition's epoch
 * @param attempt marks are as this attempt's pieces would leave them, or 0
 */
public record Lens(Side side, long asOf, long attempt) {
  /** All that is not reclaimed, as it is now. */
  public static final Lens PRESENT = new Lens(Side.PRESENT, 0, 0);

  /** What a lens lets through. */
  public enum Side {
    PRESENT,
    /** Every object that has a row, as of the commit. */
    PAST,
    /** Of those, the unmarked. */
    LIVING,
    /** Of those, the marked. */
    TRASH
  }

  public boolean isPast() {
    return side != Side.PRESENT;
  }

  public Lens on(Side other) {
    return new Lens(other, asOf, attempt);
  }

  boolean shows(boolean marked) {
    return side != (marked ? Side.LIVING : Side.TRASH);
  }
}
