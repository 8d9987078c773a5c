package winnow.ledger.leader;

import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import winnow.ledger.BackupCalls;
import winnow.ledger.CommitCalls;
import winnow.ledger.Founding;
import winnow.ledger.ImportCalls;
import winnow.ledger.News;
import winnow.ledger.PartCalls;
import winnow.ledger.PrepareCalls;
import winnow.ledger.StandbyCalls;
import winnow.ledger.leader.commit.Admission;
import winnow.ledger.leader.commit.Backpressure;
import winnow.ledger.leader.commit.GraphRoom;
import winnow.ledger.leader.commit.LaterMembers;
import winnow.ledger.leader.commit.LeasePauses;
import winnow.ledger.leader.commit.LockHolders;
import winnow.ledger.leader.commit.Locks;
import winnow.ledger.leader.commit.PartValidation;
import winnow.ledger.leader.commit.PreparedOutcomes;
import winnow.ledger.leader.commit.RecentChanges;
import winnow.ledger.leader.commit.Staging;
import winnow.ledger.leader.commit.StoreWitnesses;
import winnow.ledger.leader.reclaim.AwaitedApprovals;
import winnow.ledger.leader.reclaim.DetachWatch;
import winnow.ledger.leader.reclaim.LostIndexWatch;
import winnow.ledger.leader.reclaim.OpenSweeps;
import winnow.ledger.leader.reclaim.SealWaits;
import winnow.ledger.leader.reclaim.WrongIndexWatch;
import winnow.ledger.leader.status.IncarnationCheck;
import winnow.ledger.leader.status.Lags;
import winnow.ledger.leader.status.StatusReport;
import winnow.ledger.leader.status.StatusTurns;
import winnow.ledger.leader.window.MemberClocks;
import winnow.ledger.leader.window.RelinkWatch;
import winnow.ledger.leader.window.TimeAnswers;
import winnow.ledger.leader.window.Timekeeper;
import winnow.ledger.overload.OverloadTuning;
import winnow.ledger.overload.Throttle;
import winnow.ledger.placement.LogPatience;
import winnow.ledger.placement.NodeReports;
import winnow.ledger.state.LedgerState;
import winnow.model.IdSet;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.message.BuildCalls;
import winnow.model.message.DetachCalls;
import winnow.model.message.Heartbeat;
import winnow.model.message.LedgerCalls;
import winnow.model.message.LimitCalls;
import winnow.model.message.Order;
import winnow.model.message.ReachCalls;
import winnow.model.message.Request;
import winnow.model.message.Safeguards;
import winnow.model.message.Status;
import winnow.model.message.SweepStep;
import winnow.model.message.TokenCalls;
import winnow.model.message.UndoCalls;
import winnow.replica.Peers;
import winnow.replica.routing.RoutingCalls;
import winnow.runtime.Addressing;
import winnow.runtime.Consensus;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Unavailable;

/** The ledger's leader for one term. It starts with no memory but the replayed state. */
public final class Leader {
  private static final long CUT_EVERY_MS = 1_000;

  private final Loop loop;
  private final StatusTurns<Status> statusTurns;
  private final Sequencer sequencer;
  private final LedgerState state;
  private final Peers peers;
  private final NodeReports roster;
  private final IncarnationCheck incarnationCheck;
  private final OpenSweeps sweeps;
  private final LaterMembers later;
  private final StoreWitnesses witnesses;
  private final Admission admission;
  private final LockHolders holders;
  private final PreparedOutcomes prepared;
  private final Staging staging;
  private final PartValidation parts;
  private final NewsRing news;
  private final LeadershipCheck leadership;
  private final ReadAnswers reads;
  private final ClusterController controller;
  private final Lags lags;
  private final RelinkWatch relinks;
  private final Timekeeper timekeeper;
  private final AwaitedApprovals approvals;
  private final DetachWatch detaches;
  private final TokenExpiry expiry;
  private final Orders orders;
  private final MemberChanges members;
  private final Submissions submissions;
  private final TimeAnswers times;
  private final Imports imports;
  private final StandbyReplay standby;
  private final Backups backups;
  private final LostHistoryDetector histories;
  private final Sequencer.Appended firstRecord;

