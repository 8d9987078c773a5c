package winnow.collector.search.spread;

import com.google.common.math.Quantiles;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** How many rows have been read for a flood, and how long that took, with the pacer's rests. */
record Effort(long rows, long busyMs) {
  /**
   * Those who take over a node's share need up to half as long again, and begin that share anew.
   */
  private static final double TIMES_THE_USUAL = 2;

  /**
   * The nodes that have been busy for much longer than the usual one, and not because they had more
   * to read. The whole flood counts, so a node that turns slow late keeps its marks until waiting
   * for it has cost as much as making them again.
   *
   * @param patienceMs a smaller delay is never held against a node
   */
  static List<String> slowAmong(Map<String, Effort> byNode, long patienceMs) {
    List<Effort> working = byNode.values().stream().filter(each -> each.rows > 0).toList();
    if (working.isEmpty()) {
      return List.of();
    }
    double usualMs = median(working, Effort::busyMs);
    double mostMs = Math.max(TIMES_THE_USUAL * usualMs, usualMs + patienceMs);
    double mostMsARow = TIMES_THE_USUAL * median(working, Effort::msARow);
    return byNode.entrySet().stream()
        .filter(node -> node.getValue().busyMs > mostMs && node.getValue().msARow() > mostMsARow)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** That of two workers which run side by side on one node. */
  Effort beside(Effort other) {
    return new Effort(rows + other.rows, Math.max(busyMs, other.busyMs));
  }

  private double msARow() {
    return (double) busyMs / Math.max(1, rows);
  }

  private static double median(List<Effort> all, ToDoubleFunction<Effort> value) {
    return Quantiles.median().computeInPlace(all.stream().mapToDouble(value).toArray());
  }
}
