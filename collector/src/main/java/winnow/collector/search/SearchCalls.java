package winnow.collector.search;

import java.util.List;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.message.Request;

/** What a search asks the index partitions. */
public final class SearchCalls {
  private SearchCalls() {}

  /** Reads single rows, for {@link Confirm}. */
  record Read(int partition, Viewpoint view, Walker walker, IdSet ids)
      implements Request<Sketches> {}

  record Sketches(List<Sketch> rows) {}

  /**
   * As much of a row as is cheap to send. An anchor has no references; nor has an object that an
   * older sweep has claimed or whose row is missing, which leaves all below it undecided.
   *
   * @param queued whether it has ever been a commit's candidate
   * @param referrers the likeliest to lead to the root first
   */
  record Sketch(
      long id,
      Anchor anchor,
      boolean queued,
      long[] referrers,
      boolean allReferrers,
      long[] referents,
      boolean allReferents) {}

  /** Walks have found that each {@code hints[i]} leads from {@code ids[i]} to the root. */
  record RepairHints(int partition, long[] ids, long[] hints) implements Request<Request.Done> {}

  /** Leaves a stamp on the ids. */
  record Vouch(int partition, IdSet ids, Stamp stamp) implements Request<Request.Done> {}

  /** Which edges a flood follows. */
  public enum Along {
    /** Each row's lead, until an anchor. */
    HINTS,
    /** All referrers, until an anchor. */
    REFERRERS,
    /** Referents that only the dead refer to. */
    ORPHANS,
    /** All referents. A partition follows those inside the flood's fence by itself. */
    REFERENTS,
    /** Referents that are members of the sweep's open set. */
    MEMBERS;

    /** Whether two sweeps that meet on these edges are after the same set. */
    boolean isContested() {
      return this != REFERENTS && this != MEMBERS;
    }

    /** Whether a flood that runs out has visited only dead objects. */
    boolean findsTheDead() {
      return this == REFERRERS || this == ORPHANS;
    }
  }

  /**
   * The sweep that asks. The lower {@code (startedAt, sweep)} is the older.
   *
   * @param owner the partition whose candidates it sweeps
   * @param run tells that partition's coordinators apart
   * @param queuedAt the oldest stamp that it can rely on
   * @param claims whether it has come so far that younger walks should leave its trail to it
   */
  public record Walker(
      long sweep,
      int owner,
      long run,
      long startedAt,
      long horizon,
      long queuedAt,
      boolean claims) {
    /** A coordinator does not wait for the one that it has taken over from. */
    boolean goesBefore(Walker other) {
      if (owner == other.owner && run != other.run) {
        return false;
      }
      return startedAt != other.startedAt ? startedAt < other.startedAt : sweep < other.sweep;
    }
  }

  /**
   * Visits {@code leads} and {@code ids}, and up to {@code budget} more rows along local edges.
   *
   * @param trail from this partition's last reply to the flood, or 0
   * @param fence this partition's share of it, in the first request only
   */
  public record Follow(
      int partition,
      Viewpoint view,
      Walker walker,
      Along along,
      long trail,
      IdSet fence,
      IdSet leads,
      IdSet ids,
      int budget)
      implements Request<Followed> {}

  /** Why a flood ended early. */
  public enum Halt {
    NONE,
    ROOT,
    /** Any other anchor, or a stamp. */
    KEPT,
    /** An older sweep is walking the same objects. */
    CLAIMED,
    /** An object that is not reclaimed has no row, so what lies above it is unknown. */
    ROW_MISSING
  }

  /**
   * What a partition found.
   *
   * @param keeper if it came to an anchor or a stamp: that object. If it met a claim: whose it is
   * @param stamp what holds for all that the keeper reaches
   * @param queued those of {@code visited} that have ever been a commit's candidate
   * @param next where the edges lead from {@code visited}
   * @param leads those of {@code next} that hints name
   * @param aside toward the root: the other referents of {@code visited}. Along orphans: the
   *     referrers that the partition took to be dead without knowing it
   * @param shared along orphans: pairs of an object with several referrers, and its lead
   */
  public record Followed(
      long trail,
      Halt halt,
      long keeper,
      Stamp stamp,
      IdSet visited,
      IdSet queued,
      IdSet next,
      IdSet leads,
      IdSet aside,
      IdSet suspects,
      long[] shared) {
    /** A reply that names no reason to end early. */
    public static Followed ranOut(IdSet visited, IdSet queued, IdSet aside, long[] shared) {
      return new Followed(
          0,
          Halt.NONE,
          0,
          Stamp.NONE,
          visited,
          queued,
          new IdSet(),
          new IdSet(),
          aside,
          new IdSet(),
          shared);
    }

    /** The same reason to end early, for a flood that has visited these. */
    public Followed haltedAfter(IdSet ids) {
      return new Followed(
          0,
          halt,
          keeper,
          stamp,
          ids,
          new IdSet(),
          new IdSet(),
          new IdSet(),
          new IdSet(),
          suspects,
          new long[0]);
    }
  }

  /** The hints of these ids lead to where that sweep is walking. */
  record QueueBehind(int partition, long sweep, IdSet ids) implements Request<Request.Done> {}

  /** Drops the trails, and with them the claims, of a sweep that is over. */
  record Forget(int partition, long sweep) implements Request<Request.Done> {}
}
