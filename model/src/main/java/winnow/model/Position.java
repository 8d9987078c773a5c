package winnow.model;

/**
 * A place in one history of the log. A TID alone is not one: a ledger that has gone back may give
 * the same TID again, but never in the same term.
 *
 * @param term the id of the {@link Lineage.Term} that gave the TID, or 0 if a release that had no
 *     such ids gave it
 */
public record Position(long tid, long term) {
  public static final Position START = new Position(0, 0);
}
