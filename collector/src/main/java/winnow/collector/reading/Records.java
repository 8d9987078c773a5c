package winnow.collector.reading;

import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import winnow.model.log.LogRecord;
import winnow.replica.Replica;

/** How often the collector's own records go to the log. */
public final class Records {
  private static final long LEAST_GATHER_MS = 200;
  private static final long MOST_GATHER_MS = 1_200;

  private static final long MOST_SWEEP_PAUSE_MS = 5_000;

  private static final long PATIENCE_MS = 30_000;

  private Records() {}

  /**
   * How long a partition that keeps up waits between its small sweeps, and between their releases.
   * Most of their cost is fixed, so a cluster makes about fifty a second, whatever its size.
   */
  public static long sweepPauseMs(Replica replica) {
    return Math.clamp((replica.partitions() - 8) * 20L, LEAST_GATHER_MS, MOST_SWEEP_PAUSE_MS);
  }

  /**
   * How long a partition lets work gather before it asks the ledger for records. It grows with the
   * number of partitions, so that the ledger's load does not.
   */
  public static long gatherMs(Replica replica) {
    return Math.clamp(replica.partitions() * 5L / 2, LEAST_GATHER_MS, MOST_GATHER_MS);
  }

  /**
   * In a fiber: returns the record's TID once this copy has applied it. The two steps are repeated
   * apart, so that a copy which is behind does not fill the log with the same record.
   */
  public static long submitAndApply(
      Replica replica, LogRecord record, ToLongFunction<Supplier<Long>> repeating) {
    long tid = repeating.applyAsLong(() -> replica.cluster().submit(record));
    return awaitApplied(replica, tid, repeating);
  }

  /**
   * In a fiber: waits until this leading copy has applied a TID, even if it is behind the log. Work
   * that began again would repeat its records, and then need a later TID.
   */
  public static void awaitApplied(Replica replica, long tid, FailureLog failures) {
    awaitApplied(replica, tid, new CallRepeater(replica, failures, () -> true, PATIENCE_MS)::call);
  }

  private static long awaitApplied(
      Replica replica, long tid, ToLongFunction<Supplier<Long>> repeating) {
    return repeating.applyAsLong(
        () -> {
          replica.awaitPosition(tid);
          return tid;
        });
  }
}
