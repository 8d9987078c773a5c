package winnow.runtime;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Tells whether one machine is slow, from the times that it takes for some work.
 *
 * <p>It must be late several times in a row, so one pause counts for nothing. It must also take far
 * longer than its peers, so where all are slow, none is singled out.
 */
public final class Slowness {
  /**
   * What counts as slow for one kind of work.
   *
   * @param lateMs a shorter time is never held against a machine
   * @param timesPeers how many times as long as its peers a machine may take
   */
  public record Standard(long lateMs, int lateInARow, int timesPeers) {
    public boolean isLate(long tookMs) {
      return tookMs > lateMs;
    }
  }

  private final Standard standard;
  private final Deque<Long> lateMs = new ArrayDeque<>();

  public Slowness(Standard standard) {
    this.standard = standard;
  }

  public void took(long millis) {
    if (!standard.isLate(millis)) {
      lateMs.clear();
      return;
    }
    lateMs.addLast(millis);
    if (lateMs.size() > standard.lateInARow()) {
      lateMs.removeFirst();
    }
  }

  /** Whether it has been late often enough to be compared with its peers. */
  public boolean isSuspect() {
    return lateMs.size() == standard.lateInARow();
  }

  /** The median of a suspect's last times. */
  public long usualMs() {
    return lateMs.stream().sorted().toList().get(lateMs.size() / 2);
  }

  public boolean isFarSlowerThan(long peersMs) {
    return isSuspect() && usualMs() / standard.timesPeers() > peersMs;
  }
}
