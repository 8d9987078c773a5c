package winnow.database.feed;

import winnow.model.codec.Tag;
import winnow.model.message.Request;

/** What a gateway asks the ledger's leader for the change feed. */
public final class FeedCalls {
  private FeedCalls() {}

  /** If there is no commit after the TID, the leader waits a moment for one. */
  public record GetPage(long after) implements Request<Answer> {}

  /** Asks about a TID that the log has passed, and that is not a commit's. */
  public record FindRecord(long tid) implements Request<Finding> {}

  /** The answer to a {@link FindRecord}. */
  public enum Finding {
    OF_THIS_LOG,
    /** No record had it, or that was longer ago than the feed reaches. */
    UNKNOWN
  }

  /** The answer to a {@link GetPage}. */
  public sealed interface Answer {}

  @Tag(0)
  public record Found(ChangePage page) implements Answer {}

  /** The feed no longer reaches back to the TID, or the TID may be of a lost history. */
  @Tag(1)
  public record Expired() implements Answer {}
}
