package winnow.ledger.state;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import winnow.gate.OpenSet;
import winnow.gate.OpenSets;
import winnow.model.IdLine;
import winnow.model.Ids;
import winnow.model.Topology;
import winnow.model.codec.Since;
import winnow.model.log.Batch;
import winnow.model.log.CollectorRecord;
import winnow.model.log.Commit;
import winnow.model.log.Entry;
import winnow.model.log.JudgeRecord;
import winnow.model.log.JudgeRecord.Judged;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LedgerRecord.Analysed;
import winnow.model.log.LedgerRecord.Cut;
import winnow.model.log.LedgerRecord.Hold;
import winnow.model.log.Notice;
import winnow.model.log.RequestKey;
import winnow.model.log.SweepRecord;
import winnow.model.message.DetachCalls;
import winnow.model.message.InUseCalls;
import winnow.model.message.LedgerCalls;
import winnow.model.message.LimitCalls;
import winnow.model.message.Safeguards;
import winnow.model.message.Status;

/** What every ledger member derives from the committed log. Only {@link #apply} changes it. */
public final class LedgerState {

  /** The id of a pause of 0.1.0, which kept one reason and no TID. */
  private static final long OLD_PAUSE = 1;

  /** Counts over the database's life. */
  public record Totals(long commits, long objectsReclaimed, long bytesReclaimed) {}

  /** The last audit's end, and its findings if it had any. */
  public record LastAudit(long clockMs, String findings, @Since(2) long tid) {}

  /** The import that began at {@code tid}, which is 0 if none ever did, and where it ended. */
  public record Import(long load, long tid, boolean open, @Since(3) long end) {
    public Import(long load, long tid, boolean open) {
      this(load, tid, open, 0);
    }
  }

  record Saved(
      Rebuild rebuild,
      long position,
      long lastCommit,
      long nextId,
      long epochAbove,
      GraceClock.Saved clock,
      List<Hold> holds,
      String reasonOfOldPause,
      long sweepLimitOfOldRelease,
      Totals totals,
      Import lastImport,
      Topology topology,
      Cut cut,
      Analysed analysed,
      LastAudit lastAudit,
      @Since(2) List<Status.Pause> pauses,
      @Since(2) RecentOrders.Saved orders,
      @Since(2) List<LedgerCalls.Moment> history,
      @Since(2) IndexStanding index,
      @Since(2) Questions.Saved approvals,
      @Since(3) long[] lostTerms,
      @Since(3) LedgerRecord.SkipIds lastSkip,
      @Since(3) List<LedgerRecord.BackedUp> backups,
      @Since(3) List<InUseCalls.Seen> setsInUse,
      @Since(4) long bodiesHoldIdsAt,
      @Since(3) boolean gaveIds,
      @Since(4) Judged judged,
      @Since(4) List<DetachCalls.Summary> detached,
      @Since(4) LedgerRecord.Slowdown slowdown) {
    static final Saved START =
        new Saved(
            Rebuild.NONE,
            0,
            0,
            Ids.FIRST,
            0,
            GraceClock.Saved.START,
            List.of(),
            "",
            0,
            new Totals(0, 0, 0),
            new Import(0, 0, false),
            Topology.unplaced(0, 0),
            new Cut(0, 0),
            new Analysed(0, 0, 0, 0, 0),
            new LastAudit(0, "", 0),
            List.of(),
            RecentOrders.Saved.START,
            List.of(),
            IndexStanding.START,
            Questions.Saved.START,
            new long[0],
            new LedgerRecord.SkipIds(0, 0),
            List.of(),
            List.of(),
            0,
            false,
            Judged.NOTHING,
            List.of(),
            LedgerRecord.Slowdown.NONE);
  }

  private final RecentRequests requests;
  private final OpenSets openSets;
  private final PreparedRecords prepared;
  private final CommitMetadata metadata;
  private final StagedParts staged;
  private final GraceClock clock;
  private final Questions questions;
  private final Handovers handovers;
  private final ClockHistory history;
  private final RecentOrders orders;
  private final BackupReports backups;
  private final List<Status.Pause> pauses;
  private final LongArrayList lostTerms;
  private final Map<String, Hold> holds = new TreeMap<>();

