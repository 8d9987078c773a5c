package winnow.ledger.state;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import winnow.gate.OpenSet;
import winnow.gate.OpenSets;
import winnow.ledger.feed.MarkHistory;
import winnow.model.IdLine;
import winnow.model.IdSet;
import winnow.model.LedgerMembers;
import winnow.model.Topology;
import winnow.model.codec.Since;
import winnow.model.log.Batch;
import winnow.model.log.CollectorRecord;
import winnow.model.log.Commit;
import winnow.model.log.CommitPart;
import winnow.model.log.Entry;
import winnow.model.log.JudgeRecord;
import winnow.model.log.JudgeRecord.Judged;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LedgerRecord.Analysed;
import winnow.model.log.LedgerRecord.Cut;
import winnow.model.log.LedgerRecord.Hold;
import winnow.model.log.Notice;
import winnow.model.log.Replayed;
import winnow.model.log.RequestKey;
import winnow.model.log.SweepRecord;
import winnow.model.message.DetachCalls;
import winnow.model.message.LedgerCalls;
import winnow.model.message.LimitCalls;
import winnow.model.message.RequestIds;
import winnow.model.message.Safeguards;
import winnow.model.message.Status;

/** What every ledger member derives from the committed log. Only the log changes it. */
public final class LedgerState {

  /** Counts over the database's life. */
  public record Totals(long commits, long objectsReclaimed, long bytesReclaimed) {}

  /** The last audit's end, and its findings if it had any. */
  public record LastAudit(long clockMs, String findings, @Since(2) long tid) {}

  /** The import that began at {@code tid}, which is 0 if none ever did, and where it ended. */
  public record Import(long load, long tid, boolean open, @Since(3) long end) {
    public Import(long load, long tid, boolean open) {
      this(load, tid, open, 0);
    }

    /** A standby's import stays open from its end until the promotion. */
    public boolean isStandby() {
      return open && end != 0;
    }

    /** Why nothing can be read or committed while it is open. */
    public String describeOpen() {
      return isStandby()
          ? "this cluster is a standby, and takes no reads or commits until 'winnow promote'"
          : "an import is under way; if it has failed, run it again";
    }
  }

  private final RecentRequests requests;
  private final OpenSets openSets;
  private final PreparedRecords prepared;
  private final CommitMetadata metadata;
  private final StagedParts staged;
  private final MarkHistory marks;
  private final TokenTable tokens;
  private final GraceClock clock;
  private final Questions questions;
  private final Handovers handovers;
  private final ClockHistory history;
  private final RecentOrders orders;
  private final BackupReports backups;
  private final LongArrayList lostTerms;
  private final IdCounter ids;
  private final HoldsAndPauses stops;
  private final PlacedNodes nodes;
  private final IndexProgress index;

  private long position;
  private long lastCommit;
  private long bodiesHoldIdsAt;
  private long epochAbove;

  private Totals totals;

  /** It is 0 until a sweep at cluster version 5. */
  private long floorAtLastSweep;

  private UnsweptCommits unswept;
  private LedgerMembers members;
  private LedgerRecord.RescueRefused refusedRescue;
  private RefusedLinks refusedLinks;
  private Import lastImport;
  private Optional<LedgerRecord.Followed> followed;
  private Cut cut;
  private Analysed analysed;
  private LastAudit lastAudit;
  private DetachCalls.Summary detached;
  private LedgerRecord.Slowdown slowdown;

