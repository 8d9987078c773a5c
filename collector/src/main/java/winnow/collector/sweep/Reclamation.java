package winnow.collector.sweep;

import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.collector.reading.Viewpoint;
import winnow.collector.safety.Evidence;
import winnow.collector.safety.EvidenceGatherer;
import winnow.collector.safety.SafetyRule;
import winnow.collector.search.Descent;
import winnow.collector.search.Search;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.log.SweepRecord;
import winnow.model.message.Outcome;
import winnow.model.message.SweepStep;
import winnow.replica.Replica;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Takes a closed set through its window, the seal and the Execute, sparing whatever turns out to be
 * in use. Nothing is executed unless the {@link SafetyRule} holds under the seal.
 *
 * <p>The set is in the log and the evidence is with the witnesses. So this holds nothing for each
 * member, and any coordinator can take over at any point.
 */
final class Reclamation {
  private static final Logger LOG = LoggerFactory.getLogger(Reclamation.class);

  /** An early set is looked at about so many times in what is left of its window. */
  private static final int LOOKS = 8;

  private static final long LEAST_LOOK_PAUSE_MS = 1_000;
  private static final long FLOOR_CHECK_MS = 20;

  /** How a set ended. */
  enum Result {
    EXECUTED,
    /** All or most of it was in use, or it is past the sweep limit. */
    GIVEN_UP
  }

  /** Gives the set's view of the index, for a piece of work that begins now. */
  interface Contexts {
    SearchContext forWork(boolean isLong);
  }

  private final Contexts contexts;
  private final SearchContext context;
  private final Replica replica;
  private final SweepRecord.Close close;
  private final Steps steps;
  private final BooleanSupplier anyTopUnused;
  private final EvidenceGatherer gatherer;
  private final boolean large;
  private long outlastedBy;
  private long longestLookMs;
  private long sealedAtMs;
  private long longestSealMs;

  /**
   * Grows with each repair that overruns it, or steady re-links could hold a sweep off for ever.
   */
  private long repairAllowanceMs;

  Reclamation(
      Contexts contexts, SweepRecord.Close close, Steps steps, BooleanSupplier anyTopUnused) {
    this.contexts = contexts;
    this.anyTopUnused = anyTopUnused;
    context = contexts.forWork(false);
    this.close = close;
    this.steps = steps;
    replica = context.replica();
    gatherer = new EvidenceGatherer(replica, context.copies(), close, context.limits());
    large = close.objects() > context.limits().quickRows();
    repairAllowanceMs = context.limits().sweeping().sealedRepairMs();
  }

  /** In a fiber. After it has thrown {@link Unavailable}, it may be called again. */
  Result finish() {
    while (context.isEarly()) {
      context.checkStillWanted();
      boolean topWasUnused = anyTopUnused.getAsBoolean();
      long beganMs = replica.loop().millis();
      if (!isWorthKeeping()) {
        return giveUp();
      }
      longestLookMs = Math.max(longestLookMs, replica.loop().millis() - beganMs);
      if (large && close.dueMs() - replica.time().clockMs() > LOOKS * longestLookMs) {
        gatherer.prepareStandbys(present());
      }
      awaitNextLook(() -> topWasUnused && !anyTopUnused.getAsBoolean());
    }
    while (true) {
      context.checkStillWanted();
      Optional<Result> result = repairUnsealed() ? sealAndExecute() : Optional.of(giveUp());
      if (result.isPresent()) {
        return result.get();
      }
      steps.take(new SweepStep.Renew(0));
    }
  }

  /**
   * The commit whose use kept the tops or most of an early set, which was therefore given up; or 0.
   */
  long outlastedBy() {
    return outlastedBy;
  }

  /**
   * Spares what has been used inside the window, unless that is most of the set. What an earlier
   * sweep has taken over still refers to members, but will be gone when they are due.
   */
  private boolean isWorthKeeping() {
    Evidence evidence = gatherer.gather(present());
    steps.take(new SweepStep.Renew(evidence.bytes()));
    IdSet tops = close.handover().tops();
    if (isOpen(evidence)) {
      outlastedBy = close.horizon();
      return false;
    }
    if (evidence.members() == 0) {
      return false;
    }
    if (!tops.isEmpty() && tops.without(evidence.used()).isEmpty()) {
      outlastedBy = Search.lastUse(context.with(present()), tops);
      return false;
    }
    IdSet unfit = evidence.used().copy();
    unfit.addAll(evidence.reclaimed());
    IdSet spared = Descent.throughMembers(forAWalk(large), unfit, evidence.members() / 2);
    if (spared.size() > evidence.members() / 2) {
      outlastedBy = Search.lastUse(context.with(now()), evidence.used());
      return false;
    }
    spare(spared);
    return true;
  }

  /** Whether older orphans refer to a set that no search has checked for them. */
  private boolean isOpen(Evidence evidence) {
    return close.handover().unsearched() && !evidence.outsiders().isEmpty();
  }

  private void awaitNextLook(BooleanSupplier isUrgent) {
    long pauseMs =
        Math.max(LEAST_LOOK_PAUSE_MS, (close.dueMs() - replica.time().clockMs()) / LOOKS);
    for (long until = replica.loop().millis() + pauseMs;
        context.isEarly() && replica.loop().millis() < until && !isUrgent.getAsBoolean(); ) {
      context.checkStillWanted();
      replica.loop().sleep(FLOOR_CHECK_MS);
    }
  }

