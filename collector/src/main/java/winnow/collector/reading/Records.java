package winnow.collector.reading;

import winnow.model.log.LogRecord;
import winnow.replica.Replica;

/** How often the collector's own records go to the log. */
public final class Records {
  private static final long LEAST_GATHER_MS = 200;
  private static final long MOST_GATHER_MS = 1_200;

  private Records() {}

  /**
   * How long a partition lets work gather before it asks the ledger for records. It grows with the
   * number of partitions, so that the ledger's load does not.
   */
  public static long gatherMs(Replica replica) {
    return Math.clamp(replica.partitions() * 5L / 2, LEAST_GATHER_MS, MOST_GATHER_MS);
  }

  /** In a fiber: returns the record's TID once this copy has applied it. */
  public static long submitAndApply(Replica replica, LogRecord record) {
    long tid = replica.cluster().submit(record);
    replica.awaitPosition(tid);
    return tid;
  }
}
