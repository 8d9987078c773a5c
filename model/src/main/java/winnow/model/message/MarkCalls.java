package winnow.model.message;

import java.util.List;
import winnow.model.ReferenceSet;
import winnow.model.codec.Since;
import winnow.model.log.JudgeRecord.Orphans;
import winnow.model.log.JudgeRecord.Size;

/** How a build reads the ledger's record of what each commit orphaned. */
public final class MarkCalls {
  private MarkCalls() {}

  /**
   * Reads from a place towards older commits, and ends with the commit {@code oldest}.
   *
   * @param need the answer covers the verdicts through this TID
   */
  @Since(5)
  @RequestId(value = 0x9d41c6f27be3085aL, cost = Cost.READ)
  public record GetMarks(long need, Place from, long oldest) implements Request<Page> {}

  @Since(5)
  @RequestId(value = 0xc81e47a9306bd5f2L, cost = Cost.PROMPT)
  public record GetGap() implements Request<Gap> {}

  /** The ledger lacks the marks of the commits through this TID, or of none if it is 0. */
  public record Gap(long through) {}

  /** A commit, and the TID of the last of its pieces that has been read, or 0. */
  public record Place(long commit, long afterPiece) {
    public static final Place END = new Place(0, 0);
  }

  /** The newest commit comes first. A large one may go on in the next page. */
  public record Page(List<Part> parts, Place next) {}

  /**
   * Some or all of one commit's orphans. They may have been linked again or reclaimed since.
   *
   * @param dropped all the references that the commit dropped, or none if they are many or not
   *     known
   */
  public record Part(Size size, Origin origin, List<Orphans> groups, ReferenceSet dropped) {}

  /** How a commit came by its orphans. */
  public enum Origin {
    JUDGED,
    /** It lies between a cut and its paste, so another index may give them to another commit. */
    JUDGED_IN_A_MOVE,
    /** It is no commit. A build made it up, for garbage of which it knew none. */
    MADE_UP
  }
}
