package winnow.model.message;

import java.util.List;

/** How collectors tell the ledger's leader of detached sets that stay because commits use them. */
public final class InUseCalls {
  private InUseCalls() {}

  /**
   * The root does not reach {@code used}, which a commit has used lately.
   *
   * @param cuts the oldest and the newest of those that are known, in the order of their commits
   * @param lowestId of the objects that reach {@code used}
   * @param objects how many it keeps, at least
   */
  public record Sighting(long used, List<Cut> cuts, long lowestId, long objects) {}

  /** The commit in which an object of the set last lost a reference, if that came from outside. */
  public record Cut(long id, long commit) {}

  /** One set's sightings, by the log's clock. Its age counts from {@code sinceMs}. */
  public record Seen(Sighting last, long sinceMs, long lastMs) {}

  /** {@code wantsLongSearch} if a short search has left some object in use undecided. */
  public record Report(List<Sighting> sightings, boolean wantsLongSearch)
      implements Request<Answer> {}

  public record Answer(boolean maySearchLong) {}
}
