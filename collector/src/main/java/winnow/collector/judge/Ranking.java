package winnow.collector.judge;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import winnow.collector.search.Slots;
import winnow.model.Rank;
import winnow.model.log.CollectorRecord.Lowered;

/**
 * Gives every object that is reachable at a pass's end a support of lower rank again. A seat that
 * holds then lowers its path, and a rescued object moves up behind its rescuer if it must.
 */
final class Ranking {
  private final long end;
  private final Map<Cell, Lowered> best = new LinkedHashMap<>();

  Ranking(long end, List<Doubt.Seat> seats, List<Rescue.Step> rescues) {
    this.end = end;
    for (Doubt.Seat seat : seats) {
      if (Times.has(seat.times, end)) {
        lower(seat);
      }
    }
    for (Rescue.Step step : rescues) {
      if (Times.has(step.times(), end)) {
        Rank above = rankOf(step.referrer());
        Rank own = step.cell().rank;
        offer(step.cell(), above.isBelow(own) ? own : above.plus(Rank.GAP), step.referrer().id);
      }
    }
  }

  /**
   * A marked object always gets one, since a sweep may have changed its rank meanwhile. Leaves move
   * up with their supports.
   */
  List<Lowered> lines(Cells cells) {
    List<Lowered> lines = new ArrayList<>();
    best.forEach(
        (cell, line) -> {
          if (cell.isMarked || line.support() != cell.support || !line.rank().equals(cell.rank)) {
            lines.add(line);
          }
          if (cell.rank.isBelow(line.rank())) {
            for (long leaf : cells.leavesOf(cell)) {
              lines.add(new Lowered(leaf, line.rank().plus(Rank.GAP), cell.id));
            }
          }
        });
    return lines;
  }

  private void lower(Doubt.Seat seat) {
    Slots slots = Slots.above(seat.path.cell().rank, seat.cell.rank);
    Doubt.Path above = seat.path;
    int depth = 0;
    for (Doubt.Path step = above.below(); step != null; above = step, step = step.below()) {
      offer(step.cell(), slots.at(++depth), above.cell().id);
    }
    offer(seat.cell, seat.cell.rank, above.cell().id);
  }

  /** The lowest offer wins, so an object ends at or below each rank that another has relied on. */
  private void offer(Cell cell, Rank rank, long support) {
    boolean needsOne = !best.containsKey(cell) && (cell.isMarked || Times.has(cell.unseated, end));
    if (needsOne || rank.isBelow(rankOf(cell))) {
      best.put(cell, new Lowered(cell.id, rank, support));
    }
  }

  private Rank rankOf(Cell cell) {
    Lowered line = best.get(cell);
    return line == null ? cell.rank : line.rank();
  }
}
