package winnow.model.message;

import java.util.List;

/** An operator's questions to the index. They only read. */
public final class ExplainCalls {
  /** A preview stops looking after this long, and says that it is incomplete. */
  public static final long PREVIEW_MS = 60_000;

  private ExplainCalls() {}

  /** Asks about one object, from index copies that have applied the log through {@code need}. */
  public record Explain(int partition, long need, long id) implements Request<Explanation> {}

  /** What became of an object. */
  public enum Fate {
    REACHABLE,
    DETACHED,
    /** No path from the root was found, but there was no time to look everywhere. */
    UNDECIDED,
    RECLAIMED,
    ABSENT
  }

  /**
   * Why an object is kept, or when it went. A TID is 0 where it is unknown or does not apply.
   *
   * @param path down to the object: from the root, or else from the top of what was detached
   * @param detachedBy the newest commit that dropped a reference to it or to something above it
   * @param lastUse the newest use of it or of anything above it, which starts its window
   */
  public record Explanation(
      Fate fate, long[] path, long detachedBy, long lastUse, long reclaimedAt) {}

  /** Looks at up to {@code limit} candidates that were queued after the TID {@code since}. */
  public record Preview(int partition, long need, long since, int limit)
      implements Request<Pending> {}

  /** {@code complete} is false if candidates were left unexamined. */
  public record Pending(List<Subtree> subtrees, boolean complete) {}

  /**
   * Objects that will go together, unless they are linked again.
   *
   * @param counted false if it was too large to walk: it has at least so many objects and bytes,
   *     unless a path from the root lies in the part that was not seen
   */
  public record Subtree(
      long top, long objects, long bytes, long detachedBy, long lastUse, boolean counted) {}
}
