package winnow.replica;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import winnow.model.Role;
import winnow.model.codec.Codec;
import winnow.model.log.LogRecord;
import winnow.model.log.Notice;
import winnow.model.message.Request;
import winnow.replica.partition.generation.SavedCopy;
import winnow.runtime.DataFile;
import winnow.runtime.KeyValueReader;
import winnow.runtime.RowPage;
import winnow.runtime.Unavailable;

/**
 * Stores or index replicas: how the log is divided among their partitions, and what applies it.
 *
 * @param <S> a partition's share of a record; it needs a {@link Codec}
 */
public interface ReplicaKind<S> {
  /** Receives at most one share of a record for each partition. */
  interface Shares<S> {
    void add(int partition, S share);

    /** The schema in which the shares are written. */
    default int schema() {
      return Codec.SCHEMA;
    }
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

  /**
   * Whether an earlier release wrote these rows in a format that cannot be carried on. The copy
   * must then come from a peer or be built afresh. It blocks.
   */
  default boolean isOfOldFormat(KeyValueReader rows) {
    return false;
  }

  /** The few rows that a newly built copy takes over from the one that it replaces. It blocks. */
  default List<RowPage.Row> keptByABuild(KeyValueReader rows) {
    return List.of();
  }

  /**
   * The state's only rows in a new copy of the replica that has these, for a state that then
   * fetches the rest by itself: see {@link Replica#filling}. With none, all its rows are copied.
   */
  default List<RowPage.Row> seedOfACopy(KeyValueReader rows) {
    return List.of();
  }

  /**
   * The requests with which a whole copy can be read back while the ledger is down. They change
   * nothing that the copy holds.
   */
  default Set<Class<?>> readBackRequests() {
    return Set.of();
  }

  default RowForm rowForm() {
    return RowForm.AS_STORED;
  }

  /**
   * Blocks. Whether a copy with these rows can be brought up to the peer that gave this seed, by
   * {@link Replica#filling filling} in what it missed.
   */
  default boolean canCatchUp(KeyValueReader rows, List<RowPage.Row> seed) {
    return false;
  }

  /** Whether no copy may apply this notice: it must come from a peer or be built afresh instead. */
  default boolean isOutdatedBy(Notice notice, int partition) {
    return false;
  }

  /**
   * Whether this notice spoils what a running copy has in memory, or is working on. A copy that
   * serves is then opened again, and passes the notice as it catches up.
   */
  default boolean reopensAt(Notice notice) {
    return false;
  }

  /**
   * Builds a copy on empty rows, for a kind that can be outdated. See {@link RefillCalls.Begin}.
   */
  default Builder builder(Rows rows, DataFile scratch, RefillCalls.Begin begin) {
    throw new Unavailable("a " + role().word() + " cannot be built from parts");
  }

  /** Present for a kind that keeps bodies, whose states then serve {@link RescueCalls}. */
  default Optional<BodyFinder> bodyFinder() {
    return Optional.empty();
  }

  /** Looks into a copy that is not running. */
  interface BodyFinder {
    /** Blocks. Those of the bodies that the copy has whole. */
    List<RescueCalls.Found> find(SavedCopy copy, List<RescueCalls.Wanted> wanted);
  }

  /** Takes the parts of {@link RefillCalls.Add}. Calls come one at a time, and may block. */
  interface Builder {
    /** Takes what the part says of its source's ids above {@code takenThrough}. */
    void add(byte[] part, long takenThrough);

    /**
     * After the last part: writes a few milliseconds' worth of rows. False once all are written.
     */
    boolean writeSome();

    /** A sum of hashes over all that was written, however it was sliced. */
    long sum();

    /** Puts all that is cached into the rows. */
    void flush();
  }

  /** Other copies of a partition. */
  interface Source {
    /** In a fiber. Throws {@code Unavailable} if none of them answers. */
    <R> R ask(Request<R> request);
  }

  /** In a fiber: whether these peers, between them, give all that a new copy needs. */
  default boolean canBeFilledFrom(Source peers, int partition, long position) {
    return false;
  }
}
