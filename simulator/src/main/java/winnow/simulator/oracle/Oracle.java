package winnow.simulator.oracle;

import static winnow.simulator.oracle.Violation.Kind.BROKEN_LOG;
import static winnow.simulator.oracle.Violation.Kind.WRONG_ANSWER;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import winnow.model.Ids;
import winnow.model.Topology;
import winnow.model.log.Batch;
import winnow.model.log.CollectorRecord;
import winnow.model.log.Commit;
import winnow.model.log.CommitPart;
import winnow.model.log.Entry;
import winnow.model.log.JudgeRecord;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LogRecord;
import winnow.model.log.Notice;
import winnow.model.log.Replayed;
import winnow.model.log.SweepRecord;
import winnow.model.log.Write;
import winnow.world.JudgeOracle;
import winnow.world.World;

/**
 * The referee of the log. It sees each record at the instant when it commits, and shares no code
 * and no state with the ledger, the stores or the collector.
 */
public final class Oracle {
  /** What has been reclaimed over the database's life. */
  public record Total(long objects, long bytes) {}

  private final LoggedParts parts = new LoggedParts();
  private final Graph graph = new Graph();
  private final JudgeOracle verdicts =
      new JudgeOracle(
          wrong -> {
            throw new Violation(Violation.Kind.WRONG_VERDICT, wrong);
          });
  private final Ranks ranks = new Ranks(graph, verdicts);
  private final LargeDetaches detaches = new LargeDetaches(graph, verdicts);
  private final Protections protections = new Protections(graph, verdicts);
  private final Coverage coverage;
  private final TwoSteps twoSteps = new TwoSteps(graph);
  private final Requests requests;
  private final Changes changes = new Changes();
  private final Undos undos = new Undos(graph);
  private final Window window;
  private final Awaited awaited;
  private final Lag lag;
  private final Listings listings;
  private final Map<Long, Set<Long>> openSweeps = new TreeMap<>();
  private final Map<Long, Long> horizons = new TreeMap<>();
  private final NavigableMap<Long, Total> totals = new TreeMap<>(Map.of(0L, new Total(0, 0)));
  private final NavigableMap<Long, List<Write>> commits = new TreeMap<>();
  private final List<Consumer<Entry>> watchers = new ArrayList<>();
  private final List<Long> clockAfterBatch = new ArrayList<>(List.of(0L));
  private final List<Long> positionAfterBatch = new ArrayList<>(List.of(0L));
  private @Nullable Topology topology;
  private List<Write> imported = List.of();
  private boolean importing;
  private int partitions;
  private long position;

  /** The founding commit, or the end of the import. */
  private long firstCommit;

  /** {@code tickEntries} is how many of a partition's queue entries may fall due in one tick. */
  public Oracle(World world, int tickEntries) {
    coverage = new Coverage(graph, ranks, verdicts, tickEntries);
    window = new Window(world);
    requests = new Requests(graph, twoSteps, world::millis);
    listings = new Listings(graph, window);
    awaited = new Awaited(graph, verdicts, window);
    lag = new Lag(graph, window, awaited);
  }

  /** Shows the watcher each entry, just before it is judged. */
  public void watch(Consumer<Entry> watcher) {
    watchers.add(watcher);
  }

  /** Says what the next import loads, which the log will not show. */
  public void expectImport(List<Write> writes) {
    imported = writes;
  }

  public void committed(byte[] bytes) {
    Batch batch = Batch.decode(bytes);
    if (batch.previous() != position) {
      throw new Violation(BROKEN_LOG, "a batch after " + batch.previous() + " follows " + position);
    }
    for (Entry entry : batch.entries()) {
      if (entry.tid() <= position) {
        throw new Violation(BROKEN_LOG, "TID " + entry.tid() + " follows " + position);
      }
      position = entry.tid();
      watchers.forEach(watcher -> watcher.accept(entry));
      judge(entry.record());
    }
    clockAfterBatch.add(window.time().clockMs());
    positionAfterBatch.add(position);
  }

  public Graph graph() {
    return graph;
  }

  public JudgeOracle verdicts() {
    return verdicts;
  }

  public Listings listings() {
    return listings;
  }

  public Undos undos() {
    return undos;
  }

  public Window window() {
    return window;
  }

  public Optional<Topology> topology() {
    return Optional.ofNullable(topology);
  }

  public long position() {
    return position;
  }

  public long lastCommit() {
    return window.commitAt(position);
  }

  /** The members of every open sweep. */
  public List<Life> condemned() {
    return openSweeps.values().stream().flatMap(Set::stream).map(graph::get).toList();
  }

  public Total reclaimed() {
    return totals.lastEntry().getValue();
  }

  /** Whether every orphan is reclaimed, every reference released and every candidate settled. */
  public boolean isSettled() {
    return isSettledThrough(position);
  }

