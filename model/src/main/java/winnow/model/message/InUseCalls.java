package winnow.model.message;

import java.util.List;

/** How collectors tell the ledger's leader of detached sets that stay because commits use them. */
public final class InUseCalls {
  private InUseCalls() {}

  /**
   * The root does not reach {@code used}, which a commit has used lately.
   *
   * @param detachedBy the last commit that dropped a reference from outside, or 0 if none is known
   * @param lowestId of the objects that reach {@code used}
   * @param objects how many it keeps, at least
   */
  public record Sighting(long used, long detachedBy, long lowestId, long objects) {}

  /** {@code wantsLongSearch} if a short search has left some object in use undecided. */
  public record Report(List<Sighting> sightings, boolean wantsLongSearch)
      implements Request<Answer> {}

  public record Answer(boolean maySearchLong) {}
}
