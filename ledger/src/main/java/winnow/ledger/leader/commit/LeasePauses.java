package winnow.ledger.leader.commit;

import winnow.ledger.leader.Sequencer;
import winnow.ledger.placement.NodeReports;
import winnow.ledger.state.LedgerState;
import winnow.model.Role;

/**
 * Gives prepared transactions and staged parts back the time in which no gateway could have renewed
 * their leases.
 */
public final class LeasePauses {
  /** Four heartbeats. */
  private static final long SILENT_MS = 1_000;

  private final Sequencer sequencer;
  private final LedgerState state;
  private final NodeReports roster;
  private final LockHolders holders;
  private final Staging staging;

  /** On the log's clock. Earlier time has either counted, or been given back. */
  private long settledMs;

  public LeasePauses(
      Sequencer sequencer,
      LedgerState state,
      NodeReports roster,
      LockHolders holders,
      Staging staging) {
    this.sequencer = sequencer;
    this.state = state;
    this.roster = roster;
    this.holders = holders;
    this.staging = staging;
    settledMs = state.clockMs();
  }

  /** Returns whether leases stand still. Call it about ten times a second. */
  public boolean extendIfUnreachable(boolean takesRenewals) {
    long nowMs = state.clockMs();
    long silentMs =
        state.topology().nodes(Role.GATEWAY).stream()
            .mapToLong(gateway -> roster.silentMs(gateway.member().name()))
            .min()
            .orElse(Long.MAX_VALUE);
    if (takesRenewals && silentMs < SILENT_MS) {
      settledMs = Math.max(settledMs, nowMs - silentMs);
      return false;
    }
    if (nowMs - settledMs >= SILENT_MS / 2) {
      long byMs = nowMs - settledMs;
      staging.postpone(byMs);
      holders.postpone(byMs, sequencer::append);
      settledMs = nowMs;
    }
    return true;
  }
}
