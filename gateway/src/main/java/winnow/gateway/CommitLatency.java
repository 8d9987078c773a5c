package winnow.gateway;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import winnow.model.message.Heartbeat;
import winnow.runtime.Counters;
import winnow.runtime.Gauge;
import winnow.runtime.Loop;

/**
 * Shows how long this gateway's slower commits lately took, so that background work on the stores
 * and collectors can yield to them. Thread-safe.
 */
public final class CommitLatency {
  private static final long PERIOD_MS = 500;

  /** With fewer commits in a period, it shows nothing. */
  private static final int LEAST_COMMITS = 20;

  private static final int MOST_COMMITS = 8_192;

  /** The 99th would rest on a few commits, and jump about. The two rise together. */
  private static final int PERCENTILE = 95;

  private final Gauge shown;
  private final LongArrayList micros = new LongArrayList();

  public CommitLatency(Counters counters) {
    shown = new Gauge(counters, Heartbeat.COMMIT_P95_US);
  }

  /** Call it once. */
  public void showOn(Loop loop) {
    loop.execute(() -> loop.repeat(PERIOD_MS, this::endPeriod));
  }

  synchronized void took(long nanos) {
    if (micros.size() < MOST_COMMITS) {
      micros.add(nanos / 1_000);
    }
  }

  private synchronized void endPeriod() {
    micros.unstableSort(null);
    int count = micros.size();
    shown.show(count < LEAST_COMMITS ? 0 : micros.getLong(count * PERCENTILE / 100));
    micros.clear();
  }
}
