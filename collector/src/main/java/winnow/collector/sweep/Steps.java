package winnow.collector.sweep;

import java.util.Optional;
import winnow.model.message.Outcome;
import winnow.model.message.SweepStep;
import winnow.replica.Replica;
import winnow.runtime.Unavailable;

/** One sweep's chain of records in the log, and the lease that keeps it open. */
final class Steps {
  private static final long RENEW_MS = SweepStep.LEASE_MS / 4;

  private final Replica replica;
  private final long sweep;
  private long last;
  private boolean over;

  /** Made just before the first Condemn. {@link #close} must follow. */
  Steps(Replica replica, long sweep) {
    this.replica = replica;
    this.sweep = sweep;
    renewLater();
  }

  /** The TID of the newest step that was accepted. */
  long last() {
    return last;
  }

  /** Throws {@link Unavailable} unless the ledger accepts the step. */
  void take(SweepStep.Step step) {
    attempt(step)
        .ifPresent(
            reason -> {
              throw refused(reason);
            });
  }

  /** Returns false if the ledger refuses the step for that reason. */
  boolean takeUnless(Outcome.Reason expected, SweepStep.Step step) {
    Optional<Outcome.Reason> refusal = attempt(step);
    if (refusal.isPresent() && refusal.get() != expected) {
      throw refused(refusal.get());
    }
    return refusal.isEmpty();
  }

  /** Returns the reason, if the ledger refuses the step. */
  Optional<Outcome.Reason> attempt(SweepStep.Step step) {
    return switch (replica.cluster().askLedger(new SweepStep(sweep, last, step))) {
      case Outcome.Refused refused -> Optional.of(refused.reason());
      case Outcome.Accepted accepted -> {
        last = accepted.tid();
        over = step instanceof SweepStep.Execute;
        yield Optional.empty();
      }
    };
  }

  /** Ends the sweep unless it has executed. If that is lost, the lease runs out instead. */
  void close() {
    if (!over) {
      over = true;
      sendAside(new SweepStep.End());
    }
  }

  Unavailable refused(Outcome.Reason reason) {
    return new Unavailable("the ledger refused a step of sweep " + sweep + ": " + reason);
  }

  private void renewLater() {
    replica
        .loop()
        .after(
            RENEW_MS,
            () -> {
              if (!over) {
                sendAside(new SweepStep.Renew());
                renewLater();
              }
            });
  }

  private void sendAside(SweepStep.Step step) {
    replica.loop().fork(() -> replica.cluster().askLedger(new SweepStep(sweep, last, step)));
  }
}
