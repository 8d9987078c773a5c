package winnow.model.message;

/**
 * What an index partition's leading copy says of its ordinary work, by which the ledger tells
 * overload from other delays. Large sets, long searches and questions are left out.
 *
 * @param candidatesMs how long due candidates have waited for their first quick sweep to end
 * @param deadRowsMs how long reclaimed objects have waited for their references to be released
 * @param longWalk whether it judges, and has spent over a second on one commit
 */
public record Waits(long candidatesMs, long deadRowsMs, boolean longWalk) {
  public static final Waits NONE = new Waits(0, 0, false);
}
