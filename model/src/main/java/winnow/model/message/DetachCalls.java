package winnow.model.message;

import java.util.List;

/** How the judge's collector tells the ledger what the status should say of detached objects. */
public final class DetachCalls {
  /** The status lists so many commits, among those that orphaned at least so many objects. */
  public static final int MOST_LISTED = 10;

  public static final int LEAST_LISTED = 1_000;

  /** The oldest sets in use that are kept track of. */
  public static final int MOST_IN_USE = 64;

  /** A collector's figure: the bodies of the orphans that a {@link Summary} leaves out. */
  public static final String SMALL_BYTES = "index_small_detach_bytes";

  private DetachCalls() {}

  @RequestId(value = 0x6d1f0c93b47ae528L, cost = Cost.PROMPT)
  public record Report(Summary summary) implements Request<Request.Done> {}

  /**
   * What waits to be reclaimed.
   *
   * @param objects the orphans of all large commits, with a running count for one being searched
   * @param bytes their bodies, as far as those have been added up
   */
  public record Summary(long objects, long bytes, List<Large> largest, List<InUse> inUse) {
    public static final Summary NOTHING = new Summary(0, 0, List.of(), List.of());
  }

  /**
   * What is left of one commit's orphans.
   *
   * @param top that of its largest subtree
   * @param reachable how many objects were reachable before it
   * @param counted false while the judge searches it
   * @param foundByRebuild whether it is a new index's old garbage, whose TID is no commit's
   */
  public record Large(
      long commit,
      long top,
      long objects,
      long reachable,
      boolean counted,
      boolean foundByRebuild) {}

  /**
   * A commit inside the window has used an object that an older one detached.
   *
   * @param commit the older one. With {@code top}, it names the set
   * @param objects how many are left in that set; 0 while the use, which may be a relink, is not
   *     judged
   */
  public record InUse(long commit, long top, long id, long usedAt, long objects) {
    public boolean isOf(long otherCommit, long otherTop) {
      return commit == otherCommit && top == otherTop;
    }

    public InUse keeping(long left, long judged) {
      return new InUse(commit, top, id, usedAt, usedAt <= judged ? left : 0);
    }
  }
}
