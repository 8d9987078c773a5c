package winnow.database.store;

import java.util.concurrent.atomic.LongAdder;
import winnow.runtime.Counters;

/** One partition's part of a figure that the node sums over its partitions. */
final class Gauge {
  private final LongAdder sum;
  private long shown;

  Gauge(Counters counters, String name) {
    sum = counters.get(name);
  }

  void show(long value) {
    sum.add(value - shown);
    shown = value;
  }
}
