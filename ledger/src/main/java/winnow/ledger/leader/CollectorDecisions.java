package winnow.ledger.leader;

import winnow.ledger.state.LedgerState;
import winnow.model.log.Notice;

/**
 * How far the collector has decided whether commits need approval. It may ask about a commit only
 * once the window has ended, so this follows its progress with the candidates that were due.
 */
final class CollectorDecisions {
  /** A question that stands holds that progress up for as long as it does. */
  private static final long LONGEST_WAIT_MS = 120_000;

  private final LedgerState state;
  private Notice.Tick awaited;
  private long decidedThrough;

  CollectorDecisions(LedgerState state) {
    this.state = state;
    awaited = state.clock().time();
  }

  /** Any commit through this TID that needs approval has been asked about. */
  long decidedThrough() {
    if (state.analysed().settledMs() > awaited.clockMs()
        || state.clockMs() - awaited.clockMs() > LONGEST_WAIT_MS) {
      decidedThrough = awaited.oldestSnapshot();
      awaited = state.clock().time();
    }
    return decidedThrough;
  }
}
