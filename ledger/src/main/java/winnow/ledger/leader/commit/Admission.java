package winnow.ledger.leader.commit;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.ledger.CommitCalls;
import winnow.ledger.CommitCalls.Ground;
import winnow.ledger.CommitCalls.Propose;
import winnow.ledger.CommitCalls.Verdict;
import winnow.ledger.CommitMemory;
import winnow.ledger.PrepareCalls.Prepare;
import winnow.ledger.leader.Sequencer;
import winnow.ledger.leader.reclaim.OpenSweeps;
import winnow.ledger.overload.Throttle;
import winnow.ledger.state.LedgerState;
import winnow.ledger.state.PreparedRecords;
import winnow.ledger.state.RecentRequests;
import winnow.model.IdSet;
import winnow.model.log.Commit;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LogRecord;
import winnow.model.log.RequestKey;
import winnow.model.log.Write;
import winnow.model.message.Request;
import winnow.model.message.RequestIds;
import winnow.runtime.Loop;
import winnow.runtime.Unavailable;

/**
 * Admits commits and prepared transactions to the log. Nothing waits between the last check and the
 * append: whatever had to wait is checked again from the top.
 */
public final class Admission {

  private static final List<Ground> GROUNDS = List.of(Ground.values());

  /** Less than the margin by which a request id outlives its ten minutes. */
  private static final long RENEW_MS = 2_000;

  private record RequestId(long high, long low) {}

  private final Loop loop;
  private final Sequencer sequencer;
  private final LedgerState state;
  private final RecentChanges recent;
  private final OpenSweeps sweeps;
  private final Backpressure backpressure;
  private final Throttle throttle;
  private final LockHolders holders;
  private final WaitingRoom waitingRoom;
  private final LongSupplier clockMs;
  private final DropWatches drops;
  private final RequestHorizon horizon;
  private final UnusedIds unusedIds = new UnusedIds();
  private final Set<RequestId> inFlight = new HashSet<>();
  private final Set<RequestKey> justRefused = new HashSet<>();
  private long justRefusedSinceMs;
  private long nextId;
  private boolean importing;

  /** What was validated at or before this TID saw the stores before an import ended. */
  private long staleThrough;

  public Admission(
      Loop loop,
      Sequencer sequencer,
      LedgerState state,
      RecentChanges recent,
      OpenSweeps sweeps,
      Backpressure backpressure,
      Throttle throttle,
      LockHolders holders,
      LongSupplier clockMs) {
    this.holders = holders;
    this.throttle = throttle;
    this.clockMs = clockMs;
    this.loop = loop;
    this.sequencer = sequencer;
    this.state = state;
    this.recent = recent;
    this.sweeps = sweeps;
    this.backpressure = backpressure;
    drops = new DropWatches(sequencer);
    horizon = new RequestHorizon(sequencer, state);
    waitingRoom = new WaitingRoom(loop, backpressure::heapBytes);
    importing = state.lastImport().open();
    justRefusedSinceMs = loop.millis();
  }

  public RequestHorizon horizon() {
    return horizon;
  }

  /** Stops taking commits for an import, unless it has taken any but the root's, or given ids. */
  public boolean closeIfNew() {
    importing =
        state.totals().commits() == 1 && inFlight.isEmpty() && holders.isEmpty() && nextId == 0;
    return importing;
  }

  public void reopen(long baseTid, long nextImportedId) {
    importing = false;
    staleThrough = baseTid - 1;
    nextId = Math.max(nextId, nextImportedId);
  }

  /** Until an import is whole, nothing may build on the stores' state or look at it. */
  public void refuseWhileImporting() {
    if (importing) {
      throw new Unavailable(state.lastImport().describeOpen());
    }
  }

  /** An import changes objects without a record for each. A store at this position has them all. */
  public long importedBy(long end) {
    return importing ? end : Math.min(end, staleThrough + 1);
  }

  public CommitCalls.Allocated allocate(CommitCalls.Allocate request) {
    refuseWhileImporting();
    long first = Math.max(nextId, state.nextId());
    nextId = first + request.count();
    unusedIds.given(first, request.count());
    sequencer.append(new LedgerRecord.Allocate(nextId)).await();
    return new CommitCalls.Allocated(first);
  }

  public Request.Done watch(CommitCalls.Watch request) {
    recent.watch(request, loop.millis(), backpressure.heapBytes());
    return new Request.Done();
  }

  public Request.Done keepLinked(CommitCalls.KeepLinked request) {
    refuseWhileImporting();
    backpressure.refusedLinks().keep(request);
    return new Request.Done();
  }

  public Verdict propose(Propose proposal) {
    return backpressure.withinMemory(proposal, () -> decideInTurn(proposal, null));
  }

