package winnow.model.message;

import java.util.List;
import winnow.model.IdSet;
import winnow.model.ReferenceSet;
import winnow.model.codec.Since;

/** What a rescue asks about all that has happened to its objects since their detach. */
public final class LaterWorkCalls {
  private LaterWorkCalls() {}

  /** Asks a store which of these objects hold the same body and list as just after a commit. */
  @Since(6)
  @RequestId(value = 0xfaa3c171759be332L, cost = Cost.READ)
  public record Compare(int partition, long need, long tid, long[] ids, boolean bodiesHoldIds)
      implements Request<Compared> {
    @Override
    public boolean needsSameTerm() {
      return true;
    }
  }

  /** In the order asked. */
  @Since(6)
  public record Compared(List<Likeness> objects) {}

  /** An object's version just after the commit, and its newest, which holds the same. */
  @Since(6)
  public record Likeness(long then, long now) {
    /** It differs, or its version from then has gone. */
    public static final Likeness NONE = new Likeness(0, 0);
  }

  /**
   * Asks for whole earlier versions of objects that may have been written since.
   *
   * @param alike for each id, a version that is known to hold what the commit left
   */
  @Since(6)
  @RequestId(value = 0x1dd3207765b63d6eL, cost = Cost.READ)
  public record GetReplacedBehind(UndoCalls.GetReplaced request, long[] alike)
      implements Request<UndoCalls.Replaced> {
    @Override
    public int partition() {
      return request.partition();
    }

    @Override
    public boolean needsSameTerm() {
      return true;
    }
  }

  /** Asks a copy of the index which of these objects are detached, by the commit {@code judged}. */
  @Since(6)
  @RequestId(value = 0x96ecbe5c1bd12b82L, cost = Cost.READ)
  public record GetMarked(int partition, long need, long judged, IdSet ids)
      implements Request<Marked> {}

  /** {@code isCurrent} is false if the judge has yet to reach that commit. */
  @Since(6)
  public record Marked(IdSet ids, boolean isCurrent) {}

  /** Asks the leader which references to these objects the commits after a TID have dropped. */
  @Since(6)
  @RequestId(value = 0xee8f700d99f2fed8L, cost = Cost.QUERY)
  public record GetLost(long need, long after, IdSet ids) implements Request<Lost> {}

  /**
   * What the first of those commits dropped.
   *
   * @param isWhole false if an older release may have dropped one without noting its parent
   * @param next the TID after which to go on, or 0 if there are no more commits
   */
  @Since(6)
  public record Lost(ReferenceSet references, boolean isWhole, long next) {}
}
