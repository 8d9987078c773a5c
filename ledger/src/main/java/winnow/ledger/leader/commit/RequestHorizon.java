package winnow.ledger.leader.commit;

import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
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
 * <p>A request's date is a TID from before its first attempt, or 0 if it has none.
 */
public final class RequestHorizon {
  private static final int MOST_OVERDUE_IDS = 10_000;
  private static final int MOST_ATTEMPTS = 16_384;

  private final Sequencer sequencer;
  private final LedgerState state;

  /** When this leader last saw an attempt to prepare each open request id. Oldest first. */
  private final Object2LongLinkedOpenHashMap<RequestKey> attempts =
      new Object2LongLinkedOpenHashMap<>();

  RequestHorizon(Sequencer sequencer, LedgerState state) {
    this.sequencer = sequencer;
    this.state = state;
    attempts.defaultReturnValue(Long.MIN_VALUE);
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

  /** Whether a request id that has no outcome in the log has certainly never committed. */
  boolean hasNeverCommitted(RequestKey request, long date) {
    long recovery = state.topology().epoch();
    var prepared = state.prepared().find(request);
    if (prepared.isPresent()) {
      return prepared.get().tid() > recovery;
    }
    if (hasPassed(date)) {
      return false;
    }
    boolean inUse =
        state.staged().find(request).isPresent()
            || attempts.getLong(request.withoutContent()) > state.clockMs() - Api.MAX_LEASE_MS;
    boolean knowsAll = state.requests().newestForgotten() == 0 && state.lastImport().tid() == 0;
    return inUse || (date >= recovery && (date != 0 || knowsAll));
  }

  /** A client aborts what was refused, and needs no date to be told that this has worked. */
  void noteAttempt(RequestKey request) {
    attempts.putAndMoveToLast(request.withoutContent(), state.clockMs());
    if (attempts.size() > MOST_ATTEMPTS) {
      attempts.removeFirstLong();
    }
  }

  void noteEnd(RequestKey request) {
    attempts.removeLong(request.withoutContent());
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
