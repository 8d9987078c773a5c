package winnow.database.ledger.leader;

import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import winnow.database.ledger.CommitCalls;
import winnow.database.ledger.state.LedgerState;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.log.SweepRecord;
import winnow.model.log.Write;
import winnow.model.message.Outcome;
import winnow.model.message.Outcome.Reason;
import winnow.model.message.Status;
import winnow.model.message.SweepStep;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/**
 * The sets that sweeps have condemned, and their seals. They are disjoint, and live only in the
 * leader's memory: a new leader's first record ends them all.
 *
 * <pre>
 * (none) -Condemn-> open -Seal-> sealed -Execute-> (none)
 *                   open <-Unseal, Condemn or time- sealed
 * open, sealed -End, Pause, a hold or the lease-> (none)
 * </pre>
 */
final class OpenSweeps {
  private static final class Sweep {
    final long id;
    final long startedAt;
    final long openedMs;
    final IdSet members = new IdSet();
    final BitSet partitions = new BitSet();
    long lastTid;
    long leaseUntilMs;
    long sealUntilMs;
    long sealTid;

    Sweep(long id, long startedAt, long openedMs) {
      this.id = id;
      this.startedAt = startedAt;
      this.openedMs = openedMs;
    }
  }

  private static final Comparator<Sweep> AGE =
      Comparator.<Sweep>comparingLong(sweep -> sweep.startedAt)
          .thenComparingLong(sweep -> sweep.id);

  private final Loop loop;
  private final Sequencer sequencer;
  private final LedgerState state;
  private final RecentChanges recent;
  private final SealWaits waits;
  private final Map<Long, Sweep> open = new LinkedHashMap<>();

  /** Their sets are not merged: one of 50M ids would hold up every commit while it was copied. */
  private final Set<Sweep> sealed = new LinkedHashSet<>();

  private Promise<Boolean> sealChange = new Promise<>();
  private final Pauses pauses;

  /** The TID of the last hold that stops all reclaiming, which the state may not show yet. */
  private long heldAt;

  OpenSweeps(
      Loop loop, Sequencer sequencer, LedgerState state, RecentChanges recent, SealWaits waits) {
    this.loop = loop;
    this.sequencer = sequencer;
    this.state = state;
    this.recent = recent;
    this.waits = waits;
    pauses = new Pauses(sequencer, state.pauses(), this::closeAll);
  }

  Outcome step(SweepStep request) {
    Sweep sweep = open.get(request.sweep());
    boolean held = state.held() || state.position() < heldAt;
    if (!pauses.standing().isEmpty()
        || held
        || state.rebuild().wanted()
        || state.index().isWrong()) {
      return new Outcome.Refused(Reason.PAUSED);
    }
    if (sweep == null
        && request.previous() == 0
        && request.step() instanceof SweepStep.Condemn first) {
      sweep = new Sweep(request.sweep(), first.startedAt(), loop.millis());
    }
    boolean chained =
        !(request.step() instanceof SweepStep.End || request.step() instanceof SweepStep.Renew);
    if (sweep == null || (chained && request.previous() != sweep.lastTid)) {
      return new Outcome.Refused(Reason.OUT_OF_TURN);
    }
    sweep.leaseUntilMs = loop.millis() + SweepStep.LEASE_MS;
    return switch (request.step()) {
      case SweepStep.Condemn condemn -> condemn(sweep, condemn.ids());
      case SweepStep.Seal seal -> seal(sweep, seal.approval());
      case SweepStep.Unseal _ -> {
        unseal(sweep);
        yield log(sweep, new SweepRecord.Unseal(sweep.id));
      }
      case SweepStep.Spare spare -> spare(sweep, spare.ids().and(sweep.members));
      case SweepStep.Execute execute -> execute(sweep, execute);
      case SweepStep.End _ -> log(sweep, end(sweep));
      case SweepStep.Renew _ -> new Outcome.Accepted(sweep.lastTid);
    };
  }

  /** In a fiber: waits until the commit neither writes nor links a member of a sealed set. */
  void awaitUnsealed(CommitCalls.Propose proposal) {
    if (sealsAny(proposal)) {
      long startMs = loop.millis();
      do {
        sealChange.await();
      } while (sealsAny(proposal));
      waits.count(loop.millis() - startMs);
    }
  }

  private boolean sealsAny(CommitCalls.Propose proposal) {
    for (Write write : proposal.commit().writes()) {
      if (isSealed(write.id())) {
        return true;
      }
    }
    for (long id : proposal.linked()) {
      if (isSealed(id)) {
        return true;
      }
    }
    return false;
  }

  private boolean isSealed(long id) {
    for (Sweep sweep : sealed) {
      if (sweep.members.contains(id)) {
        return true;
      }
    }
    return false;
  }

  /** Lifts the seals and ends the sweeps whose time is up. */
  void expire() {
    for (Sweep sweep : List.copyOf(open.values())) {
      if (loop.millis() >= sweep.leaseUntilMs) {
        sequencer.append(end(sweep));
      } else if (loop.millis() >= sweep.sealUntilMs) {
        unseal(sweep);
      }
    }
  }

