package winnow.collector.judge;

import java.util.ArrayList;
import java.util.List;

/**
 * The second phase of a pass: a referrer that was reachable at a TID clears an object's doubt then,
 * and that spreads down. What stays in doubt was unreachable.
 */
final class Rescue {
  /** The root reached the object through that referrer, at TIDs that no earlier step has. */
  record Step(Cell cell, Cell referrer, long[] times) {}

  private final Cells cells;
  private final Budget budget;
  private final List<Step> steps = new ArrayList<>();
  private final List<Cell> revived = new ArrayList<>();

  Rescue(Cells cells, Budget budget) {
    this.cells = cells;
    this.budget = budget;
  }

  List<Step> steps() {
    return steps;
  }

  /** The marked objects that it has rescued for some TID. */
  List<Cell> revived() {
    return revived;
  }

  /** For an unmarked object that is in doubt. */
  void askReferrers(Cell fallen) {
    if (fallen.hasOnlyItsSupport(budget.end())) {
      return; // That is in doubt whenever this is, and will tell it if it is rescued.
    }
    new Inquiry(cells, budget, fallen, fallen.doubt) {
      @Override
      void ask(Cell referrer, long[] times) {
        offer(cell, referrer, times);
        left = Times.minus(left, cell.rescued);
      }

      @Override
      void fail() {
        // A referrer that is rescued later will tell it.
      }

      @Override
      boolean goesOn(long attemptWidth) {
        left = Times.minus(left, cell.rescued);
        return true;
      }
    }.begin();
  }

  /** The referrer had a reference to the object at these TIDs. */
  void offer(Cell cell, Cell referrer, long[] times) {
    rescue(cell, referrer, Times.minus(times, referrer.doubt));
  }

  /** In a fiber. */
  void settle() {
    cells.run((cell, times) -> cells.withReferents(cell, times, (to, at) -> rescue(to, cell, at)));
  }

  private void rescue(Cell cell, Cell referrer, long[] times) {
    long[] fresh = budget.within(Times.minus(Times.and(times, cell.doubt), cell.rescued));
    if (Times.isEmpty(fresh)) {
      return;
    }
    if (cell.id < 0) {
      throw new Inconsistent(fresh[0]);
    }
    if (cell.isMarked && Times.isEmpty(cell.rescued)) {
      revived.add(cell);
    }
    cell.rescued = Times.or(cell.rescued, fresh);
    steps.add(new Step(cell, referrer, fresh));
    cells.queue(cell, fresh);
  }
}