  public Verdict relink(CommitCalls.Relink request, Supplier<IdSet> droppedInTheLog) {
    Propose proposal = request.proposal();
    return backpressure.withinMemory(
        proposal,
        () ->
            drops.watch(
                request.references(), droppedInTheLog, dropped -> decide(proposal, null, dropped)));
  }

  public Verdict prepare(Prepare request) {
    long weight =
        CommitMemory.weigh(request.proposal()) + (long) Long.BYTES * request.kept().length;
    return backpressure.withinMemory(weight, () -> decideInTurn(request.proposal(), request));
  }

  /**
   * Overload slows no rescue, and no request that others wait for because it has its locks. One
   * that is out of date writes nothing, and learns that at once.
   */
  private boolean needsNoTurn(Propose request) {
    return request.byOperator()
        || holders.hasLocks(request.commit().request())
        || !stillValid(request);
  }

  private Verdict decideInTurn(Propose proposal, @Nullable Prepare prepare) {
    return throttle.inTurn(
        proposal.commit().writes().size(),
        () -> needsNoTurn(proposal),
        () -> LockAttempt.weightWhileWaiting(proposal, prepare),
        () -> decide(proposal, prepare, new IdSet()));
  }

  /**
   * Commits the proposal, or with {@code prepare} prepares it.
   *
   * @param dropped must be empty at the end, and may grow meanwhile
   */
  private Verdict decide(Propose proposal, @Nullable Prepare prepare, IdSet dropped) {
    String delay = backpressure.awaitTurn(proposal);
    if (!delay.isEmpty()) {
      return new CommitCalls.Overloaded(delay);
    }
    RequestKey key = proposal.commit().request();
    RecentRequests.Lookup earlier = state.requests().lookUp(key);
    RecentRequests.Lookup refusal = state.requests().lookUp(key.ofRefusal());
    BooleanSupplier mayPass = () -> isNew(key, earlier) && isUnused(key.ofRefusal(), refusal);
    LockAttempt locks = new LockAttempt(holders, waitingRoom, proposal, prepare);
    try {
      do {
        sweeps.awaitUnsealed(proposal);
      } while ((prepare != null && sweeps.awaitSealChange(prepare.kept()))
          || earlier.readRows(loop)
          || refusal.readRows(loop)
          || (mayPass.getAsBoolean() && locks.await(() -> stillValid(proposal))));
    } finally {
      locks.leaveAfterThisTurn(loop);
    }
    refuseWhileImporting();
    if (!isNew(key, earlier)) {
      return recall(key, earlier);
    }
    if (horizon.hasPassed(proposal.after())) {
      return refusing(key, false, Ground.TOO_OLD, new CommitCalls.RefusedBefore(Ground.TOO_OLD));
    }
    boolean undated =
        proposal.after() == 0 && (prepare == null || RequestIds.dateOf(prepare.requestId()) == 0);

    if (!dropped.isEmpty()) {
      return new CommitCalls.DroppedSince(dropped.copy());
    }
    if (locks.isCrowdedOut()) {
      return new CommitCalls.Overloaded(
          "an object is locked, and the ledger has no memory for more requests that wait");
    }
    if (locks.areDenied() && (locks.areKept() || stillValid(proposal))) {
      if (proposal.byOperator()) {
        // Its repeats have the same id and content, so a final refusal would outlast the lock.
        return new CommitCalls.Overloaded(
            "object %d is locked by a transaction, which the status lists and 'winnow abort' ends"
                .formatted(locks.claim().awaitedIds()[0]));
      }
      return refusing(
          key, undated, Ground.LOCKED, new CommitCalls.Locked(locks.claim().awaitedIds()));
    }
    if (!stillValid(proposal)) {
      if (mayPass.getAsBoolean()) {
        locks.keepIfAsked(clockMs.getAsLong());
      }
      return recall(key, earlier);
    }
    if (prepare != null && refusal.known() == null) {
      horizon.noteValid(key);
    }
    String excess = backpressure.excess(proposal);
    if (!excess.isEmpty()) {
      return refusing(key, undated, Ground.TOO_LARGE, new CommitCalls.TooLarge(excess));
    }
    RecentRequests.Known refused = refusal.known();
    if (refused != null) {
      return refusingAgain(key, undated, refused);
    }
    if (inFlight.contains(idOf(key.ofRefusal()))) {
      return recall(key, earlier);
    }

    if (proposal.commit().isInParts() && !holders.hasValidated(proposal.commit())) {
      return new CommitCalls.Overloaded("the transaction lost its locks while it was validated");
    }
    String objection = backpressure.objectionTo(proposal);
    if (!objection.isEmpty()) {
      if (backpressure.lacksDiskRoomFor(proposal)) {
        // Locks that it has kept would hold up the commits that make room.
        holders.end(key);
        return backpressure.refusedLinks().refusalOf(proposal, objection);
      }
      return new CommitCalls.Overloaded(objection);
    }
    if (prepare != null) {
      return admitPrepared(prepare, locks.claim());
    }
    backpressure.admitLists(proposal);
    return admit(proposal.commit());
  }

