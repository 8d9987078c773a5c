package winnow.collector.judge;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.Hints;
import winnow.collector.search.Slots;
import winnow.model.Ids;

/**
 * The first phase of a pass: finds the TIDs at which each object may have been unreachable.
 *
 * <p>Where an object's support is missing or in doubt, it climbs a bounded way for a <b>seat</b>: a
 * path from a lower object that is not in doubt. The TIDs with no seat are in doubt, also for what
 * rested on it then. Ranks fall along supports and seats, so when that has stopped, the root
 * reached every object at all TIDs outside its doubt.
 */
final class Doubt {
  /** Once a climb has been too long, a search ends with the attempts of this width. */
  private static final int WIDEST_AMONG_THE_FAR = 4;

  /** The way that a climb has come, from its top down to a referrer of the object. */
  record Path(Cell cell, @Nullable Path below, int length) {
    boolean has(long id) {
      return cell.id == id || (below != null && below.has(id));
    }

    long referrer() {
      return below == null ? cell.id : below.referrer();
    }
  }

  /** A path that was whole at these TIDs. */
  static final class Seat {
    final Cell cell;
    final Path path;
    long[] times;

    Seat(Cell cell, Path path, long[] times) {
      this.cell = cell;
      this.path = path;
      this.times = times;
    }
  }

  private final Cells cells;
  private final Budget budget;
  private final int longestClimb;
  private final List<Cell> fallen = new ArrayList<>();
  private final List<Seat> seats = new ArrayList<>();
  private boolean isFallingAtOnce;

  Doubt(Cells cells, Budget budget, int longestClimb) {
    this.cells = cells;
    this.budget = budget;
    this.longestClimb = longestClimb;
  }

  /** The unmarked objects that have come into doubt. */
  List<Cell> fallen() {
    return fallen;
  }

  List<Seat> seats() {
    return seats;
  }

  /** An unmarked object that may have lacked its support at these TIDs. */
  void check(Cell cell, long[] times) {
    unseat(cell, Times.minus(times, cell.referrers().timesOf(cell.support)));
  }

  /** One of the object's referrers was in doubt at these TIDs. */
  void spread(Cell from, Cell cell, long[] times) {
    if (cell.isMarked || cell.id == Ids.ROOT || Times.isEmpty(times)) {
      return;
    }
    if (cell.support == from.id && !isFallingAtOnce && cell.hasOnlyItsSupport(budget.end())) {
      fallAtOnce(cell, times);
    } else if (cell.support == from.id) {
      unseat(cell, times);
    } else if (cell.support == Hints.ABSENT) {
      // Any referrer may have been its support. From here on it has a known one.
      unseat(cell, Times.from(times[0]));
    }
  }

  /** In a fiber. */
  void settle() {
    cells.run((cell, times) -> new Search(cell, Times.minus(times, cell.doubt)).begin());
  }

  private void unseat(Cell cell, long[] times) {
    long[] fresh = Times.minus(times, cell.unseated);
    cell.unseated = Times.or(cell.unseated, fresh);
    cells.queue(cell, fresh);
  }

  /** It has no seat to search for. What rests on it is queued, or a chain would fill the stack. */
  private void fallAtOnce(Cell cell, long[] times) {
    long[] fresh = Times.minus(times, cell.unseated);
    if (!Times.isEmpty(fresh)) {
      cell.unseated = Times.or(cell.unseated, fresh);
      isFallingAtOnce = true;
      fall(cell, fresh);
      isFallingAtOnce = false;
    }
  }

  private void fall(Cell cell, long[] times) {
    if (Times.isEmpty(cell.doubt)) {
      fallen.add(cell);
    }
    cell.doubt = Times.or(cell.doubt, times);
    cells.withReferents(cell, times, (referent, at) -> spread(cell, referent, at));
    budget.step(cell.watchers.size());
    for (Seat seat : cell.watchers) {
      cells.queue(seat.cell, Times.and(seat.times, times));
      seat.times = Times.minus(seat.times, times);
    }
  }

  private static List<Seat> plus(List<Seat> list, Seat seat) {
    List<Seat> more = list.isEmpty() ? new ArrayList<>(1) : list;
    more.add(seat);
    return more;
  }

  private final class Search extends Inquiry {
    private boolean wasTooLong;

    Search(Cell cell, long[] times) {
      super(Doubt.this.cells, Doubt.this.budget, cell, times);
    }

    @Override
    void ask(Cell referrer, long[] times) {
      climb(new Path(referrer, null, 1), times);
    }

    @Override
    void fail() {
      fall(cell, left);
    }

    @Override
    boolean goesOn(long attemptWidth) {
      return !wasTooLong || attemptWidth <= WIDEST_AMONG_THE_FAR;
    }

    private void climb(Path path, long[] asked) {
      Cell top = path.cell();
      long[] times = Times.minus(Times.and(asked, left), top.doubt);
      if (Times.isEmpty(times) || (top.support == cell.id && top.hasOnlyItsSupport(budget.end()))) {
        return;
      }
      if (top.id == Ids.ROOT || Slots.fit(path.length() - 1, top.rank, cell.rank)) {
        Seat seat = new Seat(cell, path, times);
        seats.add(seat);
        cell.seats = plus(cell.seats, seat);
        top.watchers = plus(top.watchers, seat);
        left = Times.minus(left, times);
      } else if (path.length() < longestClimb) {
        cells.withReferences(top, times, awaiting((_, at) -> goUp(path, at)));
      } else {
        wasTooLong = true;
      }
    }

    /** Each TID goes on to one referrer: the support, that of a seat, or else the likeliest. */
    private void goUp(Path path, long[] times) {
      Cell top = path.cell();
      References referrers = top.referrers();
      long[] held = Times.minus(referrers.timesOf(top.support), top.unseated);
      long[] rest = Times.minus(times, held);
      goTo(top.support, path, Times.and(times, held));
      for (int i = 0; i < top.seats.size() && !Times.isEmpty(rest); i++) {
        Seat seat = top.seats.get(i);
        rest = Times.minus(rest, goTo(seat.path.referrer(), path, Times.and(rest, seat.times)));
      }
      for (int i = 0; i < referrers.size() && !Times.isEmpty(budget.within(rest)); i++) {
        rest =
            Times.minus(rest, goTo(referrers.at(i), path, Times.and(rest, referrers.timesAt(i))));
      }
    }

    /** Returns the TIDs for which it is worth going there. */
    private long[] goTo(long referrer, Path path, long[] offered) {
      budget.step(1);
      if (Times.isEmpty(offered) || referrer == cell.id || path.has(referrer)) {
        return Times.NONE;
      }
      long[] times = Times.minus(offered, cells.doubtOf(referrer));
      if (!Times.isEmpty(times)) {
        Cells.Task goOn = (above, at) -> climb(new Path(above, path, path.length() + 1), at);
        cells.with(referrer, times, awaiting(goOn));
      }
      return times;
    }
  }
}
