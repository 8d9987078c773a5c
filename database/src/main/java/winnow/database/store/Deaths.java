package winnow.database.store;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import winnow.replica.Replica;

/**
 * The addresses that nothing points to any more, until the {@link Cleaner} has returned their
 * space.
 *
 * <p>A death is only appended to a backlog, with no look-up. The saved ones are sorted by region in
 * memory, where they wait for their neighbours: the longer, the more it would cost to return each
 * byte now. An item leaves the backlog once all its regions are done.
 */
final class Deaths {
  private static final long LEAST_WAIT_MS = 2_000;
  private static final long LONGEST_WAIT_MS = 20_000;

  /** Bounds the memory. Beyond it the oldest are due at once, and the newest stay in the rows. */
  private static final int MAX_RANGES = 65_536;

  private static final int RANGES_A_TURN = 1_024;

  /** What has died in one region. */
  static final class Dead {
    final long region;

    /** When the first of it fell due, on the log's clock. */
    final long dueMs;

    /** Whether a visit may have begun before the last restart. */
    final boolean resumed;

    private final long firstItem;
    private final long sinceMs;
    private final Ranges.Builder ranges = new Ranges.Builder();
    private int count;
    private long bytes;

    private Dead(long region, long dueMs, boolean resumed, long firstItem, long sinceMs) {
      this.region = region;
      this.dueMs = dueMs;
      this.resumed = resumed;
      this.firstItem = firstItem;
      this.sinceMs = sinceMs;
    }

    Ranges ranges() {
      return ranges.build();
    }

    /** It costs a punch for each range, or else writing all the rest. */
    private boolean isDue(long nowMs) {
      long cost = Math.min((long) count * Repack.PUNCH_BYTES, Region.BYTES - bytes);
      long waitMs = Math.clamp(LEAST_WAIT_MS * cost / bytes, LEAST_WAIT_MS, LONGEST_WAIT_MS);
      return nowMs - sinceMs >= waitMs;
    }
  }

  private final Replica replica;
  private final Totals totals;
  private final Backlog<Ranges> backlog;

  /** In the order of their first deaths. */
  private final Map<Long, Dead> waiting = new LinkedHashMap<>();

  private int waitingRanges;

  // Items are numbered from the oldest that the backlog had when it was opened.
  private final long inherited;
  private long removed;
  private long sorted;
  private long saved;

  Deaths(Replica replica, Totals totals) {
    this.replica = replica;
    this.totals = totals;
    backlog = new Backlog<>(replica.rows(), Kinds.TO_CLEAN, Ranges.class);
    inherited = backlog.size();
    saved = inherited;
  }

  /** Records that nothing points to these bodies any more, as of {@code dueMs}. */
  void add(Ranges bodies, long dueMs) {
    if (bodies.count() > 0) {
      backlog.add(dueMs, bodies);
      totals.liveBytes -= bodies.bytes();
    }
  }

  long settledMs(long nowMs) {
    return backlog.settledMs(nowMs);
  }

  /** Starts a fiber that takes turns for as long as there are any. */
  void workOff(Runnable turn) {
    backlog.workOff(replica.loop(), turn);
  }

  boolean hasUnsaved() {
    return saved < removed + backlog.size();
  }

  /** In a fiber: waits until every change so far is durable, these deaths among them. */
  void awaitSaved() {
    long end = removed + backlog.size();
    replica.awaitSaved();
    saved = end;
  }

  /** In a fiber: the regions to visit now, oldest first. All their deaths are saved. */
  List<Dead> due(int limit) {
    sort();
    List<Dead> due = new ArrayList<>();
    long nowMs = replica.loop().millis();
    for (Dead dead : waiting.values()) {
      if (due.size() < limit && (waitingRanges >= MAX_RANGES || dead.isDue(nowMs))) {
        due.add(dead);
      }
    }
    return due;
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

  private void sort() {
    for (int rested = waitingRanges; sorted < saved && waitingRanges < MAX_RANGES; sorted++) {
      Backlog.Item<Ranges> item = backlog.get(sorted - removed);
      item.work().forEachUnit(Region.BYTES, (region, part) -> note(region, part, item.dueMs()));
      if (waitingRanges - rested >= RANGES_A_TURN) {
        rested = waitingRanges;
        replica.loop().giveWay();
      }
    }
  }

  private void note(long region, Ranges part, long dueMs) {
    Dead dead =
        waiting.computeIfAbsent(
            region,
            _ -> new Dead(region, dueMs, sorted < inherited, sorted, replica.loop().millis()));
    dead.ranges.add(part);
    dead.count += part.count();
    dead.bytes += part.bytes();
    waitingRanges += part.count();
  }
}
