package winnow.collector.sweep;

import java.util.Optional;
import winnow.model.message.Outcome;
import winnow.model.message.SweepStep;
import winnow.replica.Replica;
import winnow.runtime.Unavailable;

/** One coordinator's steps for one set, and the lease that keeps the set open meanwhile. */
final class Steps {
  private final Replica replica;
  private final long sweep;
  private final long committed;
  private final long renewMs;
  private long newest;
  private boolean over;

  /** {@link #stop} must follow. The set has a record at {@code committed}, unless that is 0. */
  Steps(Replica replica, long sweep, long committed) {
    this.replica = replica;
    this.sweep = sweep;
    this.committed = committed;
    newest = committed;
    renewMs = (committed == 0 ? SweepStep.SILENCE_MS : SweepStep.LEASE_MS) / 4;
    renewLater();
  }

  /** The set's newest record, as far as this coordinator knows. */
  long newest() {
    return newest;
  }

  /** In a fiber. Throws {@link Unavailable} unless the ledger accepts the step. */
  void take(SweepStep.Step step) {
    attempt(step)
        .ifPresent(
            reason -> {
              throw refused(reason);
            });
  }

  /** In a fiber. Returns the reason, if the ledger refuses the step. */
  Optional<Outcome.Reason> attempt(SweepStep.Step step) {
    return switch (replica.cluster().askLedger(new SweepStep(sweep, step))) {
      case Outcome.Refused refused -> Optional.of(refused.reason());
      case Outcome.Accepted accepted -> {
        // A deposed leader may answer a renewal with a record from before the set was closed.
        newest = Math.max(committed, accepted.tid());
        yield Optional.empty();
      }
    };
  }

  /** Does not wait. If the step is lost, the seal or the lease runs out instead. */
  void sendAside(SweepStep.Step step) {
    replica.loop().fork(() -> replica.cluster().askLedger(new SweepStep(sweep, step)));
  }

  /** Stops renewing the lease. */
  void stop() {
    over = true;
  }

  Unavailable refused(Outcome.Reason reason) {
    return new Unavailable("the ledger refused a step of sweep " + sweep + ": " + reason);
  }

  private void renewLater() {
    replica
        .loop()
        .after(
            renewMs,
            () -> {
              if (!over) {
                sendAside(new SweepStep.Renew(0));
                renewLater();
              }
            });
  }
}
