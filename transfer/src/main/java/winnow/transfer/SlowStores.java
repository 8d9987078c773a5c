package winnow.transfer;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Chooses the copies that an import goes on without. Each then takes its whole partition from the
 * other two, so it is not enough that a store is the slowest: the others must be waiting for it.
 * Thread-safe.
 */
public final class SlowStores {
  private static final long PERIOD_MS = 10_000;

  /** The parts of a period for which a store had a call to answer. */
  private static final double ALWAYS_BUSY = 0.9;

  private static final double OFTEN_IDLE = 0.6;

  private final Map<String, BusyTime> byStore = new HashMap<>();

  /** By partition: the stores that may lack a batch. */
  private final Map<Integer, Set<String>> incomplete = new HashMap<>();

  private final Map<Integer, String> leftOut = new HashMap<>();
  private long periodBeganMs;

  /** Counts a call that begins, with 1, or one that ends, with -1. */
  synchronized void countCall(String store, int change, long nowMs) {
    endPeriodIfDue(nowMs);
    BusyTime time = byStore.computeIfAbsent(store, _ -> new BusyTime());
    time.advanceTo(nowMs);
    time.openCalls += change;
  }

  synchronized void noteMissed(int partition, String store) {
    incomplete.computeIfAbsent(partition, _ -> new HashSet<>()).add(store);
  }

  /** Once true it stays so, and it never takes one of the last two whole copies. */
  synchronized boolean isLeftOut(int partition, String store, List<String> copies, long nowMs) {
    endPeriodIfDue(nowMs);
    Set<String> lacking = incomplete.getOrDefault(partition, Set.of());
    long waiting =
        copies.stream().filter(it -> !lacking.contains(it) && busyShare(it) < OFTEN_IDLE).count();
    if (busyShare(store) > ALWAYS_BUSY && waiting >= 2) {
      leftOut.putIfAbsent(partition, store);
    }
    return store.equals(leftOut.get(partition));
  }

  private double busyShare(String store) {
    BusyTime time = byStore.get(store);
    return time == null ? 0 : time.shareOfLastPeriod;
  }

  private void endPeriodIfDue(long nowMs) {
    if (byStore.isEmpty() || nowMs - periodBeganMs >= PERIOD_MS) {
      for (BusyTime time : byStore.values()) {
        time.advanceTo(nowMs);
        time.shareOfLastPeriod = (double) time.busyMs / (nowMs - periodBeganMs);
        time.busyMs = 0;
      }
      periodBeganMs = nowMs;
    }
  }

  private static final class BusyTime {
    int openCalls;
    long countedThroughMs;
    long busyMs;
    double shareOfLastPeriod;

    void advanceTo(long nowMs) {
      busyMs += openCalls > 0 ? nowMs - countedThroughMs : 0;
      countedThroughMs = nowMs;
    }
  }
}