  /** The log's clock when each node went down. It is not saved: a restart counts from the save. */
  private Map<String, Long> downSinceMs = Map.of();

  private long position;
  private long lastCommit;
  private long nextId;
  private boolean gaveIds;
  private long bodiesHoldIdsAt;
  private LedgerRecord.SkipIds lastSkip;
  private long epochAbove;

  private Totals totals;
  private Import lastImport;
  private Rebuild rebuild;
  private Topology topology;
  private Cut cut;
  private Analysed analysed;
  private LastAudit lastAudit;
  private IndexStanding index;
  private Judged judged;
  private DetachCalls.Summary detached;
  private LedgerRecord.Slowdown slowdown;

  LedgerState(
      Saved saved,
      RecentRequests requests,
      OpenSets openSets,
      PreparedRecords prepared,
      CommitMetadata metadata,
      StagedParts staged) {
    this.staged = staged;
    this.metadata = metadata;
    this.prepared = prepared;
    this.openSets = openSets;
    this.requests = requests;
    clock = new GraceClock(saved.clock());
    saved.holds().forEach(hold -> holds.put(hold.name(), hold));
    position = saved.position();
    handovers = new Handovers(position);
    lastCommit = saved.lastCommit();
    nextId = saved.nextId();
    gaveIds = saved.gaveIds();
    bodiesHoldIdsAt = saved.bodiesHoldIdsAt();
    lastSkip = saved.lastSkip();
    epochAbove = saved.epochAbove();
    history = new ClockHistory(saved.history());
    orders = new RecentOrders(saved.orders());
    detached = saved.detached().stream().findAny().orElse(DetachCalls.Summary.NOTHING);
    backups = new BackupReports(saved.backups());
    pauses = new ArrayList<>(saved.pauses());
    if (!saved.reasonOfOldPause().isEmpty()) {
      pauses.add(new Status.Pause(OLD_PAUSE, saved.reasonOfOldPause()));
    }
    questions = new Questions(saved.sweepLimitOfOldRelease(), saved.approvals(), nextId, position);
    lostTerms = new LongArrayList(saved.lostTerms());
    totals = saved.totals();
    lastImport = saved.lastImport();
    rebuild = saved.rebuild();
    topology = saved.topology();
    noteWhoIsDown();
    cut = saved.cut();
    analysed = saved.analysed();
    lastAudit = saved.lastAudit();
    index = saved.index();
    judged = saved.judged();
    slowdown = saved.slowdown();
  }

  Saved save() {
    return new Saved(
        rebuild,
        position,
        lastCommit,
        nextId,
        epochAbove,
        clock.save(),
        holds(),
        "",
        0,
        totals,
        lastImport,
        topology,
        cut,
        analysed,
        lastAudit,
        pauses(),
        orders.save(),
        history.save(),
        index,
        questions.save(),
        lostTerms.toLongArray(),
        lastSkip,
        backups.save(),
        List.of(),
        bodiesHoldIdsAt,
        gaveIds,
        judged,
        List.of(detached),
        slowdown);
  }