  LedgerState(
      SavedState saved,
      RecentRequests requests,
      OpenSets openSets,
      PreparedRecords prepared,
      CommitMetadata metadata,
      StagedParts staged,
      MarkHistory marks,
      TokenTable tokens) {
    this.tokens = tokens;
    this.marks = marks;
    this.staged = staged;
    this.metadata = metadata;
    this.prepared = prepared;
    this.openSets = openSets;
    this.requests = requests;
    clock = new GraceClock(saved.clock());
    stops = new HoldsAndPauses(saved);
    position = saved.position();
    handovers = new Handovers(position);
    lastCommit = saved.lastCommit();
    ids = new IdCounter(saved);
    bodiesHoldIdsAt = saved.bodiesHoldIdsAt();
    epochAbove = saved.epochAbove();
    history = new ClockHistory(saved.history());
    orders = new RecentOrders(saved.orders());
    detached = saved.detached().stream().findAny().orElse(DetachCalls.Summary.NOTHING);
    backups = new BackupReports(saved.backups());
    questions =
        new Questions(saved.sweepLimitOfOldRelease(), saved.approvals(), ids.next(), position);
    lostTerms = new LongArrayList(saved.lostTerms());
    totals = saved.totals();
    floorAtLastSweep = saved.floorAtLastSweep();
    unswept = saved.unswept();
    members = saved.members();
    refusedRescue = saved.refusedRescue();
    refusedLinks = saved.refusedLinks();
    lastImport = saved.lastImport();
    followed = saved.followed().stream().findAny();
    nodes = new PlacedNodes(saved.topology(), clockMs());
    cut = saved.cut();
    analysed = saved.analysed();
    lastAudit = saved.lastAudit();
    index = new IndexProgress(saved);
    slowdown = saved.slowdown();
  }

  SavedState save() {
    return new SavedState(
        rebuild(),
        position,
        lastCommit,
        ids.next(),
        epochAbove,
        clock.save(),
        holds(),
        "",
        0,
        totals,
        lastImport,
        topology(),
        cut,
        analysed,
        lastAudit,
        pauses(),
        orders.save(),
        history.save(),
        index(),
        questions.save(),
        lostTerms.toLongArray(),
        ids.lastSkip(),
        backups.save(),
        List.of(),
        bodiesHoldIdsAt,
        ids.gaveAny(),
        judged(),
        List.of(detached),
        slowdown,
        floorAtLastSweep,
        unswept,
        refusedRescue,
        members,
        refusedLinks(),
        followed.stream().toList());
  }

  void apply(Batch batch) {
    if (batch.previous() != position) {
      throw new IllegalStateException(
          "the log has a gap: this member is at "
              + position
              + " and the next batch follows "
              + batch.previous()
              + "; once the other members are proven, move this one's folder aside and start it again");
    }
    for (Entry entry : batch.entries()) {
      position = entry.tid();
      questions.apply(entry, clockMs());
      if (topology().clusterVersion() >= 5) {
        marks.apply(position, entry.record(), this);
      }
      handovers.apply(position, entry.record(), openSets);
      switch (entry.record()) {
        case Commit commit -> {
          if (lastCommit == 0) {
            clock.foundedBy(position);
          }
          lastCommit = position;
          totals =
              new Totals(totals.commits() + 1, totals.objectsReclaimed(), totals.bytesReclaimed());
          rememberCommit(commit.request());
          prepared.end(commit.request());
          staged.committed(position, commit);
          metadata.add(position, commit.metadata());
        }
        case Replayed _ -> lastCommit = position;
        case SweepRecord record -> apply(record);
        case Notice notice -> apply(notice);
        case LedgerRecord record -> apply(record);
        case JudgeRecord.Verdict verdict when judged().isFollowedBy(verdict) -> {
          index.apply(verdict, topology().clusterVersion());
          questions.judged(position, verdict, clockMs());
        }
        case CollectorRecord _, CommitPart _ -> {}
      }
    }
  }

  /**
   * A part that was left out changes no object, so only a date or memory shows a copy to be late.
   */
  private void rememberCommit(RequestKey request) {
    Optional<LedgerRecord.Prepared> record =
        prepared.find(request).map(PreparedRecords.Open::record);
    long[] parts =
        topology().clusterVersion() < 5
            ? new long[0]
            : staged.namesAtCommit(position, request, record);
    boolean lasts =
        parts.length > 0 && record.filter(it -> RequestIds.dateOf(it.requestId()) != 0).isEmpty();
    requests.addCommit(request, position, lasts, parts);
  }

