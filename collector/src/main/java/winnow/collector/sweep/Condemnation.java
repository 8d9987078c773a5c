package winnow.collector.sweep;

import java.util.Optional;
import java.util.OptionalLong;
import winnow.collector.search.Scout;
import winnow.model.IdSet;
import winnow.model.log.SweepRecord;
import winnow.model.message.Outcome;
import winnow.model.message.SweepStep;

/** Puts a set that a search found dead into the log, and closes it. */
final class Condemnation {
  private static final long HELD_PAUSE_MS = 50;

  /** How often a quick sweep waits for a younger one, which may be long, before it gives way. */
  private static final int QUICK_WAITS = 4;

  private final Scout scout;
  private final Steps steps;

  private Condemnation(Scout scout) {
    this.scout = scout;
    steps = new Steps(scout.replica(), scout.sweep(), 0);
  }

  /**
   * In a fiber. Returns the TID of the Close, or nothing if another sweep holds some of the members
   * or the ledger has no room for them. Unless the set is closed, it is ended.
   */
  static OptionalLong run(Scout scout, IdSet members, SweepRecord.Handover handover) {
    Condemnation condemnation = new Condemnation(scout);
    OptionalLong closedAt = OptionalLong.empty();
    try {
      closedAt = condemnation.condemnAndClose(members, handover);
      return closedAt;
    } finally {
      condemnation.steps.stop();
      if (closedAt.isEmpty()) {
        condemnation.steps.sendAside(new SweepStep.End());
      }
    }
  }

  private OptionalLong condemnAndClose(IdSet members, SweepRecord.Handover handover) {
    for (IdSet rest = members.copy(); !rest.isEmpty(); ) {
      IdSet chunk = rest.take(scout.limits().condemnIds());
      if (!condemn(chunk)) {
        return OptionalLong.empty();
      }
    }
    steps.take(new SweepStep.Close(members.size(), handover));
    return OptionalLong.of(steps.newest());
  }

  /** The older of two sweeps waits and the younger gives way, so they cannot wait on each other. */
  private boolean condemn(IdSet chunk) {
    var step = new SweepStep.Condemn(scout.startedAt(), scout.view().horizon(), chunk);
    for (int waits = 0; scout.view().background() || waits <= QUICK_WAITS; waits++) {
      scout.checkStillWanted();
      Optional<Outcome.Reason> refusal = steps.attempt(step);
      if (refusal.isEmpty()) {
        return true;
      }
      switch (refusal.get()) {
        case YOUNGER_HOLDS -> scout.replica().loop().sleep(HELD_PAUSE_MS);
        case OLDER_HOLDS, NO_ROOM -> {
          return false;
        }
        default -> throw steps.refused(refusal.get());
      }
    }
    return false;
  }
}