  /** Passes each request to whichever leader the member has at the time. */
  public static void serve(Network network, Addressing addressing, Supplier<Leader> current) {
    Router router = new Router(network, addressing, current);
    router.serveIfVouched(
        CommitCalls.Propose.class, (it, proposal) -> it.admission.propose(proposal));
    router.serveIfVouched(
        CommitCalls.Recall.class,
        (it, recall) -> it.admission.recall(recall.request(), recall.after()));
    router.serveIfVouched(CommitCalls.Refuse.class, (it, request) -> it.admission.refuse(request));
    router.serveIfVouched(CommitCalls.Watch.class, (it, request) -> it.admission.watch(request));
    router.serveIfVouched(
        CommitCalls.KeepLinked.class, (it, call) -> it.admission.keepLinked(call));
    router.serveIfVouched(
        CommitCalls.Allocate.class, (it, request) -> it.admission.allocate(request));
    router.serveIfVouched(
        PrepareCalls.Prepare.class, (it, request) -> it.admission.prepare(request));
    router.serveIfVouched(PrepareCalls.Renew.class, (it, request) -> it.prepared.renew(request));
    router.serveIfVouched(PrepareCalls.Finish.class, (it, call) -> it.prepared.finish(call));
    router.serveIfVouched(
        PrepareCalls.Abort.class, (it, call) -> it.prepared.abort(call.request(), call.after()));
    router.serveIfVouched(
        PrepareCalls.Unlock.class, (it, call) -> it.prepared.unlock(call.request()));
    router.serveIfVouched(PartCalls.Stage.class, (it, call) -> it.staging.stage(call));
    router.serveIfVouched(PartCalls.Lock.class, (it, call) -> it.parts.lock(call));
    router.serveIfVouched(PartCalls.GetProgress.class, (it, call) -> it.parts.progress(call));
    router.serveIfVouched(PartCalls.Validate.class, (it, call) -> it.parts.validated(call));
    router.serveIfVouched(PartCalls.Gather.class, (it, call) -> it.staging.gather(call));
    router.serveIfVouched(
        CommitCalls.GetChanges.class, (it, request) -> it.reads.changes(request.ids()));
    router.serveIfVouched(
        CommitCalls.GetUnproven.class, (it, request) -> it.reads.unproven(request));
    router.serveIfVouched(
        CommitCalls.GetReclaimed.class, (it, request) -> it.reads.reclaimed(request));
    router.serve(LedgerCalls.CountKeepers.class, (it, call) -> it.holders.keepersOf(call.sweep()));
    router.serve(LedgerCalls.GetNewest.class, (it, _) -> it.reads.newest());
    router.serve(LedgerCalls.GetWindows.class, (it, request) -> it.times.windows(request));
    router.serve(ReachCalls.Report.class, (it, report) -> it.relinks.hear(report));
    router.serve(LedgerCalls.GetAge.class, (it, request) -> it.times.age(request));
    router.serve(LedgerCalls.GetMoment.class, (it, request) -> it.times.moment(request));
    router.serve(LedgerCalls.Submit.class, (it, request) -> it.submissions.submit(request));
    router.serve(BuildCalls.GetAttempt.class, (it, _) -> it.submissions.attempt());
    router.serve(BuildCalls.GetBuild.class, (it, request) -> it.submissions.build(request));
    router.serve(LedgerCalls.MarkWholeIndex.class, (it, _) -> it.submissions.markWholeIndex());
    router.serveAnyone(LedgerCalls.Heartbeats.class, Leader::hear);
    router.serveAnyone(
        RoutingCalls.GetElection.class,
        (it, _) ->
            new RoutingCalls.Election(it.state.topology().term(), it.members.present().size()));
    router.serve(LedgerCalls.Verify.class, (it, request) -> it.histories.verify(request));
    router.serve(LimitCalls.GetTerms.class, (it, request) -> it.approvals.terms(request));
    router.serve(LimitCalls.Ask.class, (it, request) -> it.approvals.ask(request));

    router.serve(DetachCalls.Report.class, (it, report) -> it.detaches.hear(report));
    router.serve(SweepStep.class, (it, step) -> it.sweeps.gate().step(step));
    router.serve(TokenCalls.GetChanges.class, Leader::tokenChanges);
    router.serve(Order.Give.class, Leader::carryOut);
    router.serve(
        Status.Get.class,
        (it, _) ->
            it.statusTurns.take(
                it.state.topology().nodes().size(),
                it.state.questions().standingCount(),
                it::status));
    router.serve(UndoCalls.Declare.class, Leader::declare);
    router.serve(ImportCalls.Begin.class, (it, step) -> it.imports.begin(step));
    router.serve(ImportCalls.Reclaim.class, (it, step) -> it.imports.reclaim(step));
    router.serve(ImportCalls.Finish.class, (it, step) -> it.imports.finish(step));
    router.serve(StandbyCalls.Get.class, (it, _) -> it.standby.get());
    router.serve(StandbyCalls.Begin.class, (it, request) -> it.standby.begin(request));
    router.serve(StandbyCalls.Claim.class, (it, request) -> it.standby.claim(request));
    router.serveIfVouched(StandbyCalls.Step.class, (it, step) -> it.standby.step(step));
    router.serve(StandbyCalls.Mark.class, (it, _) -> it.standby.mark());
    router.serve(StandbyCalls.Promote.class, (it, _) -> it.standby.promote());
    router.serve(BackupCalls.GetNews.class, (it, request) -> it.backups.news(request));
    router.serve(Safeguards.Get.class, (it, _) -> it.backups.safeguards());
    router.serve(BackupCalls.Report.class, (it, report) -> it.backups.hear(report));
  }