  private void apply(SweepRecord record) {
    Optional<OpenSet> set = openSets.apply(position, record);
    if (record instanceof SweepRecord.Execute execute) {
      set.ifPresent(openSets::forget);
      if (topology().clusterVersion() >= 5) {
        floorAtLastSweep = Math.max(floorAtLastSweep, clock.time().floor());
      }
      totals =
          new Totals(
              totals.commits(),
              totals.objectsReclaimed() + execute.objects(),
              totals.bytesReclaimed() + execute.bytes());
    }
  }

  private void apply(Notice notice) {
    openSets.apply(notice);
    switch (notice) {
      case Notice.Genesis genesis -> {
        clock.setGrace(genesis.graceMs());
        index.apply(genesis);
      }
      case Notice.Tick tick -> {
        clock.apply(
            position, tick, lastCommit, analysed().settledMs(), topology().clusterVersion());
        history.tick(position, tick.clockMs());
        orders.expire(tick.clockMs());
        if (topology().clusterVersion() >= 5) {
          unswept = unswept.following(analysed, tick, !keepsAllOrphans());
        }
        stops.expireHolds(tick.clockMs());
      }
      case Notice.Pause pause -> stops.apply(position, pause);
      case Notice.Resume _ -> stops.endAllPauses();
      case Notice.Loading loading -> lastImport = new Import(loading.load(), position, true);
      case Notice.Rebuild build -> {
        long first = Math.max(clock.foundingCommit(), lastImport.end());
        index.beginBuild(position, build, clock.floor(), first, lastCommit);
        if (!build.isPartial()) {
          questions.builtFrom(rebuild().base());
        }
      }
      case Notice.Base base -> {
        index.wantBuild("data was imported", new IdSet());
        lastImport =
            new Import(lastImport.load(), lastImport.tid(), followed.isPresent(), position);
        lastCommit = position;
        ids.apply(position, base);
      }
      case Notice.NewLeader _, Notice.Marker _ -> {}
    }
  }

  private void apply(LedgerRecord record) {
    switch (record) {
      case LedgerRecord.Allocate allocate -> ids.apply(allocate);
      case LedgerRecord.Refused refusal -> requests.add(refusal, position);
      case LedgerRecord.Staged part -> staged.add(position, part);
      case LedgerRecord.Validated part -> staged.add(position, part);
      case LedgerRecord.Prepared transaction -> {
        prepared.add(position, transaction);
        if (!transaction.commit().isInParts()) {
          staged.end(transaction.commit().request());
        }
      }
      case LedgerRecord.Renewed lease -> {
        prepared.renew(lease);
        staged.renew(lease);
      }
      case LedgerRecord.Aborted abort -> {
        requests.add(abort, position);
        prepared.end(abort.request());
        staged.end(abort.request());
      }
      case LedgerRecord.SkipIds skip -> ids.apply(skip);
      case LedgerRecord.LostTerm lost -> lostTerms.add(lost.id());
      case LedgerRecord.Epoch epoch -> {
        epochAbove = epoch.aboveTid();
        ids.apply(epoch);
      }
      case LedgerRecord.Placement placement -> nodes.apply(placement, clockMs());
      case LedgerRecord.InUse _ -> {}
      case LedgerRecord.Detached report -> detached = report.summary();
      case LedgerRecord.BodiesHoldIds _ -> bodiesHoldIdsAt = position;
      case LedgerRecord.BackedUp report -> backups.apply(report);
      case LedgerRecord.Followed next -> followed = Optional.of(next);
      case LedgerRecord.Promoted promoted -> {
        index.wantBuild("the standby was promoted", new IdSet());
        lastImport = new Import(lastImport.load(), position, false, position);
        lastCommit = position;
        ids.apply(new LedgerRecord.SkipIds(Math.max(ids.next(), promoted.nextId()), position));
      }
      case LedgerRecord.ForgetBackups _ -> backups.forget();
      case LedgerRecord.RescueRefused next -> refusedRescue = next;
      case LedgerRecord.LinksRefused refusal ->
          refusedLinks =
              refusedLinks().plus(refusal, clock.time().windowClockMs(), clock.graceMs());
      case LedgerRecord.Slowdown next -> slowdown = next;
      case Cut next -> cut = next;
      case LedgerRecord.EndPause end -> stops.apply(end);
      case LedgerRecord.Ordered order -> orders.add(position, clockMs(), order);
      case LedgerRecord.AddToken add -> tokens.add(position, add.token());
      case LedgerRecord.RevokeToken revoke -> tokens.revoke(position, revoke.name());
      case LedgerRecord.SuspendTokens suspend -> tokens.suspend(suspend.below());
      case Hold hold -> stops.apply(hold);
      case LedgerRecord.ReleaseHold release -> stops.apply(release);
      case LedgerRecord.ConfiguredGrace setting ->
          changeWindow(() -> clock.configure(setting.graceMs()));
      case LedgerRecord.SetGrace grace -> changeWindow(() -> clock.setGrace(grace.graceMs()));
      case LedgerRecord.SetSweepLimit _,
          LedgerRecord.ApproveOrphans _,
          LedgerRecord.AskApproval _,
          LedgerRecord.Recount _,
          LedgerRecord.DetachesLeft _,
          LedgerRecord.CopiedMarks _,
          LedgerRecord.LimitReviewed _,
          LedgerRecord.WithdrawQuestion _ -> {}
      case Analysed next ->
          analysed =
              new Analysed(
                  Math.max(analysed.position(), next.position()),
                  Math.max(analysed.clockMs(), next.clockMs()),
                  Math.max(analysed.settledMs(), next.settledMs()),
                  next.purgedMs(),
                  next.erasedMs(),
                  next.undatedMs());
      case LedgerRecord.WantRebuild want -> index.wantBuild(want.reason(), want.only());
      case LedgerRecord.ClaimBuild claim -> index.apply(claim);
      case LedgerRecord.Rebuilt built -> index.apply(built);
      case LedgerRecord.IndexFault fault -> index.apply(fault);
      case LedgerRecord.Audited audit -> {
        // A late repeat must not hide what a newer audit found.
        if (audit.tid() >= lastAudit.tid()) {
          lastAudit = new LastAudit(clockMs(), audit.findings(), audit.tid());
        }
      }
    }
  }

