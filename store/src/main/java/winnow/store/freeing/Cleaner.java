package winnow.store.freeing;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import winnow.replica.Replica;
import winnow.replica.pacing.DiskWork;
import winnow.store.Backlog;
import winnow.store.Contents;
import winnow.store.StoreTuning;
import winnow.store.Totals;
import winnow.store.segments.Ranges;
import winnow.store.segments.Region;
import winnow.store.segments.RegionMap;

/**
 * Erases dead bytes and gives their space back. One fiber makes every {@link RegionRewrite}, so no
 * two meet in a segment. It takes executed sets, everyday deaths and the preparing of open sets in
 * turn. {@link SmallGapFinder} get the time that is left.
 */
public final class Cleaner {
  private static final long POLL_MS = 100;
  private static final int PARTITIONS_A_PAUSE = 32;
  private static final int MOST_PAUSES = 4;
  private static final int REGIONS_A_MAPPING = 16;

  /** The node shows these from its start. */
  private static final List<String> COUNTERS =
      List.of(
          "store_maps_made_late",
          "store_punches",
          "store_returned_bytes",
          "store_rewritten_bytes",
          "store_set_aside_bytes",
          "store_zeroed_bytes");

  private final Replica replica;
  private final Contents contents;
  private final StoreTuning.Cleaning tuning;
  private final DeadRanges deaths;
  private final FreeingPlanner planner;
  private final SmallGapFinder specks;

  private long deathsVisitedMs;
  private boolean keepsUp;

  public Cleaner(Replica replica, Contents contents, FreeingPlanner planner) {
    this.replica = replica;
    this.contents = contents;
    this.planner = planner;

    tuning = contents.tuning().cleaning();
    deaths = contents.deaths();
    specks = new SmallGapFinder(replica, contents, this::visit);
    deathsVisitedMs = replica.loop().millis();
    COUNTERS.forEach(replica.counters()::get);
  }

  public void start() {
    replica
        .loop()
        .spawn(
            () -> {
              visit(deaths.settledMs(clockMs())).resume();
              while (contents.totals().unerasedRegions > 0) {
                eraseOldRegions();
                do {
                  freeDeaths();
                } while (freePlan());
              }
              replica.loop().repeat(0, this::turn);
            });
  }

  /** A tool that copied the folder may have filled its holes. */
  private boolean punchFilled() {
    OptionalLong segment = contents.files().takeFilled();
    long written = contents.segments().written();
    segment.ifPresent(
        number ->
            visit(clockMs())
                .wipeUnnamed(
                    RegionMap.regionsOf(number)
                        .filter(it -> it * Region.BYTES < written)
                        .toArray()));
    return segment.isPresent();
  }

  /** Version 0.1.0 left dead bytes on pages in use, and kept no note of where. */
  private void eraseOldRegions() {
    Totals totals = contents.totals();
    long from = Math.max(0, totals.unerasedRegions - tuning.maxRegions());
    visit(clockMs()).wipeUnnamed(LongStream.range(from, totals.unerasedRegions).toArray());
    totals.unerasedRegions = from;
    replica.awaitSaved();
  }

  private void turn() {
    boolean freedPlan = freePlan();
    boolean freedDeaths = !(freedPlan && mayDeathsWait()) && freeDeaths();
    if (freedPlan
        || prepare()
        || makeFinalMaps()
        || freedDeaths
        || punchFilled()
        || repack()
        || specks.returnSome()) {
      return;
    }
    if (!deaths.isEmpty() || deaths.toRepack().size() > 0) {
      replica.loop().sleep(POLL_MS);
    } else if (planner.plans().stream()
        .anyMatch(it -> it.mayFree() || it.isToPrepare() || it.isToMap())) {
      contents.cleaner().awaitAtMost(POLL_MS);
    } else {
      contents.cleaner().awaitAtMost(specks.msUntilDue());
    }
  }