  /** The same, for only what is due once the floor is at this TID. */
  public boolean isSettledThrough(long floor) {
    return graph.orphans().stream().allMatch(life -> life.dueAt() > floor)
        && openSweeps.keySet().stream().allMatch(sweep -> horizons.getOrDefault(sweep, 0L) > floor)
        && twoSteps.isIdle()
        && coverage.isIdleThrough(floor);
  }

  /** What the reclaim lag is now, by brute force. */
  public long trueLagMs() {
    return lag.longestWaitMs(verdicts.judged().through());
  }

  /** Each total that stood at or after a TID. */
  Collection<Total> totalsSince(long tid) {
    return totals.tailMap(totals.floorKey(tid)).values();
  }

  /** The log's clock after so many batches. */
  long clockMsAfter(int batches) {
    return clockAfterBatch.get(Math.min(batches, clockAfterBatch.size() - 1));
  }

  long positionAfter(int batches) {
    return positionAfterBatch.get(Math.min(batches, positionAfterBatch.size() - 1));
  }

  Changes changes() {
    return changes;
  }

  TwoSteps twoSteps() {
    return twoSteps;
  }

  Requests requests() {
    return requests;
  }

  public boolean isRebuilding() {
    return coverage.isRebuilding();
  }

  /** While the index is being built, the status says that in place of a lag. */
  void checkLag(long askedMs, long reportedMs) {
    if (!coverage.isRebuilding()) {
      lag.check(askedMs, reportedMs);
    }
  }

  private void judge(LogRecord record) {
    awaited.apply(record);
    parts.note(position, record);
    if (record instanceof LedgerRecord order) {
      detaches.apply(order);
      protections.apply(order);
    }
    switch (record) {
      case Commit commit -> judgeCommit(graph.withWholeLists(parts.whole(commit)));
      case CommitPart _ -> throw new Violation(BROKEN_LOG, "the log holds a part's bodies again");
      case Replayed _ -> throw new Violation(BROKEN_LOG, "only a standby replays objects");
      case Notice notice -> judgeNotice(notice);
      case SweepRecord _ when importing -> {} // Ids that were reclaimed in another database.
      case SweepRecord step -> judgeSweep(step);
      case CollectorRecord work -> judgeCollector(work);
      case LedgerRecord.Prepared prepared ->
          requests.prepared(position, prepared, parts.whole(prepared.commit()));
      case LedgerRecord.Staged part -> twoSteps.staged(part);
      case LedgerRecord.Renewed renewed -> twoSteps.renewed(renewed);
      case LedgerRecord.Aborted aborted -> twoSteps.aborted(aborted);
      case LedgerRecord.Placement placement -> topology = placement.topology();
      case LedgerRecord.SetGrace grace -> window.setGrace(grace.graceMs());
      case LedgerRecord.Hold hold -> window.hold(hold);
      case LedgerRecord.ReleaseHold release -> window.releaseHold(release.name());
      case LedgerRecord.Rebuilt built -> coverage.rebuilt(built.marker(), position);
      case LedgerRecord.Analysed analysed when analysed.clockMs() > window.time().clockMs() ->
          throw new Violation(Violation.Kind.HIDDEN_LAG, analysed + " is ahead of the log's clock");
      case LedgerRecord _ -> {}
    }
  }

  private void judgeCommit(Commit commit) {
    if (lastCommit() != 0 && !undos.explains(commit)) {
      requests.committed(position, commit);
    } else if (lastCommit() == 0) {
      firstCommit = position;
    }
    commits.put(position, commit.writes());
    changes.committed(position, commit);
    listings.committed(position, commit);
    verdicts.committed(position, commit.writes());
    window.commit(position);
    long reachableBefore = (long) graph.present().size() - graph.orphans().size();
    Set<Long> candidates = graph.commit(position, commit.writes());
    undos.committed(position, commit);
    candidates.forEach(id -> coverage.queue(id, position, position));
    detaches.committed(position, candidates, reachableBefore);
    protections.committed(position, candidates, reachableBefore);
    ranks.commit(position, commit.writes().stream().map(Write::id).toList());
    coverage.check(position);
  }

  private void judgeNotice(Notice notice) {
    undos.notice(notice);
    switch (notice) {
      case Notice.Genesis genesis -> {
        partitions = genesis.partitions();
        window.setGrace(genesis.graceMs());
      }
      case Notice.Tick tick -> {
        window.tick(position, tick);
        twoSteps.tick(tick.clockMs());
        coverage.tick(position, tick.floor(), partitions);
      }
      case Notice.Loading _ -> {
        importing = true;
        ranks.rebuild(position);
        verdicts.committed(position, imported);
        graph.commit(position, imported).forEach(id -> coverage.queue(id, position, position));
      }
      case Notice.Base _ -> {
        importing = false;
        firstCommit = position;
        window.commit(position);
      }
      case Notice.Pause _ -> openSweeps.clear();
      case Notice.Rebuild build when build.isPartial() -> rebuildSome(build);
      case Notice.Rebuild build ->
          rebuild(build.withoutWindow() ? position : Math.max(window.time().floor(), firstCommit));
      default -> {}
    }
  }

