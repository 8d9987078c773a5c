package winnow.collector.limit;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import winnow.collector.index.Hints;
import winnow.collector.index.LastDrop;
import winnow.model.IdSet;
import winnow.model.Ids;

/**
 * Finds out whether a commit that dropped a reference cut its object off from the root, or only
 * edited what was detached already. The parent's being reachable now does not tell: it may have
 * been moved out of the detached set since. So this looks for a short path whose references are all
 * known to be older than the commit. Every call waits.
 */
final class PastPaths {
  private static final int WIDEST = 8;

  private record Moment(long id, long commit) {}

  private final Neighbours neighbours;
  private final Map<Moment, Boolean> known = new HashMap<>();

  PastPaths(Neighbours neighbours) {
    this.neighbours = neighbours;
  }

  /** Whether the root surely reached the object just before the commit. False proves nothing. */
  boolean reachedBefore(long id, long commit) {
    Moment moment = new Moment(id, commit);
    Boolean reached = known.get(moment);
    if (reached == null) {
      reached = walk(id, commit);
      known.put(moment, reached);
    }
    return reached;
  }

  /** A reference is also old if either of its ends has not been used since. */
  private boolean walk(long start, long commit) {
    IdSet sure = IdSet.of(start);
    IdSet seen = IdSet.of(start);
    IdSet front = IdSet.of(start);
    for (int step = 0; step < Reachability.HINT_STEPS && !front.isEmpty(); step++) {
      if (sure.contains(Ids.ROOT)) {
        return true;
      }
      IdSet next = new IdSet();
      for (Neighbours.Above row : neighbours.above(front.take(WIDEST))) {
        if (row.used() >= commit && !sure.contains(row.id())) {
          continue;
        }
        sure.add(row.id());
        long parent = parentBefore(row, commit);
        long[] ways =
            parent == Hints.ABSENT
                ? Arrays.stream(row.referrers()).limit(WIDEST).toArray()
                : new long[] {parent};
        for (long way : ways) {
          boolean isNewlySure = (way == parent || row.used() < commit) && sure.add(way);
          if (seen.add(way) || isNewlySure) {
            next.add(way);
          }
        }
      }
      front.addAll(next);
    }
    return sure.contains(Ids.ROOT);
  }

  /** A referrer that the row itself shows to have been one just before the commit, if any. */
  private static long parentBefore(Neighbours.Above row, long commit) {
    LastDrop drop = row.drop();
    boolean hintIsOld = drop.hintedAt() < commit;
    if (hintIsOld && row.hint() != Hints.ABSENT) {
      return row.hint();
    }
    boolean droppedAnOldOne =
        drop.commit() == commit
            || (drop.commit() > commit && hintIsOld && drop.forgottenThrough() < commit);
    return droppedAnOldOne && drop.parent() != LastDrop.NO_PARENT ? drop.parent() : Hints.ABSENT;
  }
}
