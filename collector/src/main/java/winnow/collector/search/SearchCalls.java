package winnow.collector.search;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import winnow.collector.index.CollectorTuning;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.Rank;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;

/** What a search asks the index partitions. */
public final class SearchCalls {
  private SearchCalls() {}

  /** Reads single rows, for {@link Confirm}. */
  @RequestId(value = 0x80e1dac4938db7e5L, cost = Cost.PACED)
  record Read(int partition, Viewpoint view, Walker walker, IdSet ids)
      implements Request<Sketches> {}

  record Sketches(List<Sketch> rows) {}

  /**
   * As much of a row as is cheap to send. An object that is gone has no references. Nor has one
   * that an older sweep has claimed or whose row is missing, which leaves all below it undecided.
   *
   * @param due if it is an orphan, its window did not end before this TID's
   * @param supported whether a referrer is known to rank lower
   * @param released whether a release has taken a referrer from it since its last use
   * @param hidden whether the lens leaves it out
   * @param referrers the likeliest to lead to the root first
   */
  public record Sketch(
      long id,
      Anchor anchor,
      long used,
      long due,
      Rank rank,
      boolean supported,
      boolean released,
      boolean hidden,
      long[] referrers,
      boolean allReferrers,
      long[] referents,
      boolean allReferents) {
    /** With at most so many referrers, and with no referents if it has more than so many. */
    public Sketch cutTo(int mostReferrers, int mostReferents) {
      boolean fits = referents.length <= mostReferents;
      return new Sketch(
          id,
          anchor,
          used,
          due,
          rank,
          supported,
          released,
          hidden,
          Arrays.copyOf(referrers, Math.min(referrers.length, mostReferrers)),
          allReferrers && referrers.length <= mostReferrers,
          fits ? referents : LongArrays.EMPTY_ARRAY,
          allReferents && fits);
    }
  }

  /** Which edges a flood follows. */
  public enum Along {
    /** Each row's lead, until an anchor. */
    HINTS,
    /** All referrers, until an anchor. */
    REFERRERS,
    /** Referents that only the dead refer to. */
    ORPHANS,
    /** All referents that {@link SharedReferentSearch#mayBeDead may be dead}. */
    BELOW,
    /** All referrers that are not reclaimed. It lists the anchors, and goes on elsewhere. */
    ABOVE,
    /** All referents that the lens shows. */
    REACHED,
    /** Referents that rest on their referrer, for a {@link Fall}. Only workers follow these. */
    RESTING,
    /** The same, but it spares those that something besides their own parts may keep. */
    UNSHARED,
    /** All referents inside the flood's fence that the lens shows. Only workers follow these. */
    FENCED,
    /** One step, to all referents. */
    REFERENTS,
    /** All referents, each with its parent. A partition follows those inside the flood's fence. */
    PATHS,
    /** Referents that are members of the sweep's open set. */
    MEMBERS;

    /** Whether two sweeps that meet on these edges are after the same set. */
    boolean isContested() {
      return this == HINTS || this == BELOW || this == ABOVE || maySpread();
    }

    /** Whether only workers run the flood. It never meets a reason to end early. */
    public boolean isOfAFall() {
      return followsSupports() || this == FENCED;
    }

    /** Whether the flood carries {@link Edges}. */
    public boolean followsSupports() {
      return this == RESTING || this == UNSHARED;
    }

    /** Whether the flood decides by itself where it goes, and so can be left to workers. */
    boolean maySpread() {
      return this == REFERRERS || this == ORPHANS || this == REACHED;
    }
  }

  /**
   * The sweep that asks. The lower {@code (startedAt, sweep)} is the older.
   *
   * @param owner the partition whose candidates it sweeps
   * @param run tells that partition's coordinators apart
   * @param ceiling toward the root, it ends at an object that ranks lower
   * @param claims whether it has come so far that younger walks should leave its trail to it
   */
  public record Walker(
      long sweep, int owner, long run, long startedAt, long horizon, Rank ceiling, boolean claims) {
    /** A coordinator does not wait for the one that it has taken over from. */
    boolean goesBefore(Walker other) {
      if (owner == other.owner && run != other.run) {
        return false;
      }
      return startedAt != other.startedAt ? startedAt < other.startedAt : sweep < other.sweep;
    }
  }

