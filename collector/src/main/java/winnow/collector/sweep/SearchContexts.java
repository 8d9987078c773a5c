package winnow.collector.sweep;

import java.util.Arrays;
import java.util.function.BooleanSupplier;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.index.trash.Mark;
import winnow.collector.limit.Approvals;
import winnow.collector.reading.CallRepeater;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.Viewpoint;
import winnow.collector.search.RankLog;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.Rank;
import winnow.model.log.SweepRecord;
import winnow.model.message.LedgerCalls;
import winnow.model.message.LimitCalls;
import winnow.replica.Replica;
import winnow.runtime.Unavailable;

/** Makes each sweep's view of the index. A sweep starts at the replica's position. */
record SearchContexts(Replica replica, Index index, IndexClient copies, Approvals approvals) {

  private static final int CALLS_A_SLICE = 16;
  private static final int CANDIDATES_A_SLICE = 64;
  private static final long NEAR_MS = Job.LONGEST_RETRY_MS + 2_000;
  private static final long WINDOW_POLL_MS = 200;

  /** In a fiber: for candidates that are due. */
  SearchContext forDue(Job job, Backlog.Ticket ticket) {
    if (job.failures() > 0) {
      awaitLengthenedWindow();
    }
    LimitCalls.Allowance allowance = approvals.allowance();
    var view = new Viewpoint(replica.position(), index.horizon(), job.thorough(), ticket.dueMs);
    return make(view.under(allowance), newName(), ticket.after, () -> true);
  }

  /**
   * The ledger refuses every due set until a lengthened window has ended. This waits for that if it
   * may come before the job's next attempt would, and throws otherwise. The window's clock moves in
   * steps and may stop, so it asks again and again, but not for ever.
   */
  private void awaitLengthenedWindow() {
    long untilMs = replica.loop().millis() + 2 * NEAR_MS;
    for (long leftMs = leftMs(index.horizon()); leftMs > 0; leftMs = leftMs(index.horizon())) {
      if (leftMs > NEAR_MS || replica.loop().millis() > untilMs) {
        throw new Unavailable("the window has been lengthened, so the ledger would refuse the set");
      }
      replica.loop().sleep(WINDOW_POLL_MS);
    }
  }

  /**
   * In a fiber: for candidates inside their window. It sees the graph as their own sweep will when
   * they fall due, and ends once every one of them has been used again.
   */
  SearchContext forEarly(IdSet candidates, long due) {
    long leftMs = leftMs(due);
    var view = new Viewpoint(replica.position(), due, true, replica.time().clockMs() + leftMs);
    return make(view.under(approvals.allowance()), newName(), due, anyUnused(candidates, due));
  }

  /** Tells whether any of this partition's candidates is still unused since the horizon. */
  BooleanSupplier anyUnused(IdSet candidates, long horizon) {
    long[] unused = {candidates.next(0)};
    return () -> {
      while (unused[0] >= 0 && !isUnused(unused[0], horizon)) {
        unused[0] = candidates.next(unused[0] + 1);
      }
      return unused[0] >= 0;
    };
  }

  /** For a set that has been found already, by asking these copies. */
  SearchContext forFound(long horizon, IndexClient searched, LimitCalls.Allowance allowance) {
    var view = new Viewpoint(replica.position(), horizon, false, replica.time().clockMs());
    return new SearchContext(
        replica,
        index.alarm(),
        searched,
        index.limits(),
        index.marks().judged().reachable(),
        view.under(allowance),
        newName(),
        horizon,
        Rank.BOTTOM,
        () -> true,
        RankLog.OF_SWEEPS);
  }

  /** For a closed set. Work that {@code isLong} repeats its failed calls, each by itself. */
  SearchContext forSet(SweepRecord.Close close, BooleanSupplier isOpen, boolean isLong) {
    var view = new Viewpoint(replica.position(), close.horizon(), isLong, close.dueMs());
    return make(view, close.sweep(), close.horizon(), isOpen);
  }

  /**
   * In a fiber: a quick search is not paced while it runs, and most of its work is done by the
   * copies that it asks. Each node answers about as much as it asks, so this one pays afterwards.
   */
  void payFor(SearchContext context, long candidates, long overdueMs) {
    long slices = context.copies().calls() / CALLS_A_SLICE + candidates / CANDIDATES_A_SLICE;
    for (long slice = 0; slice < slices; slice++) {
      replica.pace(overdueMs);
    }
  }

  /** The mark of one of this partition's objects. */
  Mark markOf(long id) {
    Row row = index.row(id);
    return row == null ? Mark.NONE : index.marks().of(row);
  }

  /** Every one of the candidates awaited approval while the floor reached this TID; or 0. */
  long waitedThrough(IdSet candidates) {
    return approvals.hasWaited()
        ? Arrays.stream(candidates.toArray())
            .map(id -> approvals.waitedThrough(markOf(id).commit()))
            .min()
            .orElse(0)
        : 0;
  }

  private long leftMs(long tid) {
    return replica.cluster().askLedger(new LedgerCalls.GetWindows(new long[] {tid})).leftMs()[0];
  }

  private boolean isUnused(long id, long horizon) {
    Row row = index.row(id);
    return row != null && row.used() <= horizon;
  }

  private CallRepeater repeater(BooleanSupplier wanted) {
    BooleanSupplier mayGoOn =
        () -> !replica.paused() && !replica.time().held() && wanted.getAsBoolean();
    return new CallRepeater(replica, copies.failures(), mayGoOn, 0);
  }

  private long newName() {
    return replica.loop().random().nextLong(1, Long.MAX_VALUE);
  }

  private SearchContext make(Viewpoint view, long sweep, long startedAt, BooleanSupplier wanted) {

    return new SearchContext(
        replica,
        index.alarm(),
        view.background() ? copies.repeatingWith(repeater(wanted)) : copies.forOneSweep(),
        index.limits(),
        index.marks().judged().reachable(),
        view,
        sweep,
        startedAt,
        Rank.BOTTOM,
        wanted,
        RankLog.OF_SWEEPS);
  }
}