  /** Below version 5 the lag includes the added time, since every member must derive one state. */
  private void changeWindow(Runnable change) {
    long leftMs = clock.floorLeftMs();
    change.run();
    if (topology().clusterVersion() >= 5) {
      clock.putOff(analysed().settledMs(), clock.floorLeftMs() - leftMs);
    }
  }

  public long windowDelayMs() {
    return clock.delayMs();
  }

  /** Whether orphans wait for a build, or for the windows that a build started again. */
  public boolean windowsRestarted() {
    return rebuild().wanted()
        || Math.max(clock.time().floor(), clock.foundingCommit()) < rebuild().restartedAt();
  }

  /** For each node that is down, the least time that it has been so. */
  public Map<String, Long> downForMs() {
    return nodes.downForMs(clockMs());
  }

  public LedgerCalls.Newest newest() {
    return new LedgerCalls.Newest(
        position,
        lastCommit,
        clock.time().oldestSnapshot(),
        ids.next(),
        analysed.position(),
        clockMs() - lastAudit.clockMs(),
        rebuild().wanted(),
        rebuild().attempt(),
        topology().term(),
        Math.max(ids.next(), idLine().at(position)));
  }

  public long position() {
    return position;
  }

  public long nextId() {
    return ids.next();
  }

  public IdLine idLine() {
    return ids.line(topology().founded());
  }

  /** Whether any client was ever given ids. */
  public boolean gaveIds() {
    return ids.gaveAny();
  }

  /** Where an application declared that bodies hold ids, or 0. */
  public long bodiesHoldIdsAt() {
    return bodiesHoldIdsAt;
  }

  /** The TID that the last forced recovery started above, or 0. */
  public long epochAbove() {
    return epochAbove;
  }

  /** Whether reclaiming has been paused once for the loss of this term, or of its end. */
  public boolean knowsAsLost(long term) {
    return lostTerms.contains(term);
  }

  public OpenSets openSets() {
    return openSets;
  }

  public PreparedRecords prepared() {
    return prepared;
  }

