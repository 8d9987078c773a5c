package winnow.model.message;

import winnow.model.IdSet;
import winnow.model.codec.Since;
import winnow.model.log.JudgeRecord.Judged;
import winnow.model.log.Notice;

/** How the coordinator of an index build learns where that build starts, and who owns it. */
public final class BuildCalls {
  private BuildCalls() {}

  /** Unavailable unless the attempt at this marker is under way. */
  @RequestId(value = 0x6c1f83d94b27e5a1L, cost = Cost.PROMPT)
  public record GetBuild(long marker) implements Request<Build> {}

  @Since(5)
  @RequestId(value = 0x2e95b7c04fd1836aL, cost = Cost.PROMPT)
  public record GetAttempt() implements Request<Attempt> {}

  /** The marker is 0 if no attempt is under way. */
  public record Attempt(long marker, Owner owner) {}

  /**
   * Who runs an attempt.
   *
   * @param name from the claim that stands, or 0
   * @param writtenBy the first owner to say that the copies are written, or 0
   */
  public record Owner(long name, int takeovers, long writtenBy) {
    public static final Owner NONE = new Owner(0, 0, 0);
  }

  /**
   * One attempt to build the index.
   *
   * @param marker names the stores' checkpoints, and is where the new copies join the log
   * @param base the rows are written as of this TID, and the commits after it are replayed
   * @param lastCommit the last one before the marker
   * @param unjudged whether some commit through {@code base} was never judged, or only by a wrong
   *     index, so that nobody knows how much it orphaned
   * @param only as in {@link Notice.Rebuild}
   * @param kept how far the partitions that are kept have judged. If that is nothing, then none can
   *     be kept
   */
  public record Build(
      long marker,
      long base,
      long lastCommit,
      boolean unjudged,
      @Since(6) IdSet only,
      @Since(6) Judged kept) {
    public boolean isPartial() {
      return !only.isEmpty();
    }

    public boolean builds(int partition) {
      return !isPartial() || only.contains(partition);
    }

    public boolean replaysCommits() {
      return lastCommit > base;
    }
  }
}
