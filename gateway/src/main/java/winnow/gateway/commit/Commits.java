package winnow.gateway.commit;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.gateway.GatewayTuning;
import winnow.gateway.NewestPosition;
import winnow.gateway.RecentReadCache.Sighting;
import winnow.gateway.Refusal;
import winnow.gateway.RequestChecks;
import winnow.gateway.StallWatch;
import winnow.gateway.read.SnapshotReads;
import winnow.ledger.CommitCalls;
import winnow.ledger.CommitCalls.Ground;
import winnow.ledger.CommitMemory;
import winnow.ledger.PrepareCalls;
import winnow.model.Position;
import winnow.model.log.RequestKey;
import winnow.model.message.Api;
import winnow.model.message.LedgerCalls.Newest;
import winnow.model.message.Request;
import winnow.model.message.RequestIds;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Unavailable;

/** Takes a commit through validation and the ledger, validating again as often as it must. */
public final class Commits {
  /** A larger commit gains little by one round trip, and would lose much by a second attempt. */
  private static final int MAX_WRITES_PRESUMED = 1_000;

  /**
   * Half the time for which the ledger knows a request id. An attempt that a frozen gateway has
   * held for longer may have been repeated and forgotten, and an edit would then be made twice.
   */
  private static final long LONGEST_HOLD_MS = 300_000;

  /** These leave the outcome open, or come from a ledger that knows the request id. */
  private static final Set<Refusal.Code> NEED_NO_PROOF =
      Set.of(Refusal.Code.UNAVAILABLE, Refusal.Code.FORGOTTEN, Refusal.Code.EXPIRED);

  private final Loop loop;
  private final Cluster cluster;
  private final NewestPosition newestPosition;
  private final KnownHeads known;
  private final ReplacedRefs replacedRefs;
  private final GatewayTuning tuning;
  private final StallWatch stalls;
  private final LateCopyCheck lateCopies;
  private final RefusedLinkReport refusedLinks;

  /** The leader last said that it cannot tell whether a lower id is unused. */
  private long idsKnownFrom;

  public Commits(
      Loop loop,
      Cluster cluster,
      NewestPosition newestPosition,
      KnownHeads known,
      ReplacedRefs replacedRefs,
      StallWatch stalls,
      SnapshotReads reads,
      GatewayTuning tuning) {
    this.replacedRefs = replacedRefs;
    this.loop = loop;
    this.cluster = cluster;
    this.newestPosition = newestPosition;
    this.known = known;
    this.tuning = tuning;
    this.stalls = stalls;
    lateCopies = new LateCopyCheck(cluster, newestPosition, reads);
    refusedLinks = new RefusedLinkReport(loop, cluster, newestPosition);
  }

  LateCopyCheck lateCopies() {
    return lateCopies;
  }

  public long commit(Api.Transaction transaction, Purpose purpose) {
    long sentMs = stalls.earliestSentInOneStallMs();
    RequestChecks.checkCommit(transaction);
    return ((Api.Finished) submit(transaction, purpose, ContentHash.keyOf(transaction), sentMs))
        .tid();
  }

  public Api.Vote prepare(Api.Transaction transaction, Api.Lease lease) {
    RequestChecks.checkLease(lease.ms());
    long sentMs = stalls.earliestSentInOneStallMs();
    RequestChecks.checkCommit(transaction);
    RequestKey key = ContentHash.keyOf(transaction);
    return prepare(
        key,
        RequestIds.dateOf(transaction),
        lease,
        () -> submit(transaction, new Purpose.Prepare(transaction, lease, false), key, sentMs));
  }

  /** Asks the ledger first, so that a renewal needs no store. Only a new request is validated. */
  Api.Vote prepare(RequestKey key, long after, Api.Lease lease, Supplier<Api.Vote> ifNew) {
    try {
      var earlier = verdict(new PrepareCalls.Renew(key, lease.ms(), after), key, after);
      return earlier instanceof CommitCalls.NotCommitted ? ifNew.get() : voteFor(earlier);
    } catch (Refusal refusal) {
      if (lease.keepLocks()) {
        cluster.askLedger(new PrepareCalls.Unlock(key));
      }
      throw refusal;
    }
  }

