package winnow.model.log;

/**
 * The pruning floor. The versions that a commit after it replaced outlast the window, if that
 * commit dropped a reference, so that it can still be undone.
 *
 * @param after the floor, which never goes back. It is 0 if it has reached the oldest snapshot
 * @param lastAsked the newest commit at or below it that waits for an approval, or 0. While there
 *     is one, stores keep what they still have of all such commits
 * @param askedHash tells a store of release 0.4.0 that it should ask again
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
