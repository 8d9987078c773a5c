package winnow.store.freeing;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import winnow.gate.OpenSet;
import winnow.model.IdSet;
import winnow.model.log.SweepRecord;
import winnow.replica.pacing.DiskWork;
import winnow.store.segments.Ranges;
import winnow.store.segments.Region;
import winnow.store.segments.RegionMap;

/**
 * The addresses that die if a set is executed, and how far the {@link Cleaner} has got with them.
 *
 * <p>It holds addresses, which are never reused, and not positions. It is only in memory: a restart
 * plans the open sets again, and the {@link Purge} frees whatever no plan has freed.
 */
final class Plan {
  /** A plan is behind once it has lost one part in so many of the time that it keeps in hand. */
  private static final int BEHIND_PARTS = 8;

  /** Finding the addresses may take one part in so many of the time until the set is due. */
  private static final int FINDING_PARTS = 5;

  /** So long before a set is due, visits that would be in its way stop resting. */
  private static final long CLEARING_MS = 3_000;

  /** The final maps are made this long before the set is due, so that few regions change after. */
  private static final long MAPS_AHEAD_MS = 10_000;

  /** And so much earlier for each region, since the lane has other partitions' to make too. */
  private static final long MAPS_AHEAD_MS_A_REGION = 100;

  /** What a visit moves is on the disk twice, so it gets no further ahead of the timetable. */
  private static final long PREPARING_AHEAD_MS = 2_000;

  /** Each visit costs two saves. */
  private static final int LEAST_REGIONS_A_VISIT = 8;

  private final OpenSet set;
  private final int readyPercent;
  private final RangesByRegion condemned = new RangesByRegion();
  private final RangesByRegion spared = new RangesByRegion();

  /** The spared ids none of whose addresses the plan would free. */
  private final IdSet excluded;

  private final IdSet headersToLeave = new IdSet();
  private final FinalMaps finalMaps = new FinalMaps();

  private final long madeMs;
  private long nextId;
  private long idsFound;
  private long dueMs;

  /** The regions below this have had their doomed bytes set aside. */
  private long nextRegion;

  /** The regions below this have had their final maps made. */
  private long nextToMap;

  private int regionsPrepared;
  private long preparingSinceMs;

  /** From the Execute on: the regions that are still to free, in the order in which they go. */
  private List<Long> toFree = List.of();

  private boolean ordered;

  Plan(OpenSet set, long clockMs, int readyPercent) {
    this.readyPercent = readyPercent;
    madeMs = clockMs;
    this.set = set;
    excluded = set.spared().copy();
    dueMs = set.close().map(SweepRecord.Close::dueMs).orElse(clockMs);
  }

  OpenSet set() {
    return set;
  }

  /** On the log's clock: when the set should be executed, or when it was. */
  long dueMs() {
    return dueMs;
  }

  void executedAt(long clockMs) {
    dueMs = clockMs;
  }

  long memoryBytes() {
    return condemned.memoryBytes() + spared.memoryBytes() + finalMaps.memoryBytes();
  }

  boolean isExecuted() {
    return set.executedAt() != 0;
  }

  /** The next members to look up. They count as found once {@link #found} has them. */
  IdSet unfound(int ids) {
    return set.condemned().slice(nextId, ids, ids);
  }

  /** Whether finding, at its pace so far, would take more than its part of the time. */
  boolean isSlowToFind(long clockMs) {
    return (clockMs - madeMs) * FINDING_PARTS
        > (dueMs - madeMs) * ((double) idsFound / Math.max(1, set.condemned().size()));
  }

  void found(long lastId, int ids, Ranges addresses) {
    idsFound += ids;
    condemned.add(addresses);
    nextId = lastId + 1;
  }

  /** The ids that were found, and have no row to themselves. */
  IdSet headersToLeave() {
    return headersToLeave;
  }

  boolean hasFoundAll() {
    return nextId > set.condemned().last();
  }

  IdSet newlySpared() {
    return set.spared().without(excluded);
  }

  /** Takes every address that these ids have, since any may be the one that was found. */
  void exclude(IdSet ids, Ranges addresses) {
    spared.add(addresses);
    addresses.forEachUnit(Region.BYTES, (region, _) -> finalMaps.drop(region));
    excluded.addAll(ids);
  }

  boolean hasExcludedAll() {
    return excluded.size() == set.spared().size();
  }

  /** What is doomed in a region, as far as is known. Only {@link #dead} may be freed. */
  Ranges doomed(long region) {
    return condemned.in(region).without(spared.in(region));
  }

  boolean mayFree() {
    return isExecuted() && hasFoundAll() && hasExcludedAll();
  }

