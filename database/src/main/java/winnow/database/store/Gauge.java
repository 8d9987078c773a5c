package winnow.database.store;

import java.util.concurrent.atomic.LongAdder;
import winnow.runtime.Counters;

/** One partition's part of a figure that the node sums over its partitions. */
public final class Gauge {
  private final LongAdder sum;
  private long shown;

  public Gauge(Counters counters, String name) {
    sum = counters.get(name);
  }

  public void show(long value) {
    sum.add(value - shown);
    shown = value;
  }
}
