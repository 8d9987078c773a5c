package winnow.replica.partition;

import winnow.model.Role;
import winnow.model.message.Heartbeat;
import winnow.model.message.Upkeep;
import winnow.replica.routing.RoutingCalls;

/**
 * How well a copy follows the log, and what it tells the ledger and its peers about that.
 *
 * <p>A copy is <em>confirmed</em> once a feed has continued from its position, which shows that it
 * belongs to this log.
 */
final class CopyProgress {
  private static final long STALLED_MS = 50;

  private final Lane<?> lane;
  private final LocalReplica<?> copy;
  private final Applier<?> applier;
  private final Saver saver;
  private boolean confirmed;
  private boolean caughtUpOnce;
  private boolean behind = true;

  CopyProgress(Lane<?> lane, LocalReplica<?> copy, Applier<?> applier, Saver saver) {
    this.lane = lane;
    this.copy = copy;
    this.applier = applier;
    this.saver = saver;
  }

  void confirm() {
    confirmed = true;
  }

  /** The copy has applied all that a pull brought. */
  void notePullApplied(boolean stillBehind) {
    confirm();
    behind = stillBehind;
    caughtUpOnce |= !behind;
  }

  boolean isBehind() {
    return behind;
  }

  boolean hasCaughtUpOnce() {
    return caughtUpOnce;
  }

  void report() {
    lane.membership().report(copy.partition(), applier.place());
    // An index copy that says it does not serve is taken for lost, and this one does not know yet.
    // Its first records may be long in coming, as when another copy of the lane waits for room.
    if (lane.role() == Role.COLLECTOR && !confirmed && copy.isWhole()) {
      return;
    }
    lane.membership()
        .report(
            new Heartbeat.Progress(
                copy.partition(),
                isOfUse(),
                applier.position(),
                saver.durable(),
                applier.time().clockMs(),
                applier.settledMs(),
                saver.durableMs(),
                upkeep(),
                applier.waits()));
  }

  /** A copy that has just been filled begins to serve only with its next pull. */
  private boolean isOfUse() {
    return confirmed && copy.isWhole() && (behind || copy.isServing());
  }

  private Upkeep upkeep() {
    Upkeep own = copy.isOnlyGeneration() ? applier.upkeep() : applier.upkeep().withErasureUnknown();
    return copy.isDamaged() && lane.role() == Role.STORE ? own.asUnchecked() : own;
  }

  /**
   * {@code longestWaitMs} is how long the oldest caller has waited for the copy to reach its TID.
   */
  RoutingCalls.Standing standing(long longestWaitMs, LedgerReach reach) {
    boolean keepingUp = !behind && longestWaitMs < STALLED_MS;
    Upkeep upkeep = applier.upkeep();
    return new RoutingCalls.Standing(
        applier.position(),
        reach.clockMs(),
        keepingUp,
        copy.isDamaged(),
        upkeep.unchecked(),
        upkeep.bytes(),
        lane.isSlow(applier.isOnLongWork()));
  }
}
