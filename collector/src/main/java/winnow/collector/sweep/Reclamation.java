package winnow.collector.sweep;

import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.collector.reading.Viewpoint;
import winnow.collector.safety.Evidence;
import winnow.collector.safety.Inquiry;
import winnow.collector.safety.SafetyRule;
import winnow.collector.search.Descent;
import winnow.collector.search.Scout;
import winnow.model.IdSet;
import winnow.model.message.Outcome;
import winnow.model.message.SweepStep;
import winnow.replica.Replica;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Takes a set that a search found dead through condemn, seal and execute, sparing whatever turns
 * out to be in use. Nothing is executed unless the {@link SafetyRule} holds under the seal.
 */
final class Reclamation {
  private static final Logger LOG = LoggerFactory.getLogger(Reclamation.class);

  private static final long HELD_PAUSE_MS = 50;

  /** How often a quick sweep waits for a younger one, which may be long, before it gives way. */
  private static final int QUICK_WAITS = 4;

  private final Scout scout;
  private final Replica replica;
  private final IdSet members;
  private final Steps steps;
  private final Inquiry inquiry;
  private final Evidence evidence;
  private final long beganAtMs;
  private long evidenceAt;
  private long sealedAtMs;
  private long longestSealMs;

  /**
   * Grows with each repair that overruns it, or steady re-links could hold a sweep off for ever.
   */
  private long repairAllowanceMs;

  private Reclamation(Scout scout, IdSet members) {
    this.scout = scout;
    this.members = members;
    replica = scout.replica();
    steps = new Steps(replica, scout.sweep());
    inquiry =
        new Inquiry(
            scout.copies(),
            replica.partitions(),
            scout.sweep(),
            scout.limits().sweeping().examinedChunks());
    repairAllowanceMs = scout.limits().sweeping().sealedRepairMs();
    evidence = inquiry.evidence();
    beganAtMs = replica.loop().millis();
  }

  /**
   * Reclaims what it can of {@code members}, which it uses up. Returns false, having reclaimed
   * nothing, if another sweep holds some of them.
   *
   * @param suspects gains the members that were spared because they were used
   * @param approval the commit whose approval lets the set pass the sweep limit, if it needs one
   */
  static boolean run(Scout scout, IdSet members, IdSet suspects, long approval) {
    Reclamation reclamation = new Reclamation(scout, members);
    try {
      if (!reclamation.condemn()) {
        return false;
      }
      reclamation.sealAndExecute(approval);
      suspects.addAll(reclamation.evidence.used());
      return true;
    } finally {
      reclamation.steps.close();
    }
  }

  private boolean condemn() {
    for (IdSet rest = members.copy(); !rest.isEmpty(); ) {
      IdSet chunk = rest.take(scout.limits().condemnIds());
      if (!condemn(chunk)) {
        return false;
      }
      inquiry.examine(chunk, now());
    }
    inquiry.awaitExamined();
    return true;
  }

  /** The older of two sweeps waits and the younger gives way, so they cannot wait on each other. */
  private boolean condemn(IdSet chunk) {
    for (int waits = 0; scout.view().background() || waits <= QUICK_WAITS; waits++) {
      Optional<Outcome.Reason> refusal =
          steps.attempt(new SweepStep.Condemn(scout.startedAt(), chunk));
      if (refusal.isEmpty()) {
        return true;
      }
      switch (refusal.get()) {
        case YOUNGER_HOLDS -> replica.loop().sleep(HELD_PAUSE_MS);
        case OLDER_HOLDS -> {
          return false;
        }
        default -> throw steps.refused(refusal.get());
      }
    }
    return false;
  }

  private void sealAndExecute(long approval) {
    boolean catchUp = scout.view().background();
    while (true) {
      if (catchUp) {
        repairUnsealed();
      }
      if (members.isEmpty()) {
        return;
      }
      long asked = replica.loop().millis();
      steps.take(new SweepStep.Seal(approval));
      sealedAtMs = asked;
      evidenceAt = steps.last();
      inquiry.report(now().inBackground(false));
      IdSet unfit = unfit();
      if (!unfit.isEmpty() && !repairSealed(unfit)) {
        catchUp = true;
      } else if (!members.isEmpty() && isSafe(!unfit.isEmpty()) && execute()) {
        return;
      }
    }
  }

