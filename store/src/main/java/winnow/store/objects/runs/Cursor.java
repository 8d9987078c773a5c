package winnow.store.objects.runs;

/** Goes through some versions in the order of their places. It starts before the first. */
interface Cursor {
  /** Moves to the next version, and says whether there is one. */
  boolean next();

  /** Before the first {@link #next}, no version of this cursor lies before it. */
  Place place();

  byte[] row();
}
