package winnow.model.message;

import java.util.List;
import winnow.model.IdSet;

/** How collectors tell the ledger's leader of detached sets that stay because commits use them. */
public final class InUseCalls {
  private InUseCalls() {}

  /**
   * The root does not reach {@code used}, which a commit has used lately.
   *
   * @param cuts the oldest and the newest of those that are known, in the order of their commits
   * @param lowest a few of the objects that reach {@code used}
   * @param objects how many it keeps, at least
   */
  public record Sighting(long used, List<Cut> cuts, IdSet lowest, long objects) {
    /** The objects by which the set is known from one sighting to the next. */
    public IdSet sample() {
      IdSet ids = lowest.copy();
      ids.add(used);
      cuts.forEach(cut -> ids.add(cut.id()));
      return ids;
    }
  }

  /**
   * The commit in which an object of the set last lost a reference, if that came from outside.
   *
   * @param byAMove whether that may only have moved it into the set, or the reference's holder out
   */
  public record Cut(long id, long commit, boolean byAMove) {}

  /** As far as is known, the object has been detached since this time on the log's clock. */
  public record Age(long id, long sinceMs) {}

  /** One set's sightings, by the log's clock. It is as old as the oldest of its sample. */
  public record Seen(Sighting last, List<Age> ages, long lastMs) {
    public long sinceMs() {
      return ages.stream().mapToLong(Age::sinceMs).min().orElse(lastMs);
    }
  }

  /**
   * What one partition has found.
   *
   * @param back objects of its earlier sightings that are reachable again, or reclaimed
   * @param wantsLongSearch if a short search has left some object in use undecided
   */
  @RequestId(0xb7f150e329f3c877L)
  public record Report(List<Sighting> sightings, IdSet back, boolean wantsLongSearch)
      implements Request<Answer> {}

  public record Answer(boolean maySearchLong) {}
}
