package winnow.ledger.leader.commit;

import java.util.List;
import winnow.ledger.leader.Sequencer;
import winnow.ledger.state.LedgerState;
import winnow.model.log.Commit;
import winnow.model.log.RequestKey;
import winnow.model.message.Api;

/**
 * Decides whether a request id that the ledger does not know is really new. It may instead be over
 * ten minutes old, from before a restore, or from a part of the log that a recovery has lost.
 *
 * <p>A request's date is a TID before which it has not committed, or 0 if it has none. A finish or
 * an abort has only the date in its id, so the leader notes which ids a date has lately shown to be
 * new. An attempt or a staged part shows nothing by itself, since it may be a late copy.
 */
public final class RequestHorizon {
  private static final int MOST_OVERDUE_IDS = 10_000;

  private final Sequencer sequencer;
  private final LedgerState state;
  private final NotedRequests knownNew;

  RequestHorizon(Sequencer sequencer, LedgerState state) {
    this.sequencer = sequencer;
    this.state = state;
    knownNew = new NotedRequests(state::clockMs);
  }

  /**
   * Whether a request of this date may have ended without a trace. A restore brings no request ids,
   * and a TID of the future would never grow old.
   */
  boolean hasPassed(long date) {
    return date != 0
        && (date < state.requests().newestForgotten()
            || state.isOfPredecessor(date)
            || date > sequencer.newest());
  }

  /** Whether nothing after this date is forgotten, nor may have been lost by a forced recovery. */
  boolean remembersAllSince(long date) {
    return date != 0 && !hasPassed(date) && date >= state.topology().epoch();
  }

  /** Whether a request id that has no outcome in the log has certainly never committed. */
  boolean hasNeverCommitted(RequestKey request, long date) {
    var prepared = state.prepared().find(request);
    if (prepared.isPresent()) {
      return prepared.get().tid() > state.topology().epoch();
    }
    if (hasPassed(date)) {
      return false;
    }
    if (knownNew.has(request)) {
      return true;
    }
    return remembersAllSince(date == 0 ? state.topology().founded() : date);
  }

  /**
   * Whether a request id that has no outcome in the log may have had one since this date. If not,
   * and there is a date, it is noted as new.
   */
  boolean doubts(RequestKey request, long date) {
    if (hasPassed(date)) {
      return true;
    }
    if (date != 0) {
      knownNew.add(request);
    }
    return false;
  }

  /** Whether a request id that has no outcome in the log may have committed in this history. */
  boolean mayHaveForgotten(RequestKey request) {
    return !knownNew.has(request) && hasPassed(state.topology().founded());
  }

  /** For a request whose versions are current, which they would not be had it committed. */
  void noteValid(RequestKey request) {
    knownNew.add(request);
  }

  /**
   * In a fiber. Refusals and aborts are forgotten only with a later commit, so a database that
   * takes many of them and no commit gets one that writes nothing.
   */
  public void advanceIfStuck() {
    long idleMs = state.history().ageMs(state.newest().lastCommit(), state.clockMs());
    if (state.requests().overdue() > MOST_OVERDUE_IDS
        && idleMs > Api.MAX_LEASE_MS
        && !state.lastImport().open()) {
      sequencer.append(new Commit(new RequestKey(0, sequencer.newest(), 0), List.of())).await();
    }
  }
}
