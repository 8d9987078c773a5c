package winnow.ledger.leader;

import winnow.ledger.state.LedgerState;
import winnow.model.message.LedgerCalls;

/** Answers questions about TIDs in the time of the window's clock. */
final class TimeAnswers {
  private final Sequencer sequencer;
  private final LedgerState state;

  TimeAnswers(Sequencer sequencer, LedgerState state) {
    this.sequencer = sequencer;
    this.state = state;
  }

  LedgerCalls.Windows windows(LedgerCalls.GetWindows request) {
    return new LedgerCalls.Windows(state.clock().leftMs(request.tids()));
  }

  LedgerCalls.Age age(LedgerCalls.GetAge request) {
    return new LedgerCalls.Age(
        state.history().ageMs(request.tid(), state.clockMs()),
        state.history().covers(request.tid()));
  }

  LedgerCalls.Moment moment(LedgerCalls.GetMoment request) {
    sequencer.confirm();
    return request.clockMs() > state.clockMs()
        ? new LedgerCalls.Moment(state.position(), state.clockMs())
        : state.history().at(request.clockMs());
  }
}
