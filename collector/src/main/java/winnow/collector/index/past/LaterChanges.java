package winnow.collector.index.past;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongComparators;
import winnow.collector.index.Row;
import winnow.model.IdSet;
import winnow.model.ReferenceDiff;

/**
 * The sum of one object's {@link Dates} after a TID: the references that it had then and has not
 * now, or the other way round. Moving that TID costs about the changes that it passes.
 */
final class LaterChanges {
  /** A chain leads only backward, so a move forward begins at one change in about so many. */
  private static final int CHANGES_A_WAYPOINT = 16;

  private static final int OWN_BYTES = 256;

  final long id;
  final IdSet referrers = new IdSet();
  final IdSet referents = new IdSet();

  private final Dates dates;

  /** Descending. */
  private final LongArrayList waypoints = new LongArrayList(0);

  private long after;
  private long newest;

  /** The object's last use that is not in the sum, or 0 if that has been judged. */
  private long earlierUse;

  private long passed;

  /** It begins empty, at the row's last use. */
  LaterChanges(Dates dates, Row row) {
    this.dates = dates;
    id = row.id();
    after = row.used();
    newest = after;
    earlierUse = after;
  }

  long after() {
    return after;
  }

  long newest() {
    return newest;
  }

  long earlierUse() {
    return earlierUse;
  }

  /** How many changes it has added or taken out. */
  long passed() {
    return passed;
  }

  long bytes() {
    return OWN_BYTES + referrers.bytes() + referents.bytes() + Long.BYTES * (long) waypoints.size();
  }

  /** Takes in the row's newer uses. If those are too many it returns false, and is of no use. */
  boolean follow(Row row, long most) {
    LongArrayList newer = new LongArrayList(0);
    for (long use = row.used(); use > newest; ) {
      Dates.Change change = most-- > 0 ? dates.find(use, id) : null;
      if (change == null) {
        newest = 0;
        return false;
      }
      flip(change);
      if (isWaypoint(use)) {
        newer.add(use);
      }
      use = change.previous();
    }
    waypoints.addAll(0, newer);
    newest = row.used();
    return true;
  }

  /** Moves toward a TID before the newest use, over about so many changes at most. */
  void moveToward(long tid, long most) {
    if (tid < after) {
      moveBack(tid, most);
    } else if (tid > after) {
      long furthest = waypointsAfter(after) - 1 - most / CHANGES_A_WAYPOINT;
      moveForward(furthest < 0 ? tid : Math.min(tid, waypoints.getLong((int) furthest)));
    }
  }

  /** The change has been judged, and its date is about to go. */
  void forget(Dates.Change change) {
    if (change.tid() > after) {
      flip(change);
      after = change.tid();
      earlierUse = 0;
    }
    waypoints.size(waypointsAfter(change.tid()));
  }

  private void moveBack(long tid, long most) {
    for (Dates.Change change; earlierUse > tid && (change = dates.find(earlierUse, id)) != null; ) {
      if (most-- == 0) {
        after = earlierUse;
        return;
      }
      flip(change);
      if (isWaypoint(earlierUse) && waypointsAfter(earlierUse) == waypoints.size()) {
        waypoints.add(earlierUse);
      }
      earlierUse = change.previous();
    }
    after = tid;
  }

  private void moveForward(long tid) {
    int later = waypointsAfter(tid);
    dates.forEachFrom(
        id,
        later == 0 ? newest : waypoints.getLong(later - 1),
        after,
        change -> {
          if (change.tid() > tid) {
            earlierUse = change.previous();
          } else {
            flip(change);
          }
        });
    after = tid;
  }

  private int waypointsAfter(long tid) {
    int at =
        LongArrays.binarySearch(
            waypoints.elements(), 0, waypoints.size(), tid, LongComparators.OPPOSITE_COMPARATOR);
    return at < 0 ? -at - 1 : at;
  }

  private static boolean isWaypoint(long tid) {
    return HashCommon.murmurHash3(tid) % CHANGES_A_WAYPOINT == 0;
  }

  private void flip(Dates.Change change) {
    flip(referents, change.referents());
    flip(referrers, change.referrers());
    passed++;
  }

  private static void flip(IdSet ids, ReferenceDiff diff) {
    for (long[] changed : new long[][] {diff.added(), diff.dropped()}) {
      for (long each : changed) {
        if (!ids.add(each)) {
          ids.remove(each);
        }
      }
    }
  }
}
