package winnow.collector.judge;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.collector.index.Index;
import winnow.collector.reading.FailureLog;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.Lens;
import winnow.collector.reading.Records;
import winnow.collector.reading.Viewpoint;
import winnow.collector.search.RankLog;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Rank;
import winnow.model.log.JudgeRecord;
import winnow.model.message.DetachCalls;
import winnow.model.message.LedgerCalls;
import winnow.model.message.LimitCalls;
import winnow.replica.Replica;
import winnow.runtime.Unavailable;

/**
 * Takes the commits in order and logs a verdict on each: in batches while they are small, and
 * otherwise one by one. The leading copy of the root's partition does it. All that it starts from
 * is in the log, so the next copy takes over at once.
 */
public final class Judge {
  private static final Logger LOG = LoggerFactory.getLogger(Judge.class);

  /** Later commits wait for a large one, so its walk is due by then even if its window is long. */
  private static final long LONGEST_PATIENCE_MS = 30_000;

  /** For so long a pass repeats a call, as to a partition whose copies are all behind the log. */
  private static final long PASS_PATIENCE_MS = 8_000;

  private static final long TIDS_A_MS = 1_000;
  private static final long LONG_WALK_MS = 1_000;
  private static final long NOTEWORTHY_DELAY_MS = 10_000;

  /**
   * A large commit that is being searched, with one object that it may have cut off, and about how
   * many orphans have been found.
   */
  public record Progress(long commit, long top, long objects) {}

  /** Reclaims the orphans of commits that overtake the judge. Each call waits. */
  public interface Reclaimer {
    /** What the sweep limit lets go unasked. It is empty if nothing may be reclaimed now. */
    Optional<LimitCalls.Allowance> allowance();

    /** Returns false if the objects must be offered again. */
    boolean reclaim(
        IdSet ids, long due, long horizon, IndexClient searched, LimitCalls.Allowance foundUnder);
  }

  private final Replica replica;
  private final Index index;
  private final IndexClient copies;
  private final OrdinaryCommits ordinary;
  private final FailureLog failures;
  private final BatchSpan batchSpan;
  private final PassSize passSize;
  private final CommitShare share;
  private final SupportLog supports;
  private final Lookahead lookahead = new Lookahead();
  private @Nullable LargeCommit large;
  private long largeSinceMs;

  /** A commit that it knew of at some time, and since when. The next is noted once it is judged. */
  private long awaited;

  private long awaitedSinceMs;

  private Judge(Replica replica, Index index, IndexClient copies) {
    this.replica = replica;
    this.index = index;
    this.copies = copies;
    failures = new FailureLog(replica, "judging");
    batchSpan = new BatchSpan(replica.partitions());
    passSize = new PassSize(replica, index.limits());
    share = new CommitShare(replica, index.limits(), passSize);
    supports = new SupportLog(replica, copies, index.limits());
    ordinary =
        new OrdinaryCommits(Math.min(DetachCalls.LEAST_LISTED, index.limits().early().objects()));
  }

  /**
   * Runs for as long as the copy lives.
   *
   * @param dearSearches the node's permits to search overtaking commits at length
   */
  public static Judge start(
      Replica replica,
      Index index,
      IndexClient copies,
      Reclaimer reclaimer,
      Semaphore dearSearches) {
    Judge judge = new Judge(replica, index, copies);
    Overtaker overtaker = new Overtaker(replica, index, copies, reclaimer, dearSearches);
    replica.network().serve(JudgeCalls.Overtake.class, replica.partition(), overtaker::take);
    if (replica.partition() == partition(replica.partitions())) {
      replica.loop().repeat(Records.gatherMs(replica) / 2, judge.failures.watching(judge::catchUp));
      var overtaking = new Overtaking(replica, index, judge.failures::isFailing);
      replica.loop().repeat(Records.gatherMs(replica), overtaking::turn);
    }
    return judge;
  }

