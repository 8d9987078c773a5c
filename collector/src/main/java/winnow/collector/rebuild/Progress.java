package winnow.collector.rebuild;

import java.util.Comparator;
import java.util.List;
import winnow.collector.rebuild.GraphSender.Receiver;

/**
 * All that another collector needs in order to go on with a build.
 *
 * @param takeovers how often a collector has taken the build, the first time too
 * @param version rises with each report, through all the build's coordinators
 * @param receivers the copies that have had every slice so far, or none until all have begun
 * @param next for each store partition, where its next slice begins; then the TID at which the
 *     window's next slice does; and last, that of the next batch of lost marks
 * @param sums for each index partition, the sum over all that the stores have sent it
 * @param hinted whether the {@link BuildFlood} may have begun
 */
record Progress(
    long marker,
    int takeovers,
    long version,
    List<Receiver> receivers,
    long[] next,
    long[] sums,
    boolean hinted) {

  /** The oldest comes first. */
  static final Comparator<Progress> BY_AGE =
      Comparator.comparingLong(Progress::marker)
          .thenComparingInt(Progress::takeovers)
          .thenComparingLong(Progress::version);

  static Progress start(long marker, int partitions) {
    return new Progress(
        marker, 0, 0, List.of(), new long[partitions + 2], new long[partitions], false);
  }

  Progress takenOver(int loggedTakeovers) {
    return new Progress(
        marker, Math.max(takeovers, loggedTakeovers) + 1, version, receivers, next, sums, hinted);
  }
}