  Sequencer.Appended pause(Notice.Pause pause) {
    return pauses.addOnce(pause.reason());
  }

  Pauses pauses() {
    return pauses;
  }

  /** Appends the hold. Unless it starts at a TID, it ends every open sweep, and none may start. */
  Sequencer.Appended hold(LedgerRecord.Hold hold) {
    if (hold.fromTid()) {
      return sequencer.append(hold);
    }
    List.copyOf(open.values()).forEach(sweep -> sequencer.append(end(sweep)));
    Sequencer.Appended appended = sequencer.append(hold);
    heldAt = appended.tid();
    return appended;
  }

  Sequencer.Appended rebuild() {
    closeAll();
    return sequencer.append(new Notice.Rebuild());
  }

  void closeAll() {
    List.copyOf(open.values()).forEach(this::close);
  }

  List<Status.Sweep> describe() {
    return open.values().stream()
        .map(
            sweep ->
                new Status.Sweep(
                    sweep.id,
                    sweep.members.size(),
                    loop.millis() - sweep.openedMs,
                    sealed.contains(sweep),
                    false))
        .toList();
  }

  private Outcome condemn(Sweep sweep, IdSet ids) {
    if (ids.contains(Ids.ROOT)) {
      return new Outcome.Refused(Reason.ROOT);
    }
    Optional<Sweep> oldestHolder =
        open.values().stream()
            .filter(other -> other.id != sweep.id && other.members.intersects(ids))
            .min(AGE);
    if (oldestHolder.isPresent()) {
      boolean older = AGE.compare(oldestHolder.get(), sweep) < 0;
      return new Outcome.Refused(older ? Reason.OLDER_HOLDS : Reason.YOUNGER_HOLDS);
    }
    unseal(sweep); // A seal vouches only for the members that it has covered from its start.
    open.put(sweep.id, sweep);
    sweep.members.addAll(ids);
    ids.forEachBlock(id -> sweep.partitions.set(state.topology().partitionOf(id)));
    return log(sweep, new SweepRecord.Condemn(sweep.id, ids));
  }

  private Outcome seal(Sweep sweep, long approval) {
    if (!state.sweepTerms().allows(approval, sweep.members.size())) {
      return new Outcome.Refused(Reason.AWAITS_APPROVAL);
    }
    sweep.sealUntilMs = loop.millis() + SweepStep.SEAL_MS;
    sealed.add(sweep);
    Sequencer.Appended seal = append(sweep, new SweepRecord.Seal(sweep.id));
    sweep.sealTid = seal.tid();
    return new Outcome.Accepted(seal.await());
  }

  private Outcome spare(Sweep sweep, IdSet ids) {
    sweep.members.removeAll(ids);
    wakeCommits();
    return log(sweep, new SweepRecord.Spare(sweep.id, ids));
  }

  private Outcome execute(Sweep sweep, SweepStep.Execute execute) {
    if (!sealed.contains(sweep)) {
      return new Outcome.Refused(Reason.NOT_SEALED);
    }
    if (execute.horizon() > state.clock().time().floor()) {
      return new Outcome.Refused(Reason.HORIZON_ABOVE_FLOOR);
    }
    Optional<String> breach = breach(sweep, execute);
    if (breach.isPresent()) {
      String reason = "the ledger stopped a sweep, which deleted nothing: " + breach.get();
      sequencer.append(new LedgerRecord.IndexFault(sequencer.newest(), reason, false));
      pauses.addOnce(reason).await();
      return new Outcome.Refused(Reason.PAUSED);
    }
    recent.reclaimed(sweep.members);
    close(sweep);
    return log(
        sweep,
        new SweepRecord.Execute(
            sweep.id, sweep.members.size(), execute.bytes(), sweep.partitions.stream().toArray()));
  }

  /** The safety rule vouches only for the set that it saw, and only up to the seal that it saw. */
  private static Optional<String> breach(Sweep sweep, SweepStep.Execute execute) {
    if (execute.objects() != sweep.members.size()) {
      return Optional.of(
          "it checked " + execute.objects() + " objects, and holds " + sweep.members.size());
    }
    return execute.evidenceAt() < sweep.sealTid
        ? Optional.of("its evidence is older than its seal")
        : Optional.empty();
  }

  private SweepRecord end(Sweep sweep) {
    close(sweep);
    return new SweepRecord.End(sweep.id, sweep.partitions.stream().toArray());
  }

  private void close(Sweep sweep) {
    unseal(sweep);
    open.remove(sweep.id);
  }

  private void unseal(Sweep sweep) {
    if (sealed.remove(sweep)) {
      wakeCommits();
    }
  }

  private void wakeCommits() {
    sealChange.complete(true);
    sealChange = new Promise<>();
  }

  private Outcome log(Sweep sweep, SweepRecord record) {
    return new Outcome.Accepted(append(sweep, record).await());
  }

  private Sequencer.Appended append(Sweep sweep, SweepRecord record) {
    Sequencer.Appended appended = sequencer.append(record);
    sweep.lastTid = appended.tid();
    return appended;
  }
}