  /** A visit for everyday deaths takes about as long as one for a plan, and returns far less. */
  private boolean mayDeathsWait() {
    return replica.loop().millis() - deathsVisitedMs < tuning.longestWaitMs();
  }

  private boolean freePlan() {
    Plan plan = planner.plans().stream().filter(Plan::mayFree).findFirst().orElse(null);
    if (plan == null) {
      return false;
    }
    List<Long> regions = plan.toFree(tuning.regionsAVisit());
    int visited =
        regions.isEmpty()
            ? 0
            : visit(plan.dueMs(), () -> plan.freeing(regions.getFirst())).free(regions, plan);
    if (plan.freed(visited)) {
      planner.freed(plan);
      plan.showRegionsTo(specks);
    }
    return true;
  }

  /** Each visit costs two saves and some fsyncs, so a cleaner that keeps up makes few of them. */
  private boolean freeDeaths() {
    if (keepsUp && replica.loop().millis() < nextVisitMs()) {
      return false;
    }
    List<DeadRanges.Dead> due = deaths.due(tuning.regionsAVisit());
    if (due.isEmpty()) {
      return false;
    }
    Map<Long, DeadRanges.Dead> byRegion = new LinkedHashMap<>();
    due.forEach(dead -> byRegion.put(dead.region, dead));
    int visited =
        visit(deaths.settledMs(clockMs()))
            .free(
                List.copyOf(byRegion.keySet()),
                region -> Objects.requireNonNull(byRegion.get(region)).ranges());
    keepsUp = visited == due.size() && visited < tuning.regionsAVisit() && !deaths.isFull();
    deaths.done(due.subList(0, visited));
    deathsVisitedMs = replica.loop().millis();
    return true;
  }

  /** Turns are a little more than a pause apart, so that what one finds is ripe at the next. */
  private long nextVisitMs() {
    long pauseMs = pauseMs();
    return replica.stagger().nextTurnMs(deathsVisitedMs + pauseMs / 2, pauseMs + pauseMs / 8);
  }

  /** Among many partitions each has few deaths, and the visits' fixed cost would be nearly all. */
  private long pauseMs() {
    long least = tuning.longestWaitMs();
    return Math.clamp(
        least * replica.partitions() / PARTITIONS_A_PAUSE, least, MOST_PAUSES * least);
  }

  private boolean repack() {
    Backlog<long[]> owed = deaths.toRepack();
    if (owed.size() == 0 || !RegionRewrite.hasRoomToMove(replica, Region.BYTES)) {
      return false;
    }
    Backlog.Item<long[]> oldest = owed.get(0);
    visit(oldest.dueMs()).free(List.of(oldest.work()[0]), _ -> Ranges.NONE);
    owed.removeOldest(1);
    return true;
  }

  private boolean prepare() {
    long nowMs = clockMs();
    Plan plan =
        planner.plans().stream()
            .filter(it -> it.isToPrepare() && it.lateMs(nowMs) >= 0)
            .findFirst()
            .orElse(null);
    if (plan == null) {
      return false;
    }
    List<Long> regions = plan.toPrepare(tuning.regionsAVisit(), nowMs);
    int visited =
        visit(plan.dueMs(), () -> plan.preparing(clockMs())).prepare(regions, planner::doomed);
    plan.prepared(regions.subList(0, visited));
    return true;
  }

  private boolean makeFinalMaps() {
    for (Plan plan : planner.plans()) {
      List<Long> regions = plan.takeToMap(REGIONS_A_MAPPING, clockMs());
      if (!regions.isEmpty() && planner.hasMemoryToSpare()) {
        visit(plan.dueMs()).makeFinalMaps(regions, plan);
        return true;
      }
    }
    return false;
  }

  private RegionRewrite visit(long dueMs) {
    return visit(dueMs, () -> planner.workOfOthers(clockMs()));
  }

  private RegionRewrite visit(long dueMs, Supplier<DiskWork> work) {
    return new RegionRewrite(replica, contents, dueMs, work);
  }

  private long clockMs() {
    return replica.time().clockMs();
  }
}
