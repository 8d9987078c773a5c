package winnow.model.message;

import java.util.List;
import winnow.model.Member;
import winnow.model.Position;
import winnow.model.Role;

/**
 * A node's report to the ledger. Each replaces all that the node said before.
 *
 * @param incarnation random for each start of the node
 * @param sequence rises within an incarnation
 * @param draining whether the node was ever told to drain since its folder was empty
 * @param space how near the disk is to its reserve
 * @param replicas the partitions that the node holds or is copying. A ledger member reports its
 *     copy of the log, as partition {@link Request#NODE}, serving once it is proven
 * @param seen how far the node's topology and copies have got, from which the leader learns of a
 *     history that it has lost
 * @param oldFilesMs the log's clock when the oldest copy was saved whose files the node has opened
 *     and cannot speak for in {@code replicas}, or {@link Upkeep#UNKNOWN} if there is none
 */
public record Heartbeat(
    Member member,
    long incarnation,
    long sequence,
    boolean draining,
    Space space,
    long freeBytes,
    List<Progress> replicas,
    List<Counter> counters,
    List<Position> seen,
    long oldFilesMs) {
  public static final long INTERVAL_MS = 250;

  /** A node that is silent this long has its copies replaced, and is then forgotten. */
  public static final long DEAD_MS = 300_000;

  /** The counter of how long the node's disk lately takes to make a small write durable. */
  public static final String DISK_SYNC_MS = "disk_sync_ms";

  /** The counter of how long a gateway's slower commits lately took; 0 if it had few. */
  public static final String COMMIT_P95_US = "commit_p95_us";

  /** The counter of the free space below which the node's disk is full. */
  public static final String DISK_RESERVE_BYTES = "disk_reserve_bytes";

  /** The counter of the node's copies that hold commits which the ledger does not have. */
  public static final String COPIES_AHEAD = "replicas_ahead";

  /** The counter of the node's copies whose build ran out of room, until they are replaced. */
  public static final String BUILDS_WITHOUT_ROOM = "index_builds_without_room";

  /** The counter of the node's setting {@code grace}, if it has one. */
  public static final String CONFIGURED_GRACE_MS = "configured_grace_ms";

  /** The counter of the node's setting {@code partitions}, if it has one. */
  public static final String CONFIGURED_PARTITIONS = "configured_partitions";

  /** How many addresses the node's setting {@code ledgers} has. */
  public static final String CONFIGURED_LEDGERS = "configured_ledgers";

  /** The size of the node's file system. */
  public static final String DISK_TOTAL_BYTES = "disk_total_bytes";

  /** It is 1 while the ledger hears the node, and all its copies serve. */
  public static final String READY = "ready";

  /** A counter that is 1 once the process has been told to stop. */
  public static final String STOPPING = "stopping";

  /** The counter of the newest cluster version that the node's program knows. */
  public static final String NEWEST_CLUSTER_VERSION = "newest_cluster_version";

  /** The counter of the program's release, as {@link winnow.model.Release#number}. */
  public static final String RELEASE = "release";

  /** The counter that tells which secret the node started with. */
  public static final String SECRET_FINGERPRINT = "secret_fingerprint";

  /** The counter that is 1 on a gateway whose certificate the rotation's last step would end. */
  public static final String OLD_CERTIFICATE = "old_certificate";

  /** The counter of the copies that a store holds back, because they would fill its disk. */
  public static final String COPIES_WITHOUT_ROOM = "replicas_without_room";

  /**
   * The counter that is above 0 while the node has no memory for the marks of an audit or a build.
   */
  public static final String MARKS_WITHOUT_MEMORY = "marks_without_memory";

  /** The counter of a collector's copies of a built index that may still lack supports. */
  public static final String COPIES_WITHOUT_SUPPORTS = "index_copies_without_supports";

  /**
   * The leader's counter of the ledger member that gave up the lead to it, and has proved to be the
   * slow one: its position in the list of members, counted from 1.
   */
  public static final String SLOW_PREDECESSOR = "ledger_slow_member";

  /** The counter of the memory that the unsaved changes of the node's copies take. */
  public static final String UNSAVED_BYTES = "replica_unsaved_bytes";

  /** From a node that has seen nothing of the log. */
  public Heartbeat(
      Member member,
      long incarnation,
      long sequence,
      boolean draining,
      Space space,
      long freeBytes,
      List<Progress> replicas,
      List<Counter> counters) {
    this(
        member,
        incarnation,
        sequence,
        draining,
        space,
        freeBytes,
        replicas,
        counters,
        List.of(),
        Upkeep.UNKNOWN);
  }

  Heartbeat withCounters(List<Counter> others) {
    return with(replicas, others);
  }

  public Heartbeat withReplicas(List<Progress> others) {
    return with(others, counters);
  }

  private Heartbeat with(List<Progress> copies, List<Counter> figures) {
    return new Heartbeat(
        member,
        incarnation,
        sequence,
        draining,
        space,
        freeBytes,
        copies,
        figures,
        seen,
        oldFilesMs);
  }

  /** The counter with this name, or 0. */
  public long counter(String name) {
    for (Counter each : counters) {
      if (each.name().equals(name)) {
        return each.value();
      }
    }
    return 0;
  }

  /** How much of a disk is left. */
  public enum Space {
    AMPLE,
    /** Less than twice the reserve. */
    LOW,
    /** Only the reserve, which is kept for the records and work that free space. */
    FULL
  }

  public boolean full() {
    return space == Space.FULL;
  }

  /** Whether every commit needs room on this node's disk. */
  public boolean storesCommits() {
    return (member.role() == Role.STORE || member.role() == Role.LEDGER) && !replicas.isEmpty();
  }

  /**
   * How far one replica is.
   *
   * @param serving false while it is copying or waiting for a rebuild
   * @param position the TID that it has applied
   * @param durable the TID that a restart would resume from. While it copies: the position of the
   *     copy, which pins the log, or 0 if none has begun
   * @param clockMs the log's clock at {@code position}
   * @param settledMs the log's clock when its oldest unfinished work fell due; {@code clockMs} if
   *     there is none
   * @param durableMs the log's clock at {@code durable}
   */
  public record Progress(
      int partition,
      boolean serving,
      long position,
      long durable,
      long clockMs,
      long settledMs,
      long durableMs,
      Upkeep upkeep,
      Waits waits) {
    /** A copy that has not saved so much of the log does not count, however far it has applied. */
    public static final long MOST_UNSAVED_MS = 20_000;

    public Progress(
        int partition, boolean serving, long position, long durable, long clockMs, long settledMs) {
      this(partition, serving, position, durable, clockMs, settledMs, clockMs, Upkeep.NONE);
    }

    public Progress(
        int partition,
        boolean serving,
        long position,
        long durable,
        long clockMs,
        long settledMs,
        long durableMs,
        Upkeep upkeep) {
      this(
          partition, serving, position, durable, clockMs, settledMs, durableMs, upkeep, Waits.NONE);
    }
  }

  /** A figure that the node keeps since it started. */
  public record Counter(String name, long value) {}

  /** Asks a node which of its starts this is. */
  @RequestId(value = 0x5a39aa76eae27ddaL, cost = Cost.PROMPT)
  public record GetIncarnation() implements Request<Incarnation> {}

  public record Incarnation(long value) {}
}
