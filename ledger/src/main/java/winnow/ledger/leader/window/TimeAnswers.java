package winnow.ledger.leader.window;

import winnow.ledger.leader.Sequencer;
import winnow.ledger.state.LedgerState;
import winnow.model.message.LedgerCalls;

/** Answers questions about TIDs in the time of the window's clock. */
public final class TimeAnswers {
  private final Sequencer sequencer;
  private final LedgerState state;

  public TimeAnswers(Sequencer sequencer, LedgerState state) {
    this.sequencer = sequencer;
    this.state = state;
  }

  public LedgerCalls.Windows windows(LedgerCalls.GetWindows request) {
    return new LedgerCalls.Windows(state.clock().leftMs(request.tids()));
  }

  public LedgerCalls.Age age(LedgerCalls.GetAge request) {
    return new LedgerCalls.Age(
        state.history().ageMs(request.tid(), state.clockMs()),
        state.history().covers(request.tid()));
  }

  public LedgerCalls.Moment moment(LedgerCalls.GetMoment request) {
    sequencer.confirm();
    return request.clockMs() > state.clockMs()
        ? new LedgerCalls.Moment(state.position(), state.clockMs())
        : state.history().at(request.clockMs());
  }
}
