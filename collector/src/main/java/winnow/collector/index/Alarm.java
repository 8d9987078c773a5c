package winnow.collector.index;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.log.LedgerRecord;
import winnow.replica.Replica;
import winnow.runtime.Retries;
import winnow.runtime.Unavailable;

/**
 * Tells the ledger that one copy has seen an invariant of the index fail. The ledger pauses
 * reclaiming and has the index built again, which replaces this copy. Until then it answers no
 * sweep.
 */
public final class Alarm {
  private static final Logger LOG = LoggerFactory.getLogger(Alarm.class);
  private static final long RETRY_MS = 500;
  private static final int MOST_REASON_CHARS = 200;

  private final Replica replica;
  private boolean raised;

  Alarm(Replica replica) {
    this.replica = replica;
  }

  /**
   * Adds one to the counter, and reports the reason if it is this copy's first. It does not wait.
   */
  public void raise(String counter, String reason) {
    replica.counters().get(counter).increment();
    if (!raised) {
      raised = true;
      LOG.error("The index will be built again, because {}", reason);
      String brief = reason.substring(0, Math.min(reason.length(), MOST_REASON_CHARS));
      var fault = new LedgerRecord.IndexFault(replica.position(), brief, false);
      replica.loop().spawn(() -> report(fault));
    }
  }

  boolean isRaised() {
    return raised;
  }

  /** Throws {@link Unavailable} once the alarm has been raised. */
  public void requireSilent() {
    if (raised) {
      throw new Unavailable(
          "this copy of index partition " + replica.partition() + " has raised an alarm");
    }
  }

  private void report(LedgerRecord.IndexFault fault) {
    Retries.untilAnswered(replica.loop(), RETRY_MS, () -> replica.cluster().submit(fault));
  }
}
