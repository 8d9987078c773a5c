package winnow.ledger.leader.reclaim;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import winnow.model.message.Status;

/** How many bytes have been reclaimed since a recent moment of the log's clock, or a few more. */
final class RecentReclaims {
  private static final int MOST_NOTES = 256;

  /** The total at each time at which it was seen to have changed. */
  private final NavigableMap<Long, Long> totals = new TreeMap<>();

  void note(long clockMs, long total) {
    if (totals.isEmpty() || (totals.size() < MOST_NOTES && totals.lastEntry().getValue() < total)) {
      totals.putIfAbsent(clockMs, total);
    }
  }

  /** It forgets the time before. */
  long since(long clockMs, long total) {
    Map.Entry<Long, Long> before = totals.lowerEntry(clockMs);
    if (before == null) {
      return Status.Detached.UNKNOWN_BYTES;
    }
    totals.headMap(before.getKey()).clear();
    return total - before.getValue();
  }
}