  public void keep(long[] ids) {
    RequestChecks.checkKept(ids);
    refusedLinks.keep(ids);
  }

  public void checkDated(Api.Transaction transaction) {
    checkDated(
        transaction,
        () -> {
          RequestChecks.checkCommit(transaction);
          return ContentHash.keyOf(transaction);
        });
  }

  /**
   * Only a date stops a late copy of edits with no write. Release 0.3.0 asks for none, so an
   * attempt from before an upgrade may have an outcome.
   */
  void checkDated(Api.Transaction whole, Supplier<RequestKey> keyOfWhole) {
    boolean onlyEdits = whole.writes().isEmpty() && !whole.edits().isEmpty();
    if (!onlyEdits || RequestIds.dateOf(whole) != 0) {
      return;
    }
    RequestKey key = keyOfWhole.get();
    // A refusal waits for slow stores, which a renewal must not.
    if (cluster.askLedger(new CommitCalls.Recall(key)) instanceof CommitCalls.PreparedBefore) {
      return;
    }
    long term = cluster.topology().term();
    switch (cluster.askLedger(new CommitCalls.Refuse(key, Ground.ID_NOT_GIVEN, term, false))) {
      case CommitCalls.Committed _, CommitCalls.PreparedBefore _ -> {}
      case CommitCalls.NotCommitted open when open.newest().term() == term ->
          throw new Refusal(
              Refusal.Code.INVALID,
              "a request with edits and no writes needs \"after\", so that a late copy of it cannot be made again. Read no ids, and send that reply's tid as \"after\" with every attempt, under a new requestId. If you first sent this request before an upgrade from 0.3.0, it may have committed then, so read its objects first");
      case CommitCalls.Verdict other -> throw failureFor(other);
    }
  }

  static Api.Vote voteFor(CommitCalls.Verdict verdict) {
    return switch (verdict) {
      case CommitCalls.Committed(long tid) -> new Api.Finished(tid);
      case CommitCalls.Leased(long remainingMs) -> new Api.Prepared(remainingMs);
      default -> throw failureFor(verdict);
    };
  }

  public long finish(String requestId, long recovery) {

    RequestKey key = keyOf(requestId);
    long after = RequestIds.dateOf(requestId);
    var finish = new PrepareCalls.Finish(key, after, recovery);
    return end(cluster.askLedger(finish), key, after).orElseThrow(Refusal::expired);
  }

  public OptionalLong abort(String requestId) {
    return abort(requestId, RequestIds.dateOf(requestId));
  }

  public OptionalLong abort(String requestId, long after) {
    RequestKey key = keyOf(requestId);
    return end(cluster.askLedger(new PrepareCalls.Abort(key, after)), key, after);
  }

  /** The TID at which the request id has committed, or nothing if it is aborted. */
  private OptionalLong end(CommitCalls.Verdict answer, RequestKey key, long after) {
    CommitCalls.Verdict verdict = lateCopies.withDate(answer, key, after);
    OptionalLong tid = tidIn(verdict);
    if (tid.isEmpty() && !(verdict instanceof CommitCalls.Aborted)) {
      throw failureFor(verdict);
    }
    tid.ifPresent(newestPosition::heardOf);
    return tid;
  }

  /** The transaction must have passed the checks that need no state. */
  Api.Vote submit(Api.Transaction transaction, Purpose purpose, RequestKey key) {
    return submit(transaction, purpose, key, stalls.earliestSentInOneStallMs());
  }

