package winnow.model;

import java.util.List;
import winnow.model.message.Safeguards;

/**
 * How far a standby has followed its primary's backup, and all that its promotion needs to know. So
 * it can be promoted when the primary and the backup have both gone.
 *
 * @param founded names the primary
 * @param objects how many were loaded at the start
 * @param rounds how often a follower has applied all that a catalog listed
 * @param problem why the follower cannot go on, or nothing
 */
public record Standby(
    long founded, long objects, Place place, Primary primary, long rounds, String problem) {
  /** Why whatever needs the index is refused. */
  public static final String HAS_NO_INDEX =
      "a standby has no index; it is built after 'winnow promote'";

  /**
   * A place in the backup. Its TIDs are the primary's.
   *
   * @param stretch the key of the stretch in which to go on
   * @param file the number of the file of its log. A copy of the backup that has gone on by itself
   *     has another file of that number, so only the TIDs say what the standby lacks
   * @param through every commit up to this one is applied
   * @param ahead nothing that is applied is from after this TID. In a leap over a gap, {@link
   *     #LEAP} is added to it
   * @param swept every sweep up to this TID is applied, and no other
   */
  public record Place(long stretch, int file, long through, long ahead, long swept) {
    private static final long LEAP = 1L << 62;

    /** Whether the stores hold the primary's state at {@code through}, and nothing else. */
    public boolean isWhole() {
      return ahead <= through;
    }

    /** Whether it has begun a leap, which only another leap can end. */
    public boolean isLeaping() {
      return ahead >= LEAP;
    }

    /**
     * The newest TID of which it may have something. Release 0.5.0 did not say where a leap ends.
     */
    public long furthest() {
      return ahead == Long.MAX_VALUE ? through : Math.max(through, ahead % LEAP);
    }

    public Place leapingTo(long tid) {
      return new Place(stretch, file, through, LEAP + tid, swept);
    }

    public Place in(long otherStretch, int otherFile) {
      return new Place(otherStretch, otherFile, through, ahead, swept);
    }

    public Place aheadTo(long tid) {
      return new Place(stretch, file, through, Math.max(ahead, tid), swept);
    }

    public Place after(long commit, long sweep) {
      return new Place(stretch, file, Math.max(through, commit), ahead, Math.max(swept, sweep));
    }
  }

  /**
   * What the backup last said of the primary.
   *
   * @param position in the primary's log, at which its {@link IdLine} had reached {@code nextId}
   * @param backedUp the backup's newest commit
   * @param currentAt the primary had no later commit at this TID
   * @param safeguards none, if the backup does not know them
   */
  public record Primary(
      long position, long nextId, long backedUp, long currentAt, List<Safeguards> safeguards) {}

  /** The primary's last moment of which the standby is known to lack no commit. */
  public long currentAt() {
    return place.through() == primary.backedUp()
        ? Math.max(place.through(), primary.currentAt())
        : place.through();
  }

  public Standby at(Place next) {
    return new Standby(founded, objects, next, primary, rounds, "");
  }

  public Standby knowing(Primary news) {
    return new Standby(founded, objects, place, news, rounds, problem);
  }

  public Standby afterARound() {
    return new Standby(founded, objects, place, primary, rounds + 1, "");
  }

  public Standby stoppedBy(String why) {
    return new Standby(founded, objects, place, primary, rounds, why);
  }
}
