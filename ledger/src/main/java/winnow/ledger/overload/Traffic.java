package winnow.ledger.overload;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A count of objects over the last hour of the log's clock, as far as this leader has seen it. */
final class Traffic {
  static final long KEPT_MS = 3_600_000;

  private final NavigableMap<Long, Long> totals = new TreeMap<>();

  void record(long clockMs, long total) {
    totals.put(clockMs, total);
    totals.headMap(clockMs - KEPT_MS).clear();
  }

  /** Objects a second in the part of the period that is known, or {@code unknown} if none is. */
  double rate(long fromMs, long toMs, double unknown) {
    Map.Entry<Long, Long> from = totals.floorEntry(Math.max(fromMs, totals.firstKey()));
    Map.Entry<Long, Long> to = totals.ceilingEntry(Math.min(toMs, totals.lastKey()));
    return to.getKey() <= from.getKey()
        ? unknown
        : 1e3 * (to.getValue() - from.getValue()) / (to.getKey() - from.getKey());
  }
}
