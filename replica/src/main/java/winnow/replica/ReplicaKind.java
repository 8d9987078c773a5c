package winnow.replica;

import winnow.model.Role;
import winnow.model.log.LogRecord;

/**
 * Stores or index replicas: how the log is divided among their partitions, and what applies it.
 *
 * @param <S> a partition's share of a record; it needs a {@link Codec}
 */
public interface ReplicaKind<S> {
  /** Receives at most one share of a record for each partition. */
  interface Shares<S> {
    void add(int partition, S share);
  }

  Role role();

  Class<S> shareType();

  /**
   * Divides a {@link Commit} or {@link CollectorRecord}. A pure function, run where the stream is
   * served. The replica itself takes care of notices and sweep records.
   */
  void split(LogRecord record, int partitions, Shares<S> shares);

  /**
   * Opens the state on whatever rows the replica has, starts its fibers and serves its requests.
   */
  PartitionState<S> open(Replica replica);
}