  /**
   * Visits {@code leads} and {@code ids}, and up to {@code budget} more rows along local edges. It
   * stops early after {@link CollectorTuning#followLinks} references.
   *
   * @param trail from this partition's last reply to the flood, or 0
   * @param fence this partition's share of it, in the first request only
   * @param edges in place of most ids, along {@link Along#RESTING}
   */
  @RequestId(value = 0x505b971597f0993eL, cost = Cost.PACED)
  public record Follow(
      int partition,
      Viewpoint view,
      Walker walker,
      Along along,
      long trail,
      IdSet fence,
      IdSet leads,
      IdSet ids,
      Edges edges,
      int budget)
      implements Request<Followed> {
    long size() {
      return ids.size() + edges.count();
    }
  }

  /** Why a flood ended early. */
  public enum Halt {
    NONE,
    /** The root refers to the keeper. */
    ROOT,
    /** The keeper ranks below the walker's ceiling. */
    LOWER,
    RECLAIMED,
    /** The keeper was used after the horizon. */
    USED,
    /** An older sweep is walking the same objects. */
    CLAIMED,
    /** An object that is not reclaimed has no row, so what lies above it is unknown. */
    ROW_MISSING;

    /** Whether the flood has found a way to its start from something that it cannot reclaim. */
    public boolean keeps() {
      return this == ROOT || this == LOWER || this == RECLAIMED || this == USED;
    }
  }

  /**
   * What a partition found.
   *
   * @param keeper the object at which it ended. If it met a claim: whose it is
   * @param rank the keeper's, or the root's
   * @param spared along orphans, for the judge: the referents that it looked at and did not take.
   *     Along resting: those of them that may rest on their referrer. Within a fence: those of
   *     {@code visited} that have several referrers
   * @param due the least due TID of those of {@code visited} that may be the lowest of a dead set
   * @param next where the edges lead from {@code visited}
   * @param leads those of {@code next} that hints name
   * @param aside toward the root: the other referents of {@code visited}. Along orphans: the
   *     referrers that the partition took to be dead without knowing it. Along resting: all
   *     referrers of {@code visited}
   * @param left those of the request that it did not get to, because others had too many references
   * @param pairs along orphans: an object that has several referrers or is in use, and its lead.
   *     Along paths: a referent and its parent, or twice an object whose referents are too many to
   *     list. Above: twice an anchor. Along resting: a referent and its referrer
   */
  public record Followed(
      long trail,
      Halt halt,
      long keeper,
      Rank rank,
      IdSet visited,
      IdSet spared,
      long due,
      IdSet next,
      IdSet leads,
      IdSet aside,
      IdSet left,
      long[] pairs) {
    /** A reply that names no reason to end early. */
    public static Followed ranOut(
        IdSet visited, IdSet spared, long due, IdSet aside, long[] shared) {
      return new Followed(
          0,
          Halt.NONE,
          0,
          Rank.TOP,
          visited,
          spared,
          due,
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
          rank,
          ids,
          new IdSet(),
          Long.MAX_VALUE,
          new IdSet(),
          new IdSet(),
          new IdSet(),
          new IdSet(),
          new long[0]);
    }
  }

  /** Asks for some of the orphans that hang from one top of a commit, from an id on. */
  @RequestId(value = 0x6a4eb5f24d43a7ebL, cost = Cost.PACED)
  record GetGroup(int partition, Viewpoint view, long commit, long top, long from)
      implements Request<Group> {}

  /**
   * One page of a group.
   *
   * @param next where the next page begins, or negative after the last
   * @param searched the partition's copies from whose rows the judge found the group
   */
  record Group(IdSet ids, long next, List<String> searched) {}

  /** Drops the trails, and with them the claims, of a sweep that is over. */
  @RequestId(value = 0xbfdf6ded894c976aL, cost = Cost.PROMPT)
  record Forget(int partition, long sweep) implements Request<Request.Done> {}
}