  /** Whether nothing has been committed, prepared or aborted under this request's id. */
  boolean isNew(RequestKey key, RecentRequests.Lookup earlier) {
    return isUnused(key, earlier) && holders.find(key).isEmpty();
  }

  /** Whether the log has no outcome under this key, nor is about to. */
  boolean isUnused(RequestKey key, RecentRequests.Lookup earlier) {
    return !inFlight.contains(idOf(key)) && earlier.known() == null;
  }

  /** Whether the request id is prepared, or an outcome for it is on its way into the log. */
  boolean isBeingDecided(RequestKey key) {
    return inFlight.contains(idOf(key)) || holders.find(key).isPresent();
  }

  private Verdict admitPrepared(Prepare request, Locks.Claim claim) {
    Propose proposal = request.proposal();
    long nowMs = clockMs.getAsLong();
    var record =
        new LedgerRecord.Prepared(
            request.requestId(),
            proposal.commit(),
            proposal.expected(),
            request.kept(),
            nowMs,
            nowMs + request.lease().ms(),
            1 + EditedLists.wholeBytes(proposal),
            state.staged().namesOf(proposal.commit().request()));
    if (!holders.add(record, claim)) {
      return new CommitCalls.Overloaded(
          "the ledger has no memory for more prepared transactions of this size");
    }
    backpressure.prepared(proposal);
    sequencer.append(record).await();
    return new CommitCalls.Leased(Math.max(1, record.untilMs() - clockMs.getAsLong()));
  }

  /** Appends an abort, for a request id that {@link #isUnused}. */
  void abort(RequestKey key, long after) {
    boolean certain = horizon.hasNeverCommitted(key, after);
    boolean lasts = certain && after == 0;
    appendInFlight(key, new LedgerRecord.Aborted(certain ? key : key.inDoubt(), lasts));
    holders.end(key);
  }

  /**
   * In a fiber. An abort from before cluster version 5 must last once it has been repeated since.
   */
  void makeLast(RequestKey key, RecentRequests.@Nullable Known known) {
    if (known != null && known.isPassingAbort()) {
      sequencer.append(new LedgerRecord.Aborted(key, true)).await();
    }
  }

  /** In a fiber. An attempt that was admitted first still counts, and is found by the recall. */
  public Verdict refuse(CommitCalls.Refuse request) {
    String delay = backpressure.awaitTurn();
    if (!delay.isEmpty()) {
      return new CommitCalls.Overloaded(delay);
    }
    RequestKey key = request.request();
    if (request.ground() == Ground.ID_REUSED) {
      // It rests on no store's word, so it holds in any term.
      logRefusal(key, request.undated(), Ground.ID_REUSED);
      sequencer.confirm();
    } else if (request.term() == state.topology().term()) {
      logRefusal(key, request.undated(), request.ground(), request.atFault());
    }
    return recall(key);
  }

  /** In a fiber. */
  Verdict refusing(RequestKey key, boolean undated, Ground ground, Verdict verdict) {
    switch (verdict) {
      case CommitCalls.Locked locked -> logRefusal(key, undated, ground, locked.ids());
      case CommitCalls.RefusedBefore before -> logRefusal(key, undated, ground, before.atFault());
      default -> logRefusal(key, undated, ground);
    }
    sequencer.confirm();
    return verdict;
  }

  /** In a fiber. Each refusal binds for ten minutes of its own, so a repeat is logged again. */
  private void logRefusal(RequestKey key, boolean undated, Ground ground, long... atFault) {
    if (loop.millis() - justRefusedSinceMs >= RENEW_MS) {
      justRefused.clear();
      justRefusedSinceMs = loop.millis();
    }
    boolean lasts = undated && ground != Ground.TOO_OLD;
    if (justRefused.add(key)) {
      int named = Math.min(1, atFault.length);
      appendInFlight(
          key.ofRefusal(),
          new LedgerRecord.Refused(
              key, GROUNDS.indexOf(ground), Arrays.copyOf(atFault, named), lasts));
    }
    if (lasts) {
      markId(key, ground);
    }
  }

