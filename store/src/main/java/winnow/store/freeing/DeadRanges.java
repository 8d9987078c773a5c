package winnow.store.freeing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import winnow.replica.Replica;
import winnow.store.Backlog;
import winnow.store.Kinds;
import winnow.store.StoreTuning;
import winnow.store.segments.Ranges;
import winnow.store.segments.Region;

/**
 * The addresses that nothing points to any more, until the {@link Cleaner} has erased them and
 * returned their space.
 *
 * <p>A death is only appended to a backlog, with no look-up. They are sorted by region in memory,
 * where they wait for their neighbours: the longer, the more it would cost to return each byte now.
 * An item leaves the backlog once all its regions are done.
 */
public final class DeadRanges {
  private static final int RANGES_A_TURN = 1_024;

  /** What has died in one region. */
  static final class Dead {
    final long region;

    private final long firstItem;
    private final long sinceMs;
    private final Ranges.Builder ranges = new Ranges.Builder();
    private int count;
    private long bytes;

    private Dead(long region, long firstItem, long sinceMs) {
      this.region = region;
      this.firstItem = firstItem;
      this.sinceMs = sinceMs;
    }

    Ranges ranges() {
      return ranges.build();
    }

    /** Its age, in waits. It costs a punch for each range, or else writing all the rest. */
    private double ripeness(long nowMs, StoreTuning.Cleaning tuning) {
      long cost = Math.min((long) count * PageChoice.PUNCH_BYTES, Region.BYTES - bytes);
      return (double) (nowMs - sinceMs)
          / Math.clamp(
              tuning.leastWaitMs() * cost / bytes, tuning.leastWaitMs(), tuning.longestWaitMs());
    }
  }

  private final Replica replica;

  private final StoreTuning.Cleaning tuning;
  private final Wakeup cleaner;
  private final Backlog<Ranges> backlog;
  private final Backlog<long[]> toRepack;
  private final List<LongUnaryOperator> sources = new ArrayList<>();

  /** In the order of their first deaths. */
  private final Map<Long, Dead> waiting = new LinkedHashMap<>();

  private int waitingRanges;

  // Items are numbered from the oldest that the backlog had when it was opened.
  private long removed;
  private long sorted;

  public DeadRanges(Replica replica, StoreTuning.Cleaning tuning, Wakeup cleaner) {
    this.cleaner = cleaner;
    this.tuning = tuning;
    this.replica = replica;

    backlog = new Backlog<>(replica.rows(), Kinds.TO_CLEAN, Ranges.class);
    toRepack = new Backlog<>(replica.rows(), Kinds.TO_REPACK, long[].class);
  }

  /** Regions whose dead are erased, but whose survivors the disk had no room to move. */
  public Backlog<long[]> toRepack() {
    return toRepack;
  }

  /** Names a stage that adds deaths, by when its oldest unfinished work fell due. */
  public void comeFrom(LongUnaryOperator settledMs) {
    sources.add(settledMs);
  }

  /** {@code nowMs}, or else when the oldest work fell due that has yet to add its deaths. */
  private long sourcesSettledMs(long nowMs) {
    long oldestMs = sources.isEmpty() ? nowMs : Long.MAX_VALUE;
    for (LongUnaryOperator source : sources) {
      oldestMs = Math.min(oldestMs, source.applyAsLong(nowMs));
    }
    return oldestMs;
  }

  /**
   * Records that nothing points to these bodies any more. They are dated by the oldest work whose
   * deaths will queue behind them, so that the first item's date is always the oldest.
   */
  public void add(Ranges bodies, long dueMs) {
    if (bodies.count() > 0) {
      backlog.add(sourcesSettledMs(dueMs), bodies);

      cleaner.signal();
    }
  }

  /** When the oldest work fell due whose space is not back, at whatever stage it is. */
  public long settledMs(long nowMs) {
    return Math.min(backlog.settledMs(nowMs), sourcesSettledMs(nowMs));
  }

  boolean isEmpty() {
    return backlog.size() == 0;
  }

  /**
   * In a fiber: the regions to visit now, ripest first, so that a disk that cannot keep up spends
   * its time where most comes back.
   */
  List<Dead> due(int most) {
    sort();
    long nowMs = replica.loop().millis();
    return waiting.values().stream()
        .filter(dead -> isFull() || dead.ripeness(nowMs, tuning) >= 1)
        .sorted(Comparator.comparingDouble(dead -> -dead.ripeness(nowMs, tuning)))
        .limit(most)
        .toList();
  }

  /** The space of these is back, durably. */
  void done(List<Dead> visited) {
    for (Dead dead : visited) {
      waiting.remove(dead.region);
      waitingRanges -= dead.count;
    }
    long firstNeeded = waiting.isEmpty() ? sorted : waiting.values().iterator().next().firstItem;
    backlog.removeOldest((int) (firstNeeded - removed));
    removed = firstNeeded;
  }

  boolean isFull() {
    return waitingRanges >= tuning.maxRanges() || waiting.size() >= tuning.maxRegions();
  }

  private void sort() {
    for (int rested = waitingRanges; sorted < removed + backlog.size() && !isFull(); sorted++) {
      backlog.get(sorted - removed).work().forEachUnit(Region.BYTES, this::note);
      if (waitingRanges - rested >= RANGES_A_TURN) {
        rested = waitingRanges;
        replica.loop().giveWay();
      }
    }
  }

  private void note(long region, Ranges part) {
    Dead dead =
        waiting.computeIfAbsent(region, _ -> new Dead(region, sorted, replica.loop().millis()));
    dead.ranges.add(part);
    dead.count += part.count();
    dead.bytes += part.bytes();
    waitingRanges += part.count();
  }
}
