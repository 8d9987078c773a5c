package winnow.collector.judge;

/**
 * Asks one object's referrers until every TID has an answer. For each TID it asks one, then four
 * more, then sixteen, so a hub usually costs a few rows and never many rounds.
 */
abstract class Inquiry {
  private static final int WIDEN_BY = 4;

  final Cells cells;
  final Budget budget;
  final Cell cell;

  /** The TIDs that have no answer yet. */
  long[] left;

  private int next;
  private long width = 1;
  private int awaited;

  Inquiry(Cells cells, Budget budget, Cell cell, long[] times) {
    this.cells = cells;
    this.budget = budget;
    this.cell = cell;
    left = times;
  }

  /** Asks about TIDs at which it referred to the object. */
  abstract void ask(Cell referrer, long[] times);

  /** Nothing has answered for the TIDs that are {@link #left}. */
  abstract void fail();

  /** Called before each attempt, with how many referrers that would ask for a TID. */
  abstract boolean goesOn(long attemptWidth);

  final void begin() {
    cells.withReferences(cell, left, (_, _) -> proceed());
  }

  /** The attempt is not over until this task has run. */
  final Cells.Task awaiting(Cells.Task task) {
    awaited++;
    return (other, times) -> {
      if (!Times.isEmpty(times)) {
        task.accept(other, times);
      }
      if (--awaited == 0) {
        proceed();
      }
    };
  }

  private void proceed() {
    while (awaited == 0) {
      boolean goesOn = goesOn(width);
      if (Times.isEmpty(budget.within(left))) {
        return;
      }
      References referrers = cell.referrers();
      if (!goesOn || (next == referrers.size() && referrers.isComplete())) {
        fail();
        return;
      }
      if (next == referrers.size()) {
        cells.withMore(referrers, left, this::proceed);
        return;
      }
      awaited++;
      attempt(referrers);
      awaited--;
    }
  }

  private void attempt(References referrers) {
    long[] uncovered = left;
    for (int covers = 0;
        covers < width && next < referrers.size() && !Times.isEmpty(left);
        next++) {
      budget.step(1 + left.length / Long.BYTES);
      long referrer = referrers.at(next);
      long[] part = Times.minus(Times.and(left, referrers.timesAt(next)), cells.doubtOf(referrer));
      if (!Times.isEmpty(budget.within(part))) {
        cells.with(referrer, part, awaiting(this::ask));
        uncovered = budget.within(Times.minus(uncovered, part));
        covers += Times.isEmpty(uncovered) ? 1 : 0;
        uncovered = Times.isEmpty(uncovered) ? left : uncovered;
      }
    }
    width = Math.min(WIDEN_BY * width, Short.MAX_VALUE);
  }
}