  /**
   * In a fiber. Other content may commit under a refused request's id, so the log notes the id's
   * first refusal. No late copy can then vouch for the time since.
   */
  private void markId(RequestKey key, Ground ground) {
    RequestKey id = key.withoutContent();
    RecentRequests.Lookup mark = state.requests().lookUp(id.ofRefusal());
    RecentRequests.Lookup earlier = state.requests().lookUp(id);
    do {
      mark.readRows(loop);
    } while (earlier.readRows(loop));
    if (isUnused(id.ofRefusal(), mark)) {
      Ground noted = isUnused(id, earlier) ? ground : Ground.ID_REUSED;
      appendInFlight(
          id.ofRefusal(), new LedgerRecord.Refused(id, GROUNDS.indexOf(noted), new long[0], true));
    }
  }

  /** Whether the request has committed, once every copy that was admitted before this call has. */
  public Verdict recall(RequestKey key) {
    // A request that has gone out of date does not come back for its locks.
    waitingRoom.giveUpPlace(key);

    RecentRequests.Lookup earlier = state.requests().lookUp(key);
    earlier.readRows(loop);
    return recall(key, earlier);
  }

  /** The same for a request that was first sent after this TID. */
  public Verdict recall(RequestKey key, long after) {
    Verdict verdict = recall(key);

    return verdict instanceof CommitCalls.NotCommitted && horizon.hasPassed(after)
        ? new CommitCalls.RefusedBefore(Ground.TOO_OLD)
        : verdict;
  }

  private Verdict recall(RequestKey key, RecentRequests.Lookup earlier) {
    if (earlier.known() == null) {
      sequencer.confirm();
      earlier.readRows(loop);
    }
    RecentRequests.Known known = earlier.known();
    if (known == null) {
      return state
          .prepared()
          .find(key)
          .map(open -> asPrepared(key, open))
          .orElseGet(
              () ->
                  new CommitCalls.NotCommitted(
                      state.newest(), unusedIds.knownFrom(state.nextId())));
    }
    if (known.aborted()) {
      return known.content() == key.inDoubt().content()
          ? new CommitCalls.RefusedBefore(Ground.TOO_OLD)
          : new CommitCalls.Aborted();
    }
    return known.content() == key.content()
        ? new CommitCalls.Committed(known.tid())
        : new CommitCalls.IdReused(known.tid());
  }

  private static Verdict asPrepared(RequestKey key, PreparedRecords.Open open) {
    return open.record().commit().request().equals(key)
        ? new CommitCalls.PreparedBefore()
        : new CommitCalls.IdReused(open.tid());
  }

  /** In a fiber: the refusal that the log has for this very request, given again. */
  Optional<Verdict> repeatRefusal(RequestKey key, boolean undated) {
    RecentRequests.Lookup refusal = state.requests().lookUp(key.ofRefusal());
    refusal.readRows(loop);
    return Optional.ofNullable(refusal.known()).map(known -> refusingAgain(key, undated, known));
  }

  private Verdict refusingAgain(RequestKey key, boolean undated, RecentRequests.Known refused) {
    Ground ground = GROUNDS.get((int) refused.content());
    return refusing(key, undated, ground, new CommitCalls.RefusedBefore(ground, refused.atFault()));
  }

  boolean stillValid(Propose proposal) {
    for (Write write : proposal.commit().writes()) {
      if (write.id() >= state.nextId()) {
        return false;
      }
    }

    return proposal.term() == state.topology().term()
        && proposal.validatedAt() > staleThrough
        && (!proposal.presumesCreates() || unusedIds.hasAllCreatedBy(proposal.commit()))
        && recent.stillValid(proposal);
  }

  /** In a fiber. The commit must be valid, and have its locks. */
  Verdict admit(Commit commit) {
    Sequencer.Appended appended = appendInFlight(commit.request(), commit);
    backpressure.admitted(commit);
    Supplier<Commit> whole =
        () -> commit.isInParts() ? state.staged().withGraph(appended.tid(), commit) : commit;
    drops.admitted(appended.tid(), whole);
    if (commit.isInParts()) {
      IdSet written = holders.setsOf(commit.request()).written();
      written.forEach(unusedIds::written);
      recent.written(written, appended.tid());
    }
    unusedIds.admitted(commit);
    for (Write write : commit.writes()) {
      recent.written(write, appended.tid());
    }
    holders.end(commit.request());
    return new CommitCalls.Committed(appended.await());
  }

  /** The key is in flight until the state has it. */
  private Sequencer.Appended appendInFlight(RequestKey key, LogRecord record) {
    Sequencer.Appended appended = sequencer.append(record);
    waitingRoom.giveUpPlace(key);
    RequestId id = idOf(key);
    inFlight.add(id);
    appended.durable().whenDone(() -> inFlight.remove(id));
    return appended;
  }

  private static RequestId idOf(RequestKey key) {
    return new RequestId(key.high(), key.low());
  }
}