  /** No request is answered before the term's first record has committed. */
  private record Router(Network network, Addressing addressing, Supplier<Leader> current) {
    <Q extends Request<R>, R> void serve(Class<Q> type, BiFunction<Leader, Q, R> handler) {
      addressing.guard(type, (caller, _) -> current.get().requireInformed(caller));
      serveAnyone(type, handler);
    }

    /** For the calls whose answers would be wrong if the log were an old copy. */
    <Q extends Request<R>, R> void serveIfVouched(Class<Q> type, BiFunction<Leader, Q, R> handler) {
      serve(
          type,
          (leader, request) -> {
            leader.witnesses.require();
            return handler.apply(leader, request);
          });
    }

    <Q extends Request<R>, R> void serveAnyone(Class<Q> type, BiFunction<Leader, Q, R> handler) {
      network.serve(
          type,
          request -> {
            Leader leader = current.get();
            leader.firstRecord.await();
            return handler.apply(leader, request);
          });
    }
  }

  /**
   * {@code mayBeRestored} unless this member has seen the log grow since it started. {@code
   * unledMs} is the time since the last tick.
   */
  public Leader(
      Host host,
      Loop loop,
      Consensus consensus,
      Sequencer sequencer,
      LedgerState state,
      Peers peers,
      Founding founding,
      boolean mayBeRestored,
      long unledMs) {
    this.loop = loop;
    this.sequencer = sequencer;
    this.state = state;
    this.peers = peers;
    TermStart start = TermStart.append(loop, sequencer, state, founding, mayBeRestored);
    firstRecord = start.firstRecord();
    RecentChanges recent = new RecentChanges(firstRecord.tid());

    news = new NewsRing(loop, state, host.tuning(News.Tuning.STANDARD));
    roster = new NodeReports(loop);
    statusTurns = new StatusTurns<>(loop);
    incarnationCheck = new IncarnationCheck(loop, host.network(loop), roster);
    boolean electedByOthers = !mayBeRestored || state.ledgers(peers.ledgers()).size() > 1;
    later =
        new LaterMembers(
            host.network(loop), host.addressing(), state, peers.self().address(), electedByOthers);
    witnesses = new StoreWitnesses(state, roster, later, electedByOthers);
    Backpressure backpressure = new Backpressure(loop, sequencer, state, roster);
    backups = new Backups(sequencer, state);
    holders = new LockHolders(state, new Locks(loop, host.counters()), backpressure);
    sweeps =
        new OpenSweeps(
            loop,
            sequencer,
            state,
            ids -> {
              recent.reclaimed(ids);
              news.reclaims(sequencer.newest(), ids);
              backups.reclaimed(ids);
            },
            new SealWaits(host.counters()),
            holders,
            backpressure::heapForSets);
    if (start.forced()) {
      sweeps.pause(
          new Notice.Pause(
              "a forced recovery may have lost commits, holds and other orders; check, then resume"));
    }
    boolean restored = consensus.isRestored();
    if (start.forced() || restored) {
      state.tokens().suspensionThrough(sequencer.newest()).ifPresent(sequencer::append);
    }
    if (restored) {
      sweeps.pause(
          new Notice.Pause(
              "the folders were restored, so commits and holds may be lost; check, then resume"));
    }
    OldQuestions.pauseFor(state).ifPresent(sweeps::pause);
    WrongIndexWatch wrongIndex = new WrongIndexWatch(sequencer, state, sweeps);

    relinks = new RelinkWatch(state, roster, backpressure, witnesses);
    leadership =
        new LeadershipCheck(
            loop, host.network(loop), sequencer, peers, () -> state.ledgers(peers.ledgers()));
    var clocks = new MemberClocks(loop, host.network(loop), leadership::followers);
    timekeeper = new Timekeeper(loop, sequencer, state, relinks, clocks, roster, unledMs);
    Throttle throttle =
        new Throttle(
            loop,
            state,
            roster,
            host.tuning(OverloadTuning.STANDARD),
            host.counters(),
            backpressure::heapBytes,
            sequencer::append);
    admission =
        new Admission(
            loop,
            sequencer,
            state,
            recent,
            sweeps,
            backpressure,
            throttle,
            holders,
            timekeeper::nowMs);
    prepared =
        new PreparedOutcomes(
            loop,
            sequencer,
            state,
            admission,
            holders,
            backpressure,
            timekeeper::nowMs,
            host.counters());
    staging =
        new Staging(
            loop, sequencer, state, admission, backpressure, timekeeper::nowMs, host.counters());
    parts =
        new PartValidation(
            sequencer,
            state,
            admission,
            holders,
            sweeps,
            backpressure,
            new GraphRoom(sequencer, state, holders, backpressure),
            timekeeper::nowMs);
    reads = new ReadAnswers(sequencer, state, recent, admission, leadership, news);
    lags = new Lags(state, roster);
    controller =
        new ClusterController(
            sequencer, state, roster, lags, founding, host.tuning(LogPatience.STANDARD));
    imports = new Imports(sequencer, state, admission, sweeps, controller);
    standby = new StandbyReplay(loop, sequencer, state, imports, backpressure, sweeps, controller);
    histories = new LostHistoryDetector(sequencer, state, controller, sweeps, start.term());
    submissions =
        new Submissions(sequencer, state, histories, admission, throttle, sweeps, wrongIndex);
    times = new TimeAnswers(sequencer, state);

    approvals = new AwaitedApprovals(state, sweeps, leadership);
    detaches = new DetachWatch(sequencer, state, roster);
    members = new MemberChanges(consensus, state, peers, controller);
    expiry =
        new TokenExpiry(loop, host.network(loop), sequencer, state, timekeeper, members::present);
    orders =
        new Orders(expiry, sequencer, state, timekeeper, sweeps, approvals, controller, members);

    ConfiguredSettings settings = new ConfiguredSettings(sweeps, state, roster);
    settings.hear(host.counters().read());

    if (!later.isSettled()) {
      loop.spawn(later::ask);
      every(LaterMembers.EVERY_MS, later::ask);
    }
    every(Heartbeat.INTERVAL_MS, settings::check);
    every(Timekeeper.TICK_MS, timekeeper::tick);
    every(MemberClocks.EVERY_MS, clocks::compare);
    LeasePauses leases = new LeasePauses(sequencer, state, roster, holders, staging);
    every(
        Timekeeper.TICK_MS,
        () -> {
          sweeps.gate().expire();
          if (!leases.extendIfUnreachable(witnesses.doubt().isEmpty())) {
            prepared.expire();
            staging.expire(state.clockMs());
          }
        });
    every(
        RecentChanges.GENERATION_MS,
        () -> {
          // Stores that are behind can answer for all that the memory shows to be unchanged.
          if (!backpressure.expectsLag()) {
            recent.age(sequencer.newest());
          }
        });
    every(
        Heartbeat.INTERVAL_MS,
        () -> {
          backpressure.observe();
          recent.endWatches(loop.millis(), backpressure.heapBytes());
          recent.ageIfLarge(sequencer.newest(), state.position(), backpressure.heapBytes());
        });
    every(Heartbeat.INTERVAL_MS, controller::place);
    every(Heartbeat.INTERVAL_MS, members::step);
    every(MemberChanges.CALL_EVERY_MS, () -> members.callFormerMembers(host.network(loop)));
    every(CUT_EVERY_MS, detaches::measureGoneBytes);
    every(CUT_EVERY_MS, controller::cut);
    every(CUT_EVERY_MS, admission.horizon()::advanceIfStuck);
    every(Throttle.STEP_MS, throttle::step);

    every(CUT_EVERY_MS, new LostIndexWatch(sequencer, state, roster)::check);
    every(CUT_EVERY_MS, wrongIndex::check);
  }