  /** A new index replays the commits after its base, each with its writes in the order of ids. */
  private void rebuild(long base) {
    openSweeps.clear();
    detaches.rebuild(base);
    verdicts.rebuild(position, base);
    coverage.rebuild(position, base, _ -> true, /* keepsWindows= */ false);
    ranks.rebuild(position);
    commits
        .tailMap(base, false)
        .forEach(
            (tid, writes) -> {
              List<Write> sorted =
                  writes.stream().sorted(Comparator.comparingLong(Write::id)).toList();
              graph.candidates(tid, sorted).forEach(id -> coverage.queue(id, tid, tid));
              ranks.commit(tid, sorted.stream().map(Write::id).toList());
            });
  }

  /**
   * Every mark, question and window stays as it is. The new copies must queue just what the log
   * did, so an attempt that cannot tell the order of a commit's writes has to be given up.
   */
  private void rebuildSome(Notice.Rebuild build) {
    long base = Math.min(Math.max(window.time().floor(), firstCommit), verdicts.judged().through());
    LongPredicate isRebuilt = id -> build.builds(Ids.partition(id, partitions));
    openSweeps.clear();
    verdicts.breakChain(position);
    coverage.rebuild(position, base, isRebuilt, /* keepsWindows= */ true);
    ranks.forgetJudged(position);
    commits
        .tailMap(base, false)
        .forEach(
            (tid, writes) ->
                graph.candidates(tid, writes).stream()
                    .filter(isRebuilt::test)
                    .forEach(id -> coverage.queue(id, tid, tid)));
  }

  private void judgeSweep(SweepRecord step) {
    Set<Long> members = openSweeps.computeIfAbsent(step.sweep(), _ -> new TreeSet<>());
    switch (step) {
      case SweepRecord.Condemn condemn -> {
        horizons.put(step.sweep(), condemn.horizon());
        condemn.ids().forEach(members::add);
      }
      case SweepRecord.Spare spare -> spare.ids().forEach(members::remove);
      case SweepRecord.Execute execute -> judgeExecute(execute, members);
      case SweepRecord.End _ -> openSweeps.remove(step.sweep());
      default -> {}
    }
  }

  private void judgeExecute(SweepRecord.Execute execute, Set<Long> members) {
    if (window.isHeld()) {
      throw new Violation(Violation.Kind.SHORT_WINDOW, execute + " comes under a hold");
    }
    openSweeps.remove(execute.sweep());
    twoSteps.checkExecute(members);
    detaches.checkExecute(members);
    protections.checkExecute(members);
    graph.reclaim(position, members, window.time().floor());
    members.forEach(id -> window.checkReclaimed(graph.get(id)));
    coverage.reclaimed(members);
    members.forEach(verdicts::reclaimed);
    long bytes = members.stream().mapToLong(id -> graph.get(id).newest().body().length).sum();
    if (execute.objects() != members.size() || execute.bytes() != bytes) {
      throw new Violation(
          WRONG_ANSWER,
          execute + " reclaims " + members.size() + " objects of " + bytes + " bytes");
    }
    totals.put(
        position, new Total(reclaimed().objects() + members.size(), reclaimed().bytes() + bytes));
    coverage.check(position);
  }

  private void judgeCollector(CollectorRecord work) {
    switch (work) {
      case CollectorRecord.Suspect suspect -> {
        suspect.ids().forEach(id -> suspect(id));
      }
      case CollectorRecord.Release release -> {
        for (CollectorRecord.Released released : release.all()) {
          released
              .referrers()
              .forEach(dead -> coverage.release(position, released.survivor(), dead));
        }
      }
      case CollectorRecord.Cursor cursor -> coverage.settle(cursor, partitions);
      case CollectorRecord.Rerank rerank -> {
        List<Long> unsupported = ranks.rerank(rerank);
        unsupported.forEach(id -> suspect(id));
      }
      case JudgeRecord record -> {
        if (verdicts.apply(record) && record instanceof JudgeRecord.Verdict verdict) {
          ranks.follow(verdict);
          protections.judged(verdict);
        }
      }
      case CollectorRecord.StartRanks _ -> {}
    }
    coverage.check(position);
  }

  private void suspect(long id) {
    coverage.queue(id, Math.max(graph.get(id).lastUse(), verdicts.markOf(id)), position);
  }
}