  /**
   * Commits keep using members while others are spared. So it repeats until a round fails to halve
   * their number, and leaves the rest for the seal. Returns whether any member may be left.
   */
  private boolean repairUnsealed() {
    for (long before = Long.MAX_VALUE; ; ) {
      Evidence evidence = gatherer.gather(now());
      if (isOpen(evidence)) {
        return false;
      }
      IdSet unfit = evidence.unfit();
      long count = unfit.size();
      if (count == 0) {
        return evidence.members() > 0;
      }
      spare(reachedFrom(unfit, count > context.limits().followRows()));
      if (count > before / 2) {
        return true;
      }
      before = count;
    }
  }

  /** Empty if the set must be looked at again. */
  private Optional<Result> sealAndExecute() {
    sealedAtMs = replica.loop().millis();
    Optional<Outcome.Reason> refusal = steps.attempt(new SweepStep.Seal(steps.newest()));
    if (refusal.isPresent()) {
      return switch (refusal.get()) {
        case STALE -> Optional.empty();
        case AWAITS_APPROVAL -> Optional.of(giveUp());
        default -> throw steps.refused(refusal.get());
      };
    }
    try {
      return underSeal();
    } catch (Unavailable e) {
      steps.sendAside(new SweepStep.Unseal());
      throw e;
    }
  }

  private Optional<Result> underSeal() {
    Evidence evidence = gatherer.gather(now().inBackground(false));
    if (!evidence.unfit().isEmpty()) {
      if (!repairSealed(evidence.unfit())) {
        return Optional.empty();
      }
      evidence = gatherer.gather(now().inBackground(false));
      if (!evidence.unfit().isEmpty()) {
        unseal();
        return Optional.empty();
      }
    }
    if (evidence.members() == 0) {
      return Optional.of(giveUp());
    }
    requireSafe(evidence);
    return execute(evidence);
  }

  /** Returns whether the seal was kept. */
  private boolean repairSealed(IdSet unfit) {
    Promise<IdSet> spared = replica.loop().fork(() -> reachedFrom(unfit, false));
    boolean quick = spared.doneWithin(repairAllowanceMs);
    if (!quick) {
      unseal();
      repairAllowanceMs = Math.min(Math.ceilDiv(repairAllowanceMs * 5, 4), SweepStep.SEAL_MS / 2);
    }
    spare(spared.await());
    return quick;
  }

  private IdSet reachedFrom(IdSet unfit, boolean paced) {
    return Descent.throughMembers(forAWalk(paced), unfit, Long.MAX_VALUE);
  }

  private SearchContext forAWalk(boolean paced) {
    return contexts.forWork(large).with(now().inBackground(paced));
  }

  private void spare(IdSet spared) {
    replica.counters().get("objects_spared").add(spared.size());
    while (!spared.isEmpty()) {
      steps.take(new SweepStep.Spare(spared.take(context.limits().condemnIds())));
    }
  }

  /** Once a set has ended, its own members look like outsiders. That is no reason for an alarm. */
  private void requireSafe(Evidence evidence) {
    Optional<String> breach = SafetyRule.breach(evidence);
    if (breach.isPresent()) {
      // Unlike a renewal, this step goes through the log, so a deposed leader cannot accept it.
      unseal();
      context
          .alarm()
          .raise(
              "safety_alarms",
              "the safety rule stopped a sweep, which deleted nothing: " + breach.get());
      giveUp();
      throw new Unavailable("sweep " + context.sweep() + " broke the safety rule");
    }
  }

  private Optional<Result> execute(Evidence evidence) {
    Optional<Outcome.Reason> refusal =
        steps.attempt(new SweepStep.Execute(evidence.members(), evidence.bytes(), steps.newest()));
    if (refusal.isPresent()) {
      return switch (refusal.get()) {
        case STALE, NOT_SEALED -> Optional.empty();
        default -> throw steps.refused(refusal.get());
      };
    }
    replica.counters().get("sweeps_executed").increment();
    replica.counters().get("objects_swept").add(evidence.members());
    noteSealLifted();
    if (large) {
      LOG.info(
          "sweep {} reclaimed {} objects and spared {}, {} ms after they were due; it was sealed for at most {} ms at a time",
          context.sweep(),
          evidence.members(),
          close.objects() - evidence.members(),
          replica.time().clockMs() - close.dueMs(),
          longestSealMs);
    }
    return Optional.of(Result.EXECUTED);
  }

  private Result giveUp() {
    steps.take(new SweepStep.End());
    return Result.GIVEN_UP;
  }

  private void unseal() {
    steps.take(new SweepStep.Unseal());
    noteSealLifted();
  }

  private void noteSealLifted() {
    longestSealMs = Math.max(longestSealMs, replica.loop().millis() - sealedAtMs);
  }

  /** Reads that also see every use that this copy knows of. */
  private Viewpoint present() {
    return now().at(Math.max(steps.newest(), replica.position()));
  }

  /** Reads that see the set's newest record. */
  private Viewpoint now() {
    return context.view().at(steps.newest()).inBackground(large);
  }
}
