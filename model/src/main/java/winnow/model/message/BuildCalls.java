package winnow.model.message;

/** How the coordinator of an index build learns where that build starts. */
public final class BuildCalls {
  private BuildCalls() {}

  /** Unavailable unless the attempt at this marker is under way. */
  @RequestId(0x6c1f83d94b27e5a1L)
  public record GetBuild(long marker) implements Request<Build> {}

  /**
   * One attempt to build the index.
   *
   * @param marker names the stores' checkpoints, and is where the new copies join the log
   * @param base the rows are written as of this TID, and the commits after it are replayed
   * @param lastCommit the last one before the marker
   * @param unjudged whether some commit through {@code base} was never judged, so that nobody knows
   *     how much it orphaned
   */
  public record Build(long marker, long base, long lastCommit, boolean unjudged) {
    public boolean replaysCommits() {
      return lastCommit > base;
    }
  }
}