  public Sequencer sequencer() {
    return sequencer;
  }

  /** The oldest batch in flight has committed, and the state has applied it. */
  public void committed() {
    news.committed(sequencer.oldestInFlight());
    sequencer.committed();
  }

  /** In a fiber. The supplier reads the history of dropped references. */
  public CommitCalls.Verdict relink(CommitCalls.Relink request, Supplier<IdSet> droppedInTheLog) {
    witnesses.require();
    return admission.relink(request, droppedInTheLog);
  }

  /** In a fiber. It reads the member's table. */
  public PartCalls.Content readPart(PartCalls.GetPart request) {
    return staging.read(request);
  }

  /** The same. */
  public PartCalls.Ids readIds(PartCalls.GetIds request) {
    return staging.ids(request);
  }

  /** Throws Unavailable unless the caller knows this leader's history. */
  public void requireInformed(Addressing.Envelope caller) {
    histories.requireInformed(caller);
  }

  /** Whether another member might hear nodes that this one does not, and that it needs. */
  public boolean seemsCutOff() {
    List<Topology.Node> gateways = state.topology().nodes(Role.GATEWAY);
    return (!gateways.isEmpty() && gateways.stream().noneMatch(Topology.Node::up))
        || relinks.missesLiveStores();
  }

  public void stop() {
    sequencer.stop();
    sweeps.gate().forgetAll();
  }

