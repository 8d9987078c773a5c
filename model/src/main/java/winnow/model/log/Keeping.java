package winnow.model.log;

/**
 * Which commits' replaced versions may have to outlast the window, because their orphans wait for a
 * pause or an approval. It is only an outline: a store asks the ledger about each commit in it.
 *
 * @param after every commit after this TID that detached something is kept. 0 if there is no such
 *     TID below the window
 * @param lastAsked the newest commit below the window that waits for an approval, or 0
 * @param askedHash changes with the set of those commits
 */
public record Keeping(long after, long lastAsked, long askedHash) {
  public static final Keeping NOTHING = new Keeping(0, 0, 0);

  public boolean keepsDetachesAt(long commit) {
    return after != 0 && commit > after;
  }

  public boolean mayKeep(long commit) {
    return keepsDetachesAt(commit) || commit <= lastAsked;
  }
}