  /** The partition whose leading copy judges. */
  public static int partition(int partitions) {
    return Ids.partition(Ids.ROOT, partitions);
  }

  public Optional<Progress> progress() {
    return Optional.ofNullable(large)
        .map(
            commit ->
                new Progress(commit.tid(), Math.max(0, commit.tops().next(0)), commit.progress()));
  }

  public SupportLog supports() {
    return supports;
  }

  public OrdinaryCommits ordinaryCommits() {
    return ordinary;
  }

  public boolean isOnALongWalk() {
    return large != null && replica.loop().millis() - largeSinceMs > LONG_WALK_MS;
  }

  /** In words, what holds it up: if its calls keep failing, or it is behind the window. */
  public Optional<String> delay() {
    Optional<String> failing =
        failures.lastingCause().map(cause -> "its calls keep failing. The last: " + cause);
    boolean isBehind =
        index.marks().judged().through() < Math.min(awaited, replica.time().floor())
            && replica.loop().millis() - awaitedSinceMs > NOTEWORTHY_DELAY_MS;
    if (failing.isPresent() || !isBehind) {
      return failing;
    }
    return Optional.of(
        large == null ? "it has a backlog of commits" : "it is searching commit " + large.tid());
  }

  private void catchUp() {
    if (!replica.leads() || index.marks().awaitsOldGarbage()) {
      supports.refuse();
      return;
    }
    LedgerCalls.Newest newest = replica.cluster().askLedger(new LedgerCalls.GetNewest());
    Records.awaitApplied(replica, newest.lastCommit(), failures);
    Verdicts verdicts = new Verdicts(replica, index.marks(), failures);
    long beganMs = replica.loop().millis();
    passSize.note(verdicts.last().through(), newest.lastCommit());
    if (verdicts.last().through() >= awaited || newest.rebuilding()) {
      awaited = newest.lastCommit();
      awaitedSinceMs = beganMs;
      failures.clear();
    }
    supports.resume(verdicts);
    try {
      if (newest.rebuilding()) {
        supports.refuse();
      } else if (verdicts.last().through() >= newest.lastCommit()) {
        supports.serve(verdicts);
      }
      while (!newest.rebuilding()
          && replica.leads()
          && verdicts.last().through() < newest.lastCommit()) {
        long after = verdicts.last().through();
        judgeNext(verdicts, newest.lastCommit());
        failures.clear();
        if (verdicts.last().through() > after) {
          supports.serve(verdicts);
        }
      }
      if (largeSinceMs < beganMs) {
        lookahead.keptUp();
      }
    } catch (Unavailable e) {
      failures.add(e);
      batchSpan.failed();
      replica.counters().get("verdicts_retried").increment();
    } catch (Inconsistent e) {
      // This throws if another judge has come between, which would explain it.
      verdicts.addLines(0, List.of());
      index.alarm().raise("safety_alarms", Objects.requireNonNull(e.getMessage()));
    } finally {
      large = null;
      supports.rest(verdicts);
    }
  }