  private Api.Vote submit(Api.Transaction sent, Purpose purpose, RequestKey key, long sentMs) {
    Api.Vote vote;
    try {
      vote = decide(sent, purpose, key, sentMs);
    } catch (Refusal refusal) {
      if (!NEED_NO_PROOF.contains(refusal.code())) {
        lateCopies.requireNew(sent, key);
      }
      throw refusal;
    }
    if (vote instanceof Api.Conflicts) {
      lateCopies.requireNew(sent, key);
    }
    return vote;
  }

  private Api.Vote decide(Api.Transaction sent, Purpose purpose, RequestKey key, long sentMs) {
    Api.Transaction transaction = sent.sentAfter(RequestIds.dateOf(sent));
    long deadline = loop.millis() + tuning.commitMs();

    Newest fresh = null;
    boolean askedForLocks = false;
    // Only a second validation can refuse, however long the first took.
    for (int pass = 0; pass < 2 || loop.millis() < deadline; pass++) {
      long term = cluster.topology().term();
      Answer outcome = validateAndAsk(transaction, purpose, key, sentMs, fresh, askedForLocks);
      askedForLocks |= outcome.askedForLocks();
      Refusal refusal = outcome.refusal();
      CommitCalls.Verdict verdict = outcome.verdict();
      if (verdict instanceof CommitCalls.PreparedBefore) {
        verdict = verdict(purpose.ifPrepared(key), key, transaction.after());
      }
      switch (verdict) {
        case CommitCalls.Committed committed -> {
          newestPosition.heardOf(committed.tid());
          known.noteWritten(transaction.writes(), new Position(committed.tid(), term));
          return new Api.Finished(committed.tid());
        }
        case CommitCalls.Leased leased -> {
          return new Api.Prepared(leased.remainingMs());
        }
        case CommitCalls.NotCommitted answer -> {
          idsKnownFrom = answer.idsKnownFrom();
          // In another term, what the stores said may be of a history that the ledger has lost.
          if (refusal != null && answer.newest().term() == requireNonNull(fresh).term()) {
            return purpose.ifRefused(refusal);
          }
          fresh = answer.newest();
        }
        default -> throw failureFor(verdict);
      }
    }
    throw new Unavailable("the commit could not be validated in time");
  }

  /** What a client is told of a verdict that has not given it what it asked for. */
  static RuntimeException failureFor(CommitCalls.Verdict verdict) {
    return switch (verdict) {
      case CommitCalls.PreparedBefore _ -> new Unavailable("the transaction is being prepared");
      case CommitCalls.Aborted _ -> Refusal.expired();
      case CommitCalls.Unconfirmed(long recovery) -> Refusal.unconfirmed(recovery);
      case CommitCalls.Locked locked -> Refusal.locked(locked.ids());
      case CommitCalls.DroppedSince dropped ->
          Refusal.naming(
              Refusal.Code.CONFLICT,
              dropped.ids().toArray(),
              "nothing was linked, since these objects may have been detached after the call's ticket was made, and need a new one");
      case CommitCalls.IdReused reused ->
          new Refusal(
              Refusal.Code.INVALID,
              "this requestId was committed or prepared at "
                  + reused.tid()
                  + " with other content; give each commit its own");
      case CommitCalls.RefusedBefore before -> Refusal.repeated(before.ground(), before.atFault());
      case CommitCalls.Overloaded overloaded -> new Unavailable(overloaded.reason());
      case CommitCalls.NoRoomToLink full -> new Unavailable(full.reason());
      case CommitCalls.TooLarge large -> new Refusal(Refusal.Code.TOO_LARGE, large.reason());

      case CommitCalls.Committed _, CommitCalls.Leased _, CommitCalls.NotCommitted _ ->
          new Unavailable("the ledger has not decided the request");
    };
  }

  /** The ledger's verdict, and the fault that a final validation found, if it found one. */
  private record Answer(
      CommitCalls.Verdict verdict, @Nullable Refusal refusal, boolean askedForLocks) {}

