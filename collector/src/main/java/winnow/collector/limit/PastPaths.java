package winnow.collector.limit;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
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
    walk(Stream.of(moment));
    return Objects.requireNonNull(known.get(moment));
  }

  /** Finds out about the parents of all these drops, in the round trips of one. */
  void walkTogether(List<LastDrop> drops) {
    walk(drops.stream().map(drop -> new Moment(drop.parent(), drop.commit())));
  }

  private void walk(Stream<Moment> moments) {
    List<Walk> all =
        moments.filter(moment -> !known.containsKey(moment)).distinct().map(Walk::new).toList();
    for (int step = 0; step < Reachability.HINT_STEPS; step++) {
      List<Walk> going = all.stream().filter(Walk::goesOn).toList();
      if (going.isEmpty()) {
        break;
      }
      IdSet wanted = new IdSet();
      going.forEach(walk -> wanted.addAll(walk.takeLevel()));
      Map<Long, Neighbours.Above> rows = new HashMap<>();
      neighbours.above(wanted).forEach(row -> rows.put(row.id(), row));
      going.forEach(walk -> walk.step(rows));
    }
    all.forEach(walk -> known.put(walk.moment, walk.sure.contains(Ids.ROOT)));
  }

  private static final class Walk {
    final Moment moment;
    final IdSet sure;
    final IdSet seen;
    final IdSet front;
    IdSet level = new IdSet();

    Walk(Moment moment) {
      this.moment = moment;
      sure = IdSet.of(moment.id());
      seen = IdSet.of(moment.id());
      front = IdSet.of(moment.id());
    }

    boolean goesOn() {
      return !front.isEmpty() && !sure.contains(Ids.ROOT);
    }

    IdSet takeLevel() {
      level = front.take(WIDEST);
      return level;
    }

    void step(Map<Long, Neighbours.Above> rows) {
      for (long id : level.toArray()) {
        Neighbours.Above row = rows.get(id);
        if (row != null) {
          pass(row, moment.commit());
        }
      }
    }

    /** A reference is also old if either of its ends has not been used since. */
    private void pass(Neighbours.Above row, long commit) {
      if (row.used() >= commit && !sure.contains(row.id())) {
        return;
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
          front.add(way);
        }
      }
    }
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