  /**
   * {@code verdicts} gets each verdict that counts, and the TID through which earlier ones have
   * judged.
   */
  void apply(Batch batch, BiConsumer<Long, JudgeRecord.Verdict> verdicts) {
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
      handovers.apply(position, entry.record(), openSets);
      switch (entry.record()) {
        case Commit commit -> {
          if (lastCommit == 0) {
            clock.foundedBy(position);
          }
          lastCommit = position;
          totals =
              new Totals(totals.commits() + 1, totals.objectsReclaimed(), totals.bytesReclaimed());
          requests.add(commit.request(), position);
          prepared.end(commit.request());
          staged.end(commit.request());
          metadata.add(position, commit.metadata());
        }
        case SweepRecord record -> apply(record);
        case Notice notice -> apply(notice);
        case LedgerRecord record -> apply(record);
        case JudgeRecord.Verdict verdict when judged.isFollowedBy(verdict) -> {
          // The first verdict of a built index says nothing of the commits before the build.
          if (judged.through() != 0) {
            verdicts.accept(Math.max(judged.through(), rebuild.judgedThrough()), verdict);
          }
          judged = verdict.result();
          questions.judged(position, verdict, clockMs());
        }
        case CollectorRecord _ -> {}
      }
    }
  }

  private void apply(SweepRecord record) {
    Optional<OpenSet> set = openSets.apply(position, record);
    if (record instanceof SweepRecord.Execute execute) {
      set.ifPresent(openSets::forget);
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
        index = index.judged(genesis.judged());
      }
      case Notice.Tick tick -> {
        clock.apply(position, tick, lastCommit, analysed().settledMs());
        history.tick(position, tick.clockMs());
        orders.expire(tick.clockMs());
        holds.values().removeIf(hold -> hold.untilMs() <= tick.clockMs());
      }
      case Notice.Pause pause -> {
        if (!pause.separate()) {
          pauses.clear();
        }
        pauses.add(new Status.Pause(pause.separate() ? position : OLD_PAUSE, pause.reason()));
      }
      case Notice.Resume _ -> pauses.clear();
      case Notice.Loading loading -> lastImport = new Import(loading.load(), position, true);
      case Notice.Rebuild build -> beginBuild(build.withoutWindow());
      case Notice.Base base -> {
        rebuild = rebuild.wantedBecause("data was imported");
        lastImport = new Import(lastImport.load(), lastImport.tid(), false, position);
        lastCommit = position;
        nextId = Math.max(nextId, base.nextId());
        lastSkip = new LedgerRecord.SkipIds(nextId, position);
      }
      case Notice.NewLeader _, Notice.Marker _ -> {}
    }
  }

  private void apply(LedgerRecord record) {
    switch (record) {
      case LedgerRecord.Allocate allocate -> {
        nextId = allocate.nextId();
        gaveIds = true;
      }
      case LedgerRecord.Refused(RequestKey request, int ground) ->
          requests.addRefusal(request, ground, position);
      case LedgerRecord.Staged part -> staged.add(position, part);
      case LedgerRecord.Prepared transaction -> {
        prepared.add(position, transaction);
        staged.end(transaction.commit().request());
      }
      case LedgerRecord.Renewed lease -> {
        prepared.renew(lease.request(), lease.untilMs());
        staged.renew(lease.request(), lease.untilMs());
      }
      case LedgerRecord.Aborted(RequestKey request) -> {
        requests.addAbort(request, position);
        prepared.end(request);
        staged.end(request);
      }
      case LedgerRecord.SkipIds skip -> {
        lastSkip = skip;
        nextId = skip.nextId();
      }
      case LedgerRecord.LostTerm lost -> lostTerms.add(lost.id());
      case LedgerRecord.Epoch epoch -> {
        epochAbove = epoch.aboveTid();
        nextId = epoch.nextId();
      }
      case LedgerRecord.Placement placement -> {
        topology = placement.topology();
        noteWhoIsDown();
      }
      case LedgerRecord.InUse _ -> {}
      case LedgerRecord.Detached report -> detached = report.summary();
      case LedgerRecord.BodiesHoldIds _ -> bodiesHoldIdsAt = position;
      case LedgerRecord.BackedUp report -> backups.apply(report);
      case LedgerRecord.ForgetBackups _ -> backups.forget();
      case LedgerRecord.Slowdown next -> slowdown = next;
      case Cut next -> cut = next;
      case LedgerRecord.EndPause end -> pauses.removeIf(pause -> pause.id() == end.id());
      case LedgerRecord.Ordered order -> orders.add(position, clockMs(), order);
      case Hold hold -> holds.put(hold.name(), hold);
      case LedgerRecord.ReleaseHold release -> holds.remove(release.name());
      case LedgerRecord.ConfiguredGrace setting -> clock.configure(setting.graceMs());
      case LedgerRecord.SetGrace grace -> clock.setGrace(grace.graceMs());
      case LedgerRecord.SetSweepLimit _,
          LedgerRecord.ApproveOrphans _,
          LedgerRecord.AskApproval _,
          LedgerRecord.Recount _,
          LedgerRecord.LimitReviewed _,
          LedgerRecord.WithdrawQuestion _ -> {}
      case Analysed next ->
          analysed =
              new Analysed(
                  Math.max(analysed.position(), next.position()),
                  Math.max(analysed.clockMs(), next.clockMs()),
                  Math.max(analysed.settledMs(), next.settledMs()),
                  next.purgedMs(),
                  next.erasedMs());
      case LedgerRecord.WantRebuild want -> rebuild = rebuild.wantedBecause(want.reason());
      case LedgerRecord.Rebuilt built -> {
        if (built.marker() == rebuild.marker()) {
          rebuild = rebuild.ended();
          index = index.rebuiltAt(built.marker()).judged(built.base() != 0);
        }
      }
      case LedgerRecord.IndexFault fault -> index = index.with(fault);
      case LedgerRecord.Audited audit -> {
        // A late repeat must not hide what a newer audit found.
        if (audit.tid() >= lastAudit.tid()) {
          lastAudit = new LastAudit(clockMs(), audit.findings(), audit.tid());
        }
      }
    }
  }

  /**
   * A build starts at the floor, or at the founding or the import if that is later. An earlier
   * release had no judge, but counted each commit's orphans as it fell due.
   */
  private void beginBuild(boolean withoutWindow) {
    long first = Math.max(clock.foundingCommit(), lastImport.end());
    GraceClock.Floor base =
        clock.floor().tid() < first ? new GraceClock.Floor(first, first) : clock.floor();
    if (withoutWindow || base.tid() == 0) {
      base = new GraceClock.Floor(position, lastCommit);
    }
    long through = index.isJudged() ? Math.max(first, judged.through()) : base.tid();
    rebuild = rebuild.begun(position, base, lastCommit, through);
    questions.builtFrom(base.tid());
    judged = Judged.builtAt(position);
  }

  private void noteWhoIsDown() {
    downSinceMs =
        topology.nodes().stream()
            .filter(node -> !node.up())
            .map(node -> node.member().name())
            .collect(
                Collectors.toMap(name -> name, name -> downSinceMs.getOrDefault(name, clockMs())));
  }

  public long windowDelayMs() {
    return clock.delayMs();
  }

  /** Whether orphans wait for a build, or for the windows that a build started again. */
  public boolean windowsRestarted() {
    return rebuild.wanted()
        || Math.max(clock.time().floor(), clock.foundingCommit()) < rebuild.base();
  }

  /** For each node that is down, the least time that it has been so. */
  public Map<String, Long> downForMs() {
    long now = clockMs();
    return Map.copyOf(Maps.transformValues(downSinceMs, since -> now - since));
  }

  public LedgerCalls.Newest newest() {
    return new LedgerCalls.Newest(
        position,
        lastCommit,
        clock.time().oldestSnapshot(),
        nextId,
        analysed.position(),
        clockMs() - lastAudit.clockMs(),
        rebuild.wanted(),
        rebuild.attempt(),
        topology.term(),
        Math.max(nextId, idLine().at(position)));
  }

  public long position() {
    return position;
  }

  public long nextId() {
    return nextId;
  }

  /** It goes through where the ids last jumped, or else as if they had at the founding. */
  public IdLine idLine() {
    return lastSkip.nextId() == 0
        ? new IdLine(nextId, topology.founded())
        : new IdLine(lastSkip.nextId(), lastSkip.wallMicros());
  }

  /** Whether any client was ever given ids. */
  public boolean gaveIds() {
    return gaveIds;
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
    return List.copyOf(holds.values());
  }

  /** Whether some hold stops all reclaiming. */
  public boolean held() {
    return holds.values().stream().anyMatch(hold -> !hold.fromTid());
  }

  /** Oldest first. */
  public List<Status.Pause> pauses() {
    return List.copyOf(pauses);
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
    return new Safeguards(clock.graceMs(), questions.terms().limit().toString());
  }

  public LimitCalls.Terms sweepTerms() {
    return questions.terms();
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

  public Import lastImport() {
    return lastImport;
  }

  public Topology topology() {
    return topology;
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
    return judged;
  }

  public IndexStanding index() {
    return index;
  }

  public Rebuild rebuild() {
    return rebuild;
  }
}