  public StagedParts staged() {
    return staged;
  }

  public TokenTable tokens() {
    return tokens;
  }

  public MarkHistory marks() {
    return marks;
  }

  public CommitMetadata metadata() {
    return metadata;
  }

  /** The TID of the last record with bodies, whether they were committed, prepared or staged. */
  public long lastBodies() {
    return Longs.max(lastCommit, prepared.newest(), staged.newest());
  }

  public RecentRequests requests() {
    return requests;
  }

  public GraceClock clock() {
    return clock;
  }

  public long clockMs() {
    return clock.time().clockMs();
  }

  public List<Hold> holds() {
    return stops.holds();
  }

  /** Whether some hold stops all reclaiming. */
  public boolean held() {
    return stops.someHoldStopsAll();
  }

  /** Oldest first. */
  public List<Status.Pause> pauses() {
    return stops.pauses();
  }

  /** Nothing that was detached after this TID has been reclaimed. */
  public long reclaimedThrough() {
    return floorAtLastSweep == 0 && totals.objectsReclaimed() > 0
        ? clock.time().floor()
        : floorAtLastSweep;
  }

  /** A hold, a rebuild and a longer window keep those that were due, just as a pause does. */
  public boolean keepsAllOrphans() {
    return !pauses().isEmpty() || held() || rebuild().wanted() || clock.floorLeftMs() > 0;
  }

  /** Every member knows what each commit after this TID dropped. */
  public long dropsKeptAfter() {
    return unswept.after() == 0 ? clock.time().detachesKeptAfter() : unswept.after();
  }

  public RefusedLinks refusedLinks() {
    return refusedLinks.at(clock.certainMs(), clock.graceMs());
  }

  public LedgerRecord.RescueRefused refusedRescue() {
    return refusedRescue;
  }

  public RecentOrders orders() {
    return orders;
  }

  public BackupReports backups() {
    return backups;
  }

  public ClockHistory history() {
    return history;
  }

  public Safeguards safeguards() {
    return new Safeguards(clock.graceMs(), questions.limit().toString());
  }

  public Questions questions() {
    return questions;
  }

  /** It copies the list of questions. */
  public LimitCalls.Terms sweepTerms() {
    return sweepTerms(-1);
  }

  public LimitCalls.Terms sweepTerms(long knownVersion) {
    return questions.terms(marks.recordedFrom(), knownVersion);
  }

  public DetachCalls.Summary detached() {
    return detached;
  }

  public LedgerRecord.Slowdown slowdown() {
    return slowdown;
  }

  public Handovers handovers() {
    return handovers;
  }

  public Totals totals() {
    return totals;
  }

  /** Whether a TID may be of the database that this one was imported from, or has replaced. */
  public boolean isOfPredecessor(long tid) {
    boolean givenHere = tid == clock.foundingCommit() || tid == lastCommit;
    return tid < Math.max(topology().founded(), lastImport.tid()) && !givenHere;
  }

  public Import lastImport() {
    return lastImport;
  }

  /** Empty unless this cluster is a standby, or has been one. */
  public Optional<LedgerRecord.Followed> followed() {
    return followed;
  }

  /** Consensus keeps these lists in entries of its own. */
  public void listed(LedgerMembers committed) {
    members = committed;
  }

  public LedgerMembers members() {
    return members;
  }

  /** The addresses of the ledger's members. {@code founders} count until the first change. */
  public List<String> ledgers(List<String> founders) {
    return members.isChanged() ? members.addresses() : founders;
  }

  public Topology topology() {
    return nodes.topology();
  }

  public Cut cut() {
    return cut;
  }

  public Analysed analysed() {
    return analysed;
  }

  public LastAudit lastAudit() {
    return lastAudit;
  }

  public Judged judged() {
    return index.judged();
  }

  public IndexStanding index() {
    return index.standing();
  }

  /** The partitions to which a build that began now could be limited, or none. */
  public IdSet mayBuildOnly() {
    return index.mayBuildOnly(clock.floor());
  }

  public Rebuild rebuild() {
    return index.rebuild();
  }
}