  /**
   * Uses gather behind each repair, so it repairs for as long as that leaves fewer for the seal.
   */
  private void repairUnsealed() {
    for (long before = Long.MAX_VALUE; !members.isEmpty(); ) {
      inquiry.report(now());
      IdSet unfit = unfit();
      long count = unfit.size();
      if (count == 0) {
        return;
      }
      spare(withdraw(unfit, now().inBackground(count > scout.limits().followRows())));
      if (count > before / 2) {
        return;
      }
      before = count;
    }
  }

  /** Returns whether the seal was kept. */
  private boolean repairSealed(IdSet unfit) {
    Viewpoint sealed = now().inBackground(false);
    Promise<IdSet> spared = replica.loop().fork(() -> withdraw(unfit, sealed));
    boolean quick = spared.doneWithin(repairAllowanceMs);
    if (!quick) {
      steps.take(new SweepStep.Unseal());
      noteSealLifted();
      repairAllowanceMs = Math.min(Math.ceilDiv(repairAllowanceMs * 5, 4), SweepStep.SEAL_MS / 2);
    }
    spare(spared.await());
    return quick;
  }

  /** The members that the evidence rules out. */
  private IdSet unfit() {
    IdSet unfit = evidence.used().and(members);
    unfit.addAll(evidence.reclaimed().and(members));
    return unfit;
  }

  /** Finds all that must be spared with the unfit, and has its rows read for the evidence. */
  private IdSet withdraw(IdSet unfit, Viewpoint view) {
    IdSet spared = new Descent(scout.with(view)).throughCondemned(unfit, members);
    for (IdSet rest = spared.copy(); !rest.isEmpty(); ) {
      inquiry.withdraw(rest.take(scout.limits().condemnIds()), view);
    }
    return spared;
  }

  private void spare(IdSet spared) {
    replica.counters().get("objects_spared").add(spared.size());
    members.removeAll(spared);
    while (!members.isEmpty() && !spared.isEmpty()) {
      steps.take(new SweepStep.Spare(spared.take(scout.limits().condemnIds())));
    }
  }

  /**
   * If the seal lapsed during a repair, a spared object may have gained a reference that the report
   * is too old to show as a use. So after a repair a breach means only "seal and look again".
   */
  private boolean isSafe(boolean repaired) {
    Optional<String> breach = SafetyRule.breach(members, evidence);
    if (breach.isPresent()) {
      inquiry.lookUpOutsiders(members, now().inBackground(false));
      breach = SafetyRule.breach(members, evidence);
    }
    if (breach.isPresent() && !repaired) {
      scout
          .alarm()
          .raise(
              "safety_alarms",
              "the safety rule stopped a sweep, which deleted nothing: " + breach.get());
      throw new Unavailable("sweep " + scout.sweep() + " broke the safety rule");
    }
    return breach.isEmpty();
  }

  private boolean execute() {
    var execute =
        new SweepStep.Execute(scout.view().horizon(), members.size(), inquiry.bytes(), evidenceAt);
    if (!steps.takeUnless(Outcome.Reason.NOT_SEALED, execute)) {
      return false;
    }
    replica.counters().get("sweeps_executed").increment();
    replica.counters().get("objects_swept").add(members.size());
    noteSealLifted();
    if (members.size() > scout.limits().quickRows()) {
      LOG.info(
          "sweep {} reclaimed {} objects and spared {}, {} ms after its search; it was sealed for at most {} ms at a time",
          scout.sweep(),
          members.size(),
          evidence.spared().size(),
          replica.loop().millis() - beganAtMs,
          longestSealMs);
    }
    return true;
  }

  private void noteSealLifted() {
    longestSealMs = Math.max(longestSealMs, replica.loop().millis() - sealedAtMs);
  }

  /** Reads that see this sweep's newest record. */
  private Viewpoint now() {
    return scout.view().at(steps.last());
  }
}
