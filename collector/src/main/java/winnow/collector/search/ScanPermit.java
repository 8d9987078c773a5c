package winnow.collector.search;

import java.util.OptionalLong;
import winnow.replica.Replica;

/**
 * Decides when a search that is on a chain may scan the whole index for shortcuts. Nothing tells
 * how much of the chain is left, so it walks until that has cost about as much as the scan would.
 *
 * <p>All collectors share a scan, and a walk is serial. So in a large database it scans sooner, for
 * the sake of the promised ten minutes.
 */
public final class ScanPermit {
  /** A scan passes so many objects for the processor time of one hop. */
  private static final long OBJECTS_A_HOP = 256;

  private static final long LONGEST_WAIT_MS = 100_000;

  /** About as many as fit in that time. Unlike the time, they count on after a failure. */
  private static final long MOST_HOPS = 1 << 18;

  private long hops;
  private OptionalLong firstAskedMs = OptionalLong.empty();

  void count(long moreHops) {
    hops += moreHops;
  }

  /**
   * @param hopsUnderWay those that have not been counted yet
   */
  public boolean isGiven(SearchContext context, long hopsUnderWay) {
    long nowMs = context.replica().loop().millis();
    firstAskedMs = OptionalLong.of(firstAskedMs.orElse(nowMs));
    return hops + hopsUnderWay >= Math.min(MOST_HOPS, context.objects() / OBJECTS_A_HOP)
        || Math.max(nowMs - firstAskedMs.getAsLong(), overdueMs(context)) >= LONGEST_WAIT_MS;
  }

  /** Many chains, one after another, are late together. TIDs are near microseconds. */
  private static long overdueMs(SearchContext context) {
    Replica replica = context.replica();
    return context.view().judges()
        ? (replica.time().floor() - context.view().lens().asOf()) / 1_000
        : replica.time().clockMs() - context.view().dueMs();
  }
}