  /**
   * The validation is final if {@code fresh} is given, unless it finds a conflict that is to keep
   * locks for which no pass has asked yet.
   */
  private Answer validateAndAsk(
      Api.Transaction transaction,
      Purpose purpose,
      RequestKey key,
      long sentMs,
      @Nullable Newest fresh,
      boolean askedForLocks) {
    Runnable watch =
        () -> {
          // A watch stands for all the objects of its request.
          if (purpose.pieceOf().isEmpty()) {
            cluster.askLedger(new CommitCalls.Watch(key, Validation.expectedIds(transaction)));
          }
        };
    ReplacedRefs.Pass<Answer> pass =
        (maxRefs, keepOnly) -> {
          Refusal refusal = null;
          CommitCalls.Propose proposal = null;
          Request<CommitCalls.Verdict> request;
          try {
            EditedObjects edited =
                EditedObjects.find(
                    loop,
                    cluster,
                    tuning,
                    transaction,
                    fresh == null ? 0 : fresh.position(),
                    ReplacedRefs.editedBytes(maxRefs));
            Api.Transaction resolved = edited.asWrites(transaction, purpose);
            Validation validation =
                fresh == null
                    ? firstValidation(resolved, edited, maxRefs, watch)
                    : finalValidation(resolved, edited, fresh, maxRefs, watch);
            proposal = validation.run(key, edited.premises(), purpose.pieceOf());
            if (!edited.areOfTerm(proposal.term())) {
              throw new Unavailable("the ledger's leader changed");
            }
            long held = CommitMemory.Size.of(proposal.commit()).replaced() + edited.bytes();
            keepOnly.accept(Math.min(maxRefs, held / Long.BYTES));
            request = purpose.ifValid(proposal, validation.growth());
          } catch (Refusal e) {
            if (e.code() == Refusal.Code.TOO_LARGE && maxRefs < Api.MAX_REPLACED_REFS) {
              return Optional.empty();
            }
            keepOnly.accept(0);
            // The fault may be a stale answer, or the work of this very request, sent before.
            Newest finalAt = purpose.keepsLocksAfter(e) && !askedForLocks ? null : fresh;
            refusal = finalAt == null ? null : e;
            request =
                finalAt == null
                    ? purpose.ifDoubted(key, transaction.after(), e)
                    : lastWord(transaction, key, e, finalAt);
          }
          // After this check, a freeze makes the validation too old for the leader.
          if (loop.millis() - sentMs >= LONGEST_HOLD_MS) {
            throw new Unavailable("this gateway has been frozen; send the request again");
          }
          CommitCalls.Verdict verdict = verdict(request, key, transaction.after());
          if (verdict instanceof CommitCalls.NoRoomToLink full && proposal != null) {
            keepOnly.accept(0);
            refusedLinks.send(proposal.commit(), purpose.staged(), full.bytes());
          }
          return Optional.of(new Answer(verdict, refusal, request instanceof PrepareCalls.Prepare));
        };
    return replacedRefs.run(loop, transaction, cluster.topology().partitions(), pass);
  }

  private CommitCalls.Verdict verdict(
      Request<CommitCalls.Verdict> request, RequestKey key, long after) {
    return madeFinal(cluster.askLedger(request), key, after);
  }

  /** The commit that had the id will be forgotten, so a refusal for its reuse is logged too. */
  CommitCalls.Verdict madeFinal(CommitCalls.Verdict verdict, RequestKey key, long after) {
    return lateCopies.withDate(
        verdict instanceof CommitCalls.IdReused
            ? cluster.askLedger(new CommitCalls.Refuse(key, Ground.ID_REUSED, 0, after == 0))
            : verdict,
        key,
        after);
  }

