package winnow.testkit.measure;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import winnow.testkit.graph.Edit;

/** Counts and times commits, from any number of threads. Times are in microseconds. */
public final class Meter {
  /**
   * All since the last reading.
   *
   * @param latency from when a commit was due to its answer, so with the read before it
   * @param call the commit call alone
   * @param races the latency of re-links that were aimed at a window's end
   * @param longestGap between two acknowledgements
   */
  public record Reading(
      Histogram latency,
      Histogram call,
      Histogram races,
      long racesWon,
      long writes,
      long bytes,
      long detaches,
      Duration longestGap) {}

  private final Recorder latency = new Recorder(3);
  private final Recorder recent = new Recorder(2);
  private final Recorder call = new Recorder(3);
  private final Recorder races = new Recorder(3);
  private final LongAdder racesWon = new LongAdder();
  private final LongAdder writes = new LongAdder();
  private final LongAdder bytes = new LongAdder();
  private final LongAdder detaches = new LongAdder();
  private final AtomicLong lastAcknowledged = new AtomicLong(System.nanoTime());
  private final AtomicLong longestGap = new AtomicLong();

  public void committed(long due, Edit.Receipt receipt) {
    long now = receipt.acknowledged();
    recordLatency(now - due);
    call.recordValue((now - receipt.sent()) / 1_000);
    writes.add(receipt.writes());
    bytes.add(receipt.bytes());
    longestGap.accumulateAndGet(now - lastAcknowledged.getAndAccumulate(now, Math::max), Math::max);
  }

  public void refused(long due) {
    recordLatency(System.nanoTime() - due);
  }

  private void recordLatency(long nanos) {
    latency.recordValue(nanos / 1_000);
    recent.recordValue(nanos / 1_000);
  }

  /** The latency since this was last called. It does not affect {@link #read}. */
  public Histogram recentLatency() {
    return recent.getIntervalHistogram();
  }

  public void raced(long due, boolean won) {
    races.recordValue((System.nanoTime() - due) / 1_000);
    racesWon.add(won ? 1 : 0);
  }

  public void detached() {
    detaches.increment();
  }

  public Reading read() {
    return new Reading(
        latency.getIntervalHistogram(),
        call.getIntervalHistogram(),
        races.getIntervalHistogram(),
        racesWon.sumThenReset(),
        writes.sumThenReset(),
        bytes.sumThenReset(),
        detaches.sumThenReset(),
        Duration.ofNanos(
            Math.max(longestGap.getAndSet(0), System.nanoTime() - lastAcknowledged.get())));
  }
}