  private void judgeNext(Verdicts verdicts, long lastCommit) {
    verdicts.endMoves();
    long after = verdicts.last().through();
    long end = batchSpan.end(after, lastCommit);
    IndexClient patient =
        copies.repeatingWith(verdicts.repeater(PASS_PATIENCE_MS)).waitingTimes(Round.TIMEOUTS);
    var source = new RowSource(replica, patient, index.limits(), view(end, false, 0), after);
    long beganMs = replica.loop().millis();
    Pass pass = new Pass(source, verdicts.last(), passSize, share.rows());
    long listedMs = replica.loop().millis();
    JudgeRecord.Verdict verdict = pass.judge(verdicts.newName());
    long judgedMs = replica.loop().millis();
    long through = verdict.result().through();
    if (through > after) {
      verdicts.add(verdict);
      ordinary.note(after, verdict, pass.orphansInUse());
    }
    Budget spent = pass.budget();
    if (replica.loop().millis() - beganMs > LONG_WALK_MS) {
      LOG.info(
          "a pass over {} ms of commits took {} ms to list them, {} ms in {} rounds, and {} ms to log {} entries",
          (through - after) / TIDS_A_MS,
          listedMs - beganMs,
          judgedMs - listedMs,
          spent.rounds(),
          replica.loop().millis() - judgedMs,
          verdict.entries());
    }
    if (spent.tookAMidSizedCommit()) {
      share.wasUsed();
    }
    if (pass.large() != 0) {
      batchSpan.metLarge(pass.large() - after);
      if (!pinAhead(verdicts, pass.large(), lastCommit)) {
        judgeLarge(verdicts, pass.large());
      }
    } else if (through == lastCommit) {
      batchSpan.caughtUp(end - after, spent.fullness());
    } else if (spent.wasHalved()) {
      batchSpan.overran(through - after, spent.fullnessOfTheRest());
    } else {
      batchSpan.took(through - after, through < end, spent.fullness());
    }
  }

  /** Returns whether it has logged new pins, with which the large commit may be a small one. */
  private boolean pinAhead(Verdicts verdicts, long tid, long lastCommit) {
    if (tid == lastCommit || !lookahead.isWorthTrying()) {
      return false;
    }
    long dueMs = replica.time().clockMs();
    LargeCommit commit = begin(verdicts, tid, dueMs);
    List<JudgeRecord.Pin> pins =
        lookahead.pins(
            context(verdicts, Lookahead.end(tid, lastCommit), dueMs),
            tid,
            commit.unseatedByTheCommit(),
            verdicts.last().standingPins());
    large = null;
    if (!pins.isEmpty()) {
      verdicts.addPins(pins);
      replica.counters().get("pins_proven").add(pins.size());
    }
    return !pins.isEmpty();
  }

  private LargeCommit begin(Verdicts verdicts, long tid, long dueMs) {
    LargeCommit commit = new LargeCommit(context(verdicts, tid, dueMs), verdicts);
    large = commit;
    largeSinceMs = replica.loop().millis();
    return commit;
  }

  private void judgeLarge(Verdicts verdicts, long tid) {
    long beganMs = replica.loop().millis();
    long leftMs =
        replica.cluster().askLedger(new LedgerCalls.GetWindows(new long[] {tid})).leftMs()[0];
    long dueMs = replica.time().clockMs() + Math.min(leftMs, LONGEST_PATIENCE_MS);
    LargeCommit commit = begin(verdicts, tid, dueMs);
    JudgeRecord.Verdict verdict = commit.judge();
    lookahead.noteNewRanks(commit.newRanks());
    long orphans = verdict.sizes().stream().mapToLong(JudgeRecord.Size::objects).sum();
    share.judgedAlone(orphans, commit.newRanks());
    large = null;
    replica.counters().get("commits_judged_alone").increment();
    if (commit.progress() > index.limits().quickRows()) {
      LOG.info(
          "commit {} detached {} objects, which were found in {} ms",
          tid,
          orphans,
          replica.loop().millis() - beganMs);
    }
  }

  private Viewpoint view(long tid, boolean paced, long dueMs) {
    long position = replica.position();
    return new Viewpoint(position, position, paced, dueMs, new Lens(Lens.Side.PAST, tid, 0));
  }

  private SearchContext context(Verdicts verdicts, long tid, long dueMs) {
    return new SearchContext(
        replica,
        index.alarm(),
        copies.repeatingWith(verdicts.repeater(LONGEST_PATIENCE_MS)),
        index.limits(),
        index.marks().judged().reachable(),
        view(tid, true, dueMs),
        verdicts.newName(),
        replica.position(),
        Rank.BOTTOM,
        verdicts::isUnbroken,
        RankLog.OF_SWEEPS);
  }
}
