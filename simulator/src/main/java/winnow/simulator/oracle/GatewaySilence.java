package winnow.simulator.oracle;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.util.function.LongSupplier;
import winnow.model.log.Entry;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.message.Heartbeat;

/** Judges whether a leader may lengthen leases, by the heartbeats that it has really answered. */
public final class GatewaySilence {
  private static final long SILENT_MS = 900;

  /** On the log's clock: the records of a silence may commit after its end. */
  private static final long LATE_MS = 1_000;

  private final LongSupplier trueMs;

  /** The highest sequence that each member has heard from each start of a gateway. */
  private final Table<String, Long, Long> newest = HashBasedTable.create();

  private long heardMs;
  private long clockMs;
  private long excusedUntilMs = -1;

  public GatewaySilence(LongSupplier trueMs) {
    this.trueMs = trueMs;
  }

  /**
   * The leader answers a gateway's heartbeat. One that it has had before, or that a later one has
   * overtaken, does not show that the gateway is still there.
   */
  public void heard(String leader, Heartbeat beat) {
    if (beat.sequence() <= newest.row(leader).getOrDefault(beat.incarnation(), 0L)) {
      return;
    }
    newest.put(leader, beat.incarnation(), beat.sequence());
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
