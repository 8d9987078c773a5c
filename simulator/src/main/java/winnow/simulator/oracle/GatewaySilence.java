package winnow.simulator.oracle;

import java.util.function.LongSupplier;
import winnow.model.log.Entry;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;

/** Judges whether a leader may lengthen leases, by the heartbeats that it has really answered. */
public final class GatewaySilence {
  private static final long SILENT_MS = 900;

  /** On the log's clock: the records of a silence may commit after its end. */
  private static final long LATE_MS = 1_000;

  private final LongSupplier trueMs;
  private long heardMs;
  private long clockMs;
  private long excusedUntilMs = -1;

  public GatewaySilence(LongSupplier trueMs) {
    this.trueMs = trueMs;
  }

  /** The leader answers a gateway's heartbeat. */
  public void heard() {
    if (isSilent()) {
      excusedUntilMs = clockMs + LATE_MS;
    }
    heardMs = trueMs.getAsLong();
  }

  public void logged(Entry entry) {
    if (entry.record() instanceof Notice.Tick tick) {
      clockMs = tick.clockMs();
    } else if (entry.record() instanceof LedgerRecord.Renewed record
        && givesTimeBack(record)
        && !isSilent()
        && clockMs > excusedUntilMs) {
      throw new Violation(
          Violation.Kind.WRONG_ANSWER, record + " lengthens a lease while a gateway is heard");
    }
  }

  /** Whether the renewal is the leader's own, and no client's. */
  static boolean givesTimeBack(LedgerRecord.Renewed record) {
    return record.request().content() == 0;
  }

  private boolean isSilent() {
    return trueMs.getAsLong() - heardMs >= SILENT_MS;
  }
}
