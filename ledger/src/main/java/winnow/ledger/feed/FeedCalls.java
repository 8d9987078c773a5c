package winnow.ledger.feed;

import java.util.List;
import winnow.model.codec.Tag;
import winnow.model.message.Api;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;

/** What a gateway asks the ledger's leader for the change feed. */
public final class FeedCalls {
  private FeedCalls() {}

  /** If there is no commit after the TID, the leader waits a moment for one. */
  @RequestId(value = 0x06f47c6452850dcfL, cost = Cost.READ)
  public record GetPage(long after) implements Request<Answer> {}

  /** Asks about a TID that the log has passed, and that is not a commit's. */
  @RequestId(value = 0xd4866bffb0763057L, cost = Cost.READ)
  public record FindRecord(long tid) implements Request<Finding> {}

  /** Lists the window's commits, from the newest at or below a TID that the log has passed. */
  @RequestId(value = 0xa438e23268397623L, cost = Cost.QUERY)
  public record ListCommits(long through, int limit) implements Request<Listed> {}

  /** It is empty only if the window has no such commit. */
  public record Listed(List<Api.ListedCommit> commits) {}

  /** Asks for the metadata of these commits, of which none is above {@code need}. */
  @RequestId(value = 0xf242b9a920b964f2L, cost = Cost.QUERY)
  public record GetMetadata(long need, long[] tids) implements Request<Metadata> {}

  /** In the order asked. It may end early, but not before the first. */
  public record Metadata(List<byte[]> values) {}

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

  /** The feed no longer reaches back to the TID. */
  @Tag(1)
  public record Expired() implements Answer {}
}
