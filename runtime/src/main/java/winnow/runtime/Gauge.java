package winnow.runtime;

import java.util.concurrent.atomic.LongAdder;

/** One partition's part of a figure that the node sums over its partitions. */
public final class Gauge {
  private final LongAdder sum;
  private long shown;

  public Gauge(Counters counters, String name) {
    sum = counters.get(name);
  }

  public void add(long change) {
    show(shown + change);
  }

  public void show(long value) {
    sum.add(value - shown);
    shown = value;
  }
}