  /**
   * What to ask the ledger before a refusal is given. An earlier attempt may still be on its way,
   * so the ledger must remember a refusal whose ground may pass.
   */
  private Request<CommitCalls.Verdict> lastWord(
      Api.Transaction transaction, RequestKey key, Refusal refusal, Newest fresh) {
    Ground ground =
        switch (refusal.code()) {
          case INVALID -> Ground.ID_NOT_GIVEN;
          case DANGLING_REFERENCE -> Ground.DANGLING_REFERENCE;
          case CONFLICT ->
              expectsVersionAfter(transaction, fresh.position()) ? Ground.FUTURE_VERSION : null;
          // An edited object may shrink, and no version dates this refusal.
          case TOO_LARGE ->
              transaction.edits().isEmpty() && transaction.after() != 0 ? null : Ground.TOO_LARGE;
          case RECLAIMED, SNAPSHOT_TOO_OLD, UNAVAILABLE, EXPIRED, FORGOTTEN -> null;
        };
    return ground == null
        ? new CommitCalls.Recall(key)
        : new CommitCalls.Refuse(
            key, ground, fresh.term(), refusal.ids(), transaction.after() == 0);
  }

  private static boolean expectsVersionAfter(Api.Transaction transaction, long tid) {
    return transaction.writes().stream().anyMatch(put -> put.version() > tid)
        || transaction.checks().stream().anyMatch(check -> check.version() > tid);
  }

  /** In a fiber. */
  public OptionalLong committedAt(String requestId) {
    return tidIn(cluster.askLedger(new CommitCalls.Recall(keyOf(requestId))));
  }

  /** In a fiber. */
  public void refuseAsTooLarge(RequestKey key) {
    long term = cluster.topology().term();
    var verdict = cluster.askLedger(new CommitCalls.Refuse(key, Ground.TOO_LARGE, term, true));
    boolean barred =
        verdict instanceof CommitCalls.Aborted
            || (verdict instanceof CommitCalls.NotCommitted open && open.newest().term() == term);
    if (!barred) {
      throw new Unavailable("the ledger has not taken this gateway's refusal of the request");
    }
  }

  private static OptionalLong tidIn(CommitCalls.Verdict verdict) {
    return switch (verdict) {
      case CommitCalls.Committed(long tid) -> OptionalLong.of(tid);
      case CommitCalls.IdReused(long tid) -> OptionalLong.of(tid);
      default -> OptionalLong.empty();
    };
  }

  /**
   * It takes whatever answers come soonest, so its refusal is not final. It waits only for a store
   * that is behind a version that the client has seen there, which would report a false conflict.
   * It leaves new ids to the leader, which knows those that it gave out.
   */
  private Validation firstValidation(
      Api.Transaction transaction, EditedObjects edited, long maxRefs, Runnable whileSlow) {
    HeadLookup inspector =
        new HeadLookup(
            loop,
            cluster,
            known.sightings(),
            maxRefs,
            tuning,
            version -> Math.min(version, newestPosition.known()),
            id -> edited.sightingOr(id, known.recent(id)),
            whileSlow);
    boolean presumesCreates =
        transaction.writes().size() <= MAX_WRITES_PRESUMED
            && transaction.writes().stream()
                .allMatch(put -> put.version() != 0 || put.id() >= idsKnownFrom);
    return new Validation(inspector, transaction, Long.MAX_VALUE, presumesCreates, tuning);
  }

  private Validation finalValidation(
      Api.Transaction transaction,
      EditedObjects edited,
      Newest fresh,
      long maxRefs,
      Runnable whileSlow) {
    LongFunction<@Nullable Sighting> current = known.since(fresh, transaction);
    HeadLookup inspector =
        new HeadLookup(
            loop,
            cluster,
            known.sightings(),
            maxRefs,
            tuning,
            _ -> fresh.position(),
            id -> edited.sightingOr(id, current.apply(id)),
            whileSlow);
    return new Validation(inspector, transaction, fresh.nextId(), false, tuning);
  }

  /** For a question about the request id, whatever its content. */
  private static RequestKey keyOf(String requestId) {
    RequestChecks.checkRequestId(requestId);
    return ContentHash.keyOf(new Api.Transaction(requestId, List.of(), List.of())).withoutContent();
  }
}