  private void every(long pauseMs, Runnable duty) {
    loop.spawn(
        () -> {
          try {
            firstRecord.await();
            for (loop.sleep(pauseMs); !sequencer.stopped(); loop.sleep(pauseMs)) {
              duty.run();
            }
          } catch (Unavailable e) {
            // The term is over.
          }
        });
  }

  private Request.Done hear(LedgerCalls.Heartbeats request) {
    List<Heartbeat> beats = request.heartbeats();
    beats.stream()
        .filter(beat -> !roster.isNameTaken(beat.member(), state.topology()))
        .map(histories::withoutLostCopies)
        .forEach(roster::hear);
    beats.forEach(beat -> beat.seen().forEach(histories::hear));
    return new Request.Done();
  }

  /** In a fiber. A deposed leader would vouch for tokens that its successor has revoked. */
  private TokenCalls.Changes tokenChanges(TokenCalls.GetChanges request) {
    long nowMs = expiry.settle();
    leadership.confirm();
    return state.tokens().changesAfter(request.after(), nowMs);
  }

  /** In a fiber. It does not wait for the stores, since it may be what brings them back. */
  private Order.Answer carryOut(Order.Give order) {
    Optional<String> doubt = later.doubt();
    if (doubt.isPresent()) {
      throw new Unavailable(doubt.get());
    }
    return orders.carryOut(order);
  }

  private UndoCalls.Declared declare(UndoCalls.Declare request) {
    if (request.bodiesHoldIds() && state.bodiesHoldIdsAt() == 0) {
      sequencer.append(new LedgerRecord.BodiesHoldIds()).await();
    } else {
      sequencer.confirm();
    }
    return new UndoCalls.Declared(state.bodiesHoldIdsAt());
  }

  /** In a fiber. Operators empty the next disk once it is healthy, so that is checked afresh. */
  private Status status() {
    List<Status.Sweep> asked = approvals.describe(loop);
    Status heard = status(asked, List.of());
    return heard.healthy()
        ? status(
            asked, incarnationCheck.unconfirmed(() -> StatusReport.holders(state, roster, peers)))
        : heard;
  }

  private Status status(List<Status.Sweep> asked, List<String> unconfirmed) {
    timekeeper.logLostTime();
    controller.recordAnalysis();
    return new StatusReport(
            state, roster, peers, asked, sweeps.describe(), holders.describe(state.clockMs()))
        .build(
            unconfirmed,
            lags,
            relinks.obstacle(),
            witnesses.doubt(),
            detaches.describe(),
            backups.describe(),
            standby.describe(),
            members.obstacle());
  }
}
