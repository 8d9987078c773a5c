package winnow.store;

/**
 * When a store writes a list of references whole, and when only what changed. No answer depends on
 * these values.
 *
 * @param leastWidth an edit of a narrower list just writes it again
 * @param refsAChange on average, a change pays for writing so many references of the whole list
 * @param mostChanges that are kept apart. A read has to go through them
 * @param leastRun an old version does not look for shorter runs of references that have moved
 */
public record ListTuning(int leastWidth, int refsAChange, int mostChanges, int leastRun) {
  public static final ListTuning STANDARD = new ListTuning(256, 32, 2_048, 16);

  /** How many changes of a list this wide are kept apart, before it is written whole again. */
  public int changesKeptApart(int width) {
    return width < leastWidth ? 0 : Math.min(mostChanges, width / refsAChange);
  }
}
