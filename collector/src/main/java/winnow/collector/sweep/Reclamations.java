package winnow.collector.sweep;

import java.util.HashSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.collector.reading.Records;
import winnow.collector.search.SearchContext;
import winnow.gate.OpenSet;
import winnow.model.IdSet;
import winnow.model.log.SweepRecord;
import winnow.model.message.SweepStep;
import winnow.replica.Replica;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * The closed sets that this partition owns. Its leading copy finishes each, whoever condemned it.
 */
final class Reclamations {
  private static final Logger LOG = LoggerFactory.getLogger(Reclamations.class);
  private static final long RETRY_MS = 100;

  /** If every copy stays behind, the one that leads must still go on. */
  private static final long LONGEST_REST_MS = 10_000;

  private final Replica replica;
  private final SearchContexts contexts;
  private final WasteBudget waste;
  private final Consumer<Job> onLost;
  private final Set<Long> running = new HashSet<>();
  private int largeCondemnations;

  /**
   * @param onLost takes the job of finding an early set again, after the ledger or a use has ended
   *     it
   */
  Reclamations(Replica replica, SearchContexts contexts, WasteBudget waste, Consumer<Job> onLost) {
    this.onLost = onLost;
    this.replica = replica;
    this.contexts = contexts;
    this.waste = waste;
  }

  /**
   * In a fiber: condemns the members and, if they are due, reclaims what it can. Returns false,
   * having condemned nothing, if another sweep holds some of them.
   *
   * @param searchMs how long it took to find them
   */
  boolean run(SearchContext context, IdSet members, SweepRecord.Handover handover, long searchMs) {

    running.add(context.sweep());
    int large = members.size() > context.limits().quickRows() ? 1 : 0;
    largeCondemnations += large;
    try {
      long beganMs = replica.loop().millis();
      OptionalLong closedAt = Condemnation.run(context, members, handover);
      if (closedAt.isEmpty()) {
        return false;
      }
      if (large > 0) {
        LOG.info(
            "sweep {} searched for {} ms, and condemned {} objects in {} ms",
            context.sweep(),
            searchMs,
            members.size(),
            replica.loop().millis() - beganMs);
      }
      Records.awaitApplied(replica, closedAt.getAsLong(), contexts.copies().failures());
    } finally {
      running.remove(context.sweep());
      largeCondemnations -= large;
    }
    if (context.isEarly()) {
      replica.counters().get("sweeps_early").increment();
    }
    replica
        .reclaimed()
        .openSet(context.sweep())
        .filter(set -> set.close().isPresent()) // A late copy of a step can reopen an ended set.
        .map(set -> start(set, context.isEarly() ? searchMs : 0))
        .filter(_ -> !context.isEarly())
        .ifPresent(Promise::await);
    return true;
  }

  boolean isCondemningMuch() {
    return largeCondemnations > 0;
  }

  /**
   * In a fiber: waits for as long as another coordinator goes on condemning the orphans of a
   * commit. Returns whether one did.
   */
  boolean awaitRival(long commit) {
    Optional<OpenSet> rival =
        replica.reclaimed().openSets().stream()
            .filter(set -> set.close().isEmpty() && !running.contains(set.sweep()))
            .filter(set -> !set.condemned().isEmpty())
            .filter(set -> contexts.markOf(set.condemned().next(0)).commit() == commit)
            .findFirst();
    boolean grew = false;
    for (long seen = 0; rival.isPresent() && rival.get().newestRecord() > seen; ) {
      grew = seen != 0;
      seen = rival.get().newestRecord();
      replica.loop().sleep(SweepStep.SILENCE_MS);
    }
    return grew;
  }

  /** Takes up the sets that another copy, or an earlier run of this one, has left. */
  void adopt() {
    for (OpenSet set : owned().toList()) {
      if (!running.contains(set.sweep())) {
        replica.counters().get("sweeps_adopted").increment();
        start(set, 0);
      }
    }
  }

  /** In a fiber, after a failure. The next attempt would fail too, in time that the log needs. */
  void restWhileBehind() {
    long untilMs = replica.loop().millis() + LONGEST_REST_MS;
    while (replica.isBehind() && replica.leads() && replica.loop().millis() < untilMs) {
      replica.loop().sleep(RETRY_MS);
    }
  }

  /** How many sets wait for their window to end. */
  long early() {
    return owned().filter(set -> set.horizon() > replica.time().floor()).count();
  }

  /**
   * Those of the ids that some set holds which is due by this horizon. Another's set that is not
   * closed does not count: its coordinator may have died, and the ledger ends it only on demand.
   */
  IdSet held(IdSet ids, long horizon) {
    IdSet held = new IdSet();
    for (OpenSet set : replica.reclaimed().openSets()) {
      if (set.horizon() <= horizon && (set.close().isPresent() || running.contains(set.sweep()))) {
        held.addAll(set.membersAmong(ids));
      }
    }
    return held;
  }

  private Stream<OpenSet> owned() {
    return replica.reclaimed().openSets().stream()
        .filter(
            set ->
                set.close()
                    .filter(close -> close.handover().owner() == replica.partition())
                    .isPresent());
  }

  /**
   * The promise completes once the first attempt is over. Later attempts take up no sweep's slot.
   */
  private Promise<Boolean> start(OpenSet set, long searchMs) {
    Promise<Boolean> attempted = new Promise<>();
    running.add(set.sweep());
    replica
        .loop()
        .spawn(
            () -> {
              finish(set, searchMs, attempted);
              running.remove(set.sweep());
              attempted.complete(true);
            });
    return attempted;
  }

  private void finish(OpenSet set, long searchMs, Promise<Boolean> attempted) {
    SweepRecord.Close close = set.close().orElseThrow();
    BooleanSupplier isOpen =
        () -> replica.reclaimed().openSet(set.sweep()).filter(set::equals).isPresent();
    Steps steps = new Steps(replica, set.sweep(), set.newestRecord());
    Reclamation reclamation =
        new Reclamation(
            isLong -> contexts.forSet(close, isOpen, isLong),
            close,
            steps,
            contexts.anyUnused(close.handover().tops(), close.horizon()));
    boolean givenUp = false;
    while (isOpen.getAsBoolean() && replica.leads()) {
      try {
        if (reclamation.finish() == Reclamation.Result.GIVEN_UP) {
          givenUp = true;
          waste.charge(searchMs);
        }
        Records.awaitApplied(replica, steps.newest(), contexts.copies().failures());
      } catch (Unavailable e) {
        contexts.copies().failures().add(e);
        replica.counters().get("sweeps_retried").increment();
        attempted.complete(false);
        replica.loop().sleep(RETRY_MS);
        restWhileBehind();
      }
    }
    steps.stop();
    // If a set that was in use is still detached, it is due with that use.
    long due = givenUp ? reclamation.outlastedBy() : close.horizon();
    if (replica.leads() && due > replica.time().floor()) {
      onLost.accept(Job.early(close.handover().tops().copy(), due));
    }
  }
}