  Ranges dead(long region) {
    requireMayFree();
    return doomed(region);
  }

  Optional<MapChange> takeFinalMap(long region, RegionMap space) {
    requireMayFree();
    return finalMaps.take(region, space);
  }

  private void requireMayFree() {
    if (!mayFree()) {
      throw new IllegalStateException("the plan of sweep " + set.sweep() + " is not ready to free");
    }
  }

  FinalMaps finalMaps() {
    return finalMaps;
  }

  boolean isToMap() {
    return !isExecuted() && hasFoundAll() && condemned.regions().ceiling(nextToMap) != null;
  }

  /** The next prepared regions whose final maps should be made now. They count as done. */
  List<Long> takeToMap(int most, long clockMs) {
    long aheadMs = MAPS_AHEAD_MS + MAPS_AHEAD_MS_A_REGION * condemned.regions().size();
    if (!isToMap() || clockMs < dueMs - aheadMs) {
      return List.of();
    }
    List<Long> regions =
        condemned.regions().subSet(nextToMap, nextRegion).stream().limit(most).toList();
    nextToMap = regions.isEmpty() ? nextToMap : regions.getLast() + 1;
    return regions;
  }

  boolean isToPrepare() {
    return !isExecuted() && hasFoundAll() && condemned.regions().ceiling(nextRegion) != null;
  }

  /** When all regions should be prepared, on the log's clock. */
  long readyMs() {
    return madeMs + (dueMs - madeMs) * readyPercent / 100;
  }

  /**
   * How far preparing is behind its timetable; below 0 while it is ahead. That spreads the regions
   * evenly until {@link #readyMs}, so that commits feel little, and a set that is spared early has
   * cost little.
   */
  long lateMs(long clockMs) {
    if (regionsPrepared == 0) {
      return Math.max(0, clockMs - readyMs());
    }
    long fromMs = Math.min(preparingSinceMs, readyMs());
    return clockMs - fromMs - (readyMs() - fromMs) * regionsPrepared / condemned.regions().size();
  }

  /**
   * Only a plan that has fallen behind its timetable may slow commits at all. A visit that the
   * Execute overtakes is in the way of the freeing.
   */
  DiskWork preparing(long clockMs) {
    if (isExecuted()) {
      return DiskWork.BRIEF;
    }
    return lateMs(clockMs) * BEHIND_PARTS >= Math.max(1, dueMs - readyMs())
        ? DiskWork.AWAITED
        : DiskWork.ROUTINE;
  }

  /** A prepared region only loses its area. In any other, the survivors have still to move. */
  DiskWork freeing(long region) {
    return region < nextRegion ? DiskWork.BRIEF : DiskWork.AWAITED;
  }

  /** Whether the cleaner's other visits would keep this plan from freeing its set. */
  boolean needsTheWayClear(long clockMs) {
    return isExecuted() || Math.abs(dueMs - clockMs) < CLEARING_MS;
  }

  /** The regions that the timetable has up to a moment from now. */
  List<Long> toPrepare(int most, long clockMs) {
    preparingSinceMs = regionsPrepared == 0 ? clockMs : preparingSinceMs;
    long due =
        condemned.regions().size()
            * (lateMs(clockMs) + PREPARING_AHEAD_MS)
            / Math.max(1, readyMs() - preparingSinceMs);
    return condemned.regions().tailSet(nextRegion).stream()
        .limit(Math.min(most, Math.max(LEAST_REGIONS_A_VISIT, due)))
        .toList();
  }

  void prepared(List<Long> regions) {
    regionsPrepared += regions.size();
    nextRegion = regions.getLast() + 1;
  }

  /**
   * Whole segments, of which the prepared come first, and then those that lose most. One call gives
   * only prepared regions, or only others.
   */
  List<Long> toFree(int most) {
    if (!ordered) {
      Map<Long, Long> bytes =
          condemned.regions().stream()
              .collect(Collectors.toMap(RegionMap::segmentOf, condemned::bytes, Long::sum));
      toFree =
          condemned.regions().stream()
              .sorted(
                  Comparator.comparing((Long region) -> region >= nextRegion)
                      .thenComparingLong(
                          region -> -bytes.getOrDefault(RegionMap.segmentOf(region), 0L)))
              .toList();
      ordered = true;
    }
    return toFree.stream()
        .limit(most)
        .takeWhile(region -> freeing(region) == freeing(toFree.getFirst()))
        .toList();
  }

  void showRegionsTo(SmallGapFinder gaps) {
    gaps.freed(condemned);
  }

  /** Counts the first regions as freed, and says whether they were the last. */
  boolean freed(int regions) {
    toFree = toFree.subList(regions, toFree.size());
    return toFree.isEmpty();
  }
}
