package winnow.model.message;

import java.util.List;
import java.util.stream.Collectors;
import winnow.model.Member;
import winnow.model.SweepLimit;
import winnow.model.codec.Since;

/**
 * The cluster, as the ledger's leader sees it.
 *
 * @param tid the newest acknowledged commit
 * @param analysedTid every index partition has analysed through it
 * @param reclaimLagMs how long the oldest due work of the collector has waited
 * @param purgeLagMs how long the oldest reclaimed object or expired version has waited to be freed
 * @param erasureLagMs how long the body of one of those has been left in a file of a running node
 * @param lostBodies how many bodies are damaged in every copy
 * @param healthy every ledger member and every copy of every partition is up and caught up, the
 *     window's clock runs, and no full disk refuses commits
 * @param pauses oldest first; reclaiming is paused while there is one
 * @param windowStopped why the window's clock stands still, or nothing
 * @param windowDelayMs how much longer than the window the oldest orphans and replaced versions
 *     have had to wait, because the clock stood still or ran slow
 * @param windowsRestarted the index is being built; or its build could not replay the window, as
 *     after an import, and was less than a window ago
 * @param blockers in plain words, whatever holds back reclaiming or health
 * @param commits over the database's life
 * @param auditFindings empty unless the last audit found a fault
 * @param indexFault empty unless the index is wrong, or reclaiming is still paused because it was
 */
public record Status(
    long tid,
    long analysedTid,
    long graceMs,
    long analysisLagMs,
    long reclaimLagMs,
    long purgeLagMs,
    long erasureLagMs,
    long lostBodies,
    long objectsReclaimed,
    long bytesReclaimed,
    boolean healthy,
    List<Pause> pauses,
    String windowStopped,
    long windowDelayMs,
    boolean windowsRestarted,
    List<String> blockers,
    long commits,
    int partitions,
    SweepLimit sweepLimit,
    long reachable,
    String leader,
    List<Node> nodes,
    List<Hold> holds,
    List<Sweep> sweeps,
    String auditFindings,
    String indexFault,
    boolean bodiesHoldIds,
    Detached detached,
    Backup backup,
    Transactions prepared,
    Slowed slowed,
    int clusterVersion,
    @Since(6) Resilience resilience,
    @Since(6) Standby standby) {

  /**
   * How the cluster stands against the loss of nodes.
   *
   * @param ledgers the addresses of the ledger's members
   * @param wantedLedgers empty, unless they are being changed to these
   * @param needed the nodes and racks without which commits or reclaiming would stop
   * @param busy those that should not be stopped now, since they would leave a partition one copy
   * @param lackRoom the stores that could take a missing copy, but for their disks
   */
  public record Resilience(
      List<String> ledgers,
      List<String> wantedLedgers,
      List<Needed> needed,
      List<Needed> busy,
      List<String> lackRoom,
      long repairAfterMs,
      List<Maintenance> maintenance,
      List<Gone> gone) {}

  /** A node or a rack, and in words what its loss would leave. */
  public record Needed(String name, boolean isRack, String leaves) {}

  public record Maintenance(String rack, long remainingMs) {}

  /** A node that was given up. It has been silent for so long. */
  public record Gone(Member member, long forMs) {}

  /** The reasons of all pauses. Empty unless reclaiming is paused. */
  public String pauseReason() {
    return pauses.stream().map(Pause::reason).collect(Collectors.joining("; "));
  }

  /** Whether the commit's orphans are past the sweep limit, and wait for an operator. */
  public boolean awaitsApproval(long commit) {
    return sweeps.stream().anyMatch(sweep -> sweep.awaitsApproval() && sweep.id() == commit);
  }

  /** How many detached sets commits have kept using for over two windows. */
  public int setsKeptByUse() {
    return detached.summary().inUse().size();
  }

  /**
   * What waits to be reclaimed.
   *
   * @param leftMs for each of the summary's largest commits, how much is left of its window
   * @param judged every commit through this TID is judged
   * @param goneBytes the collectors' figures may still count so many bytes that are reclaimed
   */
  public record Detached(
      DetachCalls.Summary summary, long[] leftMs, long judged, @Since(6) long goneBytes) {
    public static final long UNKNOWN_BYTES = Long.MAX_VALUE;
    public static final Detached NONE =
        new Detached(DetachCalls.Summary.NOTHING, new long[0], 0, 0);
  }

  /** Asks the ledger's leader. */
  @RequestId(value = 0x57b5c48984f7b81eL, cost = Cost.READ)
  public record Get() implements Request<Status> {
    @Override
    public boolean hasLongReply() {
      return true;
    }
  }

  /**
   * One node. The placement gives it {@code copies}, of which {@code serving} are caught up.
   *
   * @param swept the partitions of which it is the first collector that is up
   */
  public record Node(
      Member member,
      boolean up,
      boolean draining,
      int copies,
      int serving,
      long freeBytes,
      List<Heartbeat.Counter> counters,
      int[] swept) {}

  /**
   * The continuous backup that reported last to this leader.
   *
   * @param tid the newest that it can restore, or 0
   * @param lagMs how long it has lacked a commit, or 0
   * @param founded names the database, as the catalog of each of its backups does
   */
  public record Backup(long tid, long lagMs, long founded) {
    public static final Backup NONE = new Backup(0, 0, 0);
  }

  /**
   * How far a standby has followed its primary.
   *
   * @param tid the primary's newest commit that it has, or 0 if this is no standby
   * @param lagMs since the last moment of which it is known to have all the primary's commits
   */
  public record Standby(long tid, long lagMs) {
    public static final Standby NONE = new Standby(0, 0);
  }

  /** The transactions that hold locks: how many, and the oldest of them. */
  public record Transactions(int count, List<Prepared> oldest) {
    public static final Transactions NONE = new Transactions(0, List.of());
  }

  /** One that is {@code resolving} is not prepared. It has kept its locks after a conflict. */
  public record Prepared(
      String requestId, int locks, long ageMs, long remainingMs, boolean resolving) {}

  /**
   * How commits are slowed for the collector's sake.
   *
   * @param writeLimit how many objects they may write a second, or 0 if they are not slowed
   * @param stages in words, what cannot follow them
   */
  public record Slowed(long writeLimit, String stages) {
    public static final Slowed NONE = new Slowed(0, "");
  }

  /** One reason why reclaiming is paused. */
  public record Pause(long id, String reason) {}

  /**
   * An operator's hold on the floor. Unless it is {@code fromTid}, nothing is reclaimed under it.
   */
  public record Hold(String name, long floor, long remainingMs, boolean fromTid) {}

  /**
   * A sweep that has condemned something, or a commit's orphans that wait for an approval.
   *
   * @param ageMs how long it has been due
   * @param bytes the members' bodies, or 0 until they have been counted
   * @param dueInMs how much is left of their window, which began at {@code horizon}
   * @param tops how many candidates the set was found from, or 0 until it is whole
   * @param top the lowest of those
   */
  public record Sweep(
      long id,
      long objects,
      long ageMs,
      boolean sealed,
      boolean awaitsApproval,
      long bytes,
      long dueInMs,
      long horizon,
      long tops,
      long top) {
    public static Sweep awaitingApproval(long commit, long objects, long ageMs, long dueInMs) {
      return new Sweep(commit, objects, ageMs, false, true, 0, dueInMs, 0, 0, 0);
    }
  }
}
