package winnow.server.api.calls;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import winnow.model.Release;
import winnow.model.Role;
import winnow.model.message.DetachCalls;
import winnow.model.message.Heartbeat;
import winnow.model.message.Status;
import winnow.model.message.Upkeep;
import winnow.v1.StatusReply;

/** The ledger's status as the API gives it, with a verdict on the 10-minute promise. */
public final class StatusReplies {
  private static final long PROMISE_MS = 600_000;

  /** A lag that is worth a warning, long before it breaks the promise. */
  private static final long WORRYING_MS = 60_000;

  private StatusReplies() {}

  public static StatusReply of(Status status) {
    StatusReply.Builder reply =
        StatusReply.newBuilder()
            .setTid(status.tid())
            .setAnalysedTid(status.analysedTid())
            .setGraceMs(status.graceMs())
            .setAnalysisLagMs(status.analysisLagMs())
            .setReclaimLagMs(status.reclaimLagMs())
            .setPurgeLagMs(status.purgeLagMs())
            .setErasureLagMs(status.erasureLagMs())
            .setLostBodies(status.lostBodies())
            .setObjectsReclaimed(status.objectsReclaimed())
            .setBytesReclaimed(status.bytesReclaimed())
            .setHealthy(status.healthy())
            .addAllBlockers(status.blockers())
            .setPauseReason(status.pauseReason())
            .setWindowStopped(status.windowStopped())
            .setWindowDelayMs(status.windowDelayMs())
            .setWriteLimit(status.slowed().writeLimit())
            .setSlowedFor(status.slowed().stages())
            .setCommits(status.commits())
            .setClusterVersion(status.clusterVersion())
            .setPartitions(status.partitions())
            .setSweepLimit(status.sweepLimit().asObjects(status.reachable()))
            .setSweepLimitText(status.sweepLimit().toString())
            .setReachableObjects(status.reachable())
            .setAuditFindings(status.auditFindings())
            .setIndexFault(status.indexFault())
            .setSetsKeptByUse(status.setsKeptByUse())
            .setBodiesHoldIds(status.bodiesHoldIds())
            .setBackupTid(status.backup().tid())
            .setBackupLagMs(status.backup().lagMs())
            .setStandbyTid(status.standby().tid())
            .setStandbyLagMs(status.standby().lagMs())
            .setFounded(status.backup().founded())
            .setLeader(status.leader());
    status.nodes().stream()
        .map(StatusReplies::node)
        .sorted(Comparator.comparing(StatusReply.Node::getName))
        .forEach(reply::addNodes);
    reply.setBytesWaiting(
        reply.getNodesList().stream()
            .mapToLong(node -> node.getCountersOrDefault(Upkeep.WAITING_BYTES, 0))
            .sum());
    addDetached(status, reply);
    BodyBytes.of(reply, status.detached().goneBytes()).ifPresent(reply::setBodies);
    addResilience(status.resilience(), reply);
    for (Status.Hold hold : status.holds()) {
      reply
          .addHoldsBuilder()
          .setName(hold.name())
          .setFloor(hold.floor())
          .setRemainingMs(hold.remainingMs())
          .setFromTid(hold.fromTid());
    }
    status
        .pauses()
        .forEach(pause -> reply.addPausesBuilder().setId(pause.id()).setReason(pause.reason()));
    for (Status.Sweep sweep : status.sweeps()) {
      reply
          .addSweepsBuilder()
          .setId(sweep.id())
          .setObjects(sweep.objects())
          .setAgeMs(sweep.ageMs())
          .setSealed(sweep.sealed())
          .setBytes(sweep.bytes())
          .setDueInMs(sweep.dueInMs())
          .setTop(sweep.top())
          .setAwaitsApproval(sweep.awaitsApproval());
    }
    reply.setPreparedInAll(status.prepared().count());
    for (Status.Prepared prepared : status.prepared().oldest()) {
      reply
          .addPreparedBuilder()
          .setRequestId(prepared.requestId())
          .setLocks(prepared.locks())
          .setAgeMs(prepared.ageMs())
          .setRemainingMs(prepared.remainingMs())
          .setResolving(prepared.resolving());
    }
    judge(status, reply);
    return reply.build();
  }

  private static void judge(Status status, StatusReply.Builder reply) {
    boolean asks = status.sweeps().stream().anyMatch(Status.Sweep::awaitsApproval);
    boolean keepsVersions = highest(Upkeep.COPIES_KEEPING_VERSIONS, reply) > 0;
    // Versions that are kept for an undo wait as their orphans do.
    long lagMs =
        Longs.max(
            status.analysisLagMs(),
            status.reclaimLagMs(),
            status.purgeLagMs(),
            keepsVersions ? highest(Upkeep.OTHER_ERASURE_LAG_MS, reply) : status.erasureLagMs());
    String verdict;
    if (lagMs >= PROMISE_MS) {
      verdict = "is NOT being kept: " + waited(lagMs);
    } else if (status.standby().tid() != 0) {
      verdict = "is the primary's to keep: this is a standby";
    } else if (!status.pauseReason().isEmpty()) {
      verdict = "is suspended: reclaiming is paused";
    } else if (!status.holds().isEmpty()) {
      verdict = "is suspended: a hold keeps orphans";
    } else if (!status.windowStopped().isEmpty()) {
      verdict = "is suspended: the window's clock stands still, because " + status.windowStopped();
    } else if (status.windowsRestarted()) {
      verdict = "is suspended: a new index is being built, or has started the windows again";
    } else if (asks) {
      verdict = "is suspended for a sweep that awaits approval";
    } else if (status.setsKeptByUse() > 0) {
      verdict = "is suspended for detached objects that commits keep using";
    } else if (status.windowDelayMs() + lagMs >= PROMISE_MS) {
      verdict = "is suspended: " + lateWindows(status);
    } else if (mixesCollectors(reply)) {
      verdict = "is suspended: nothing is reclaimed until all collectors run one release";
    } else if (keepsVersions && status.erasureLagMs() >= PROMISE_MS) {
      // Versions are kept for late reclaiming too, and that suspends nothing.
      verdict =
          status.reclaimLagMs() >= WORRYING_MS
              ? "is NOT being kept: " + waited(status.erasureLagMs())
              : "is suspended for replaced versions that are kept for an undo";
    } else {
      reply.setPromiseKept(true);
      long longestMs = Math.max(lagMs, status.erasureLagMs());
      String risk = risk(status, longestMs >= WORRYING_MS ? waited(longestMs) : "");
      verdict = risk.isEmpty() ? "is being kept" : "is being kept so far, but is at risk: " + risk;
    }
    reply.setSummary("The 10-minute promise " + verdict + ".");
  }

  private static boolean mixesCollectors(StatusReply.Builder reply) {
    return reply.getNodesList().stream()
            .filter(node -> node.getUp() && node.getRole().equals(Role.COLLECTOR.word()))
            .map(StatusReply.Node::getNewestClusterVersion)
            .distinct()
            .count()
        > 1;
  }

  private static long highest(String figure, StatusReply.Builder reply) {
    return reply.getNodesList().stream()
        .mapToLong(node -> node.getCountersOrDefault(figure, 0))
        .reduce(0, Math::max);
  }

  private static String waited(long lagMs) {
    return "the oldest due work has waited " + lagMs / 1000 + " s";
  }

  /** The gravest, or none. */
  private static String risk(Status status, String lag) {
    if (status.lostBodies() > 0) {
      return "a body is damaged in every copy";
    }
    if (!status.auditFindings().isEmpty()) {
      return "the last audit found a fault";
    }
    if (lag.isEmpty() && status.windowDelayMs() >= WORRYING_MS) {
      return lateWindows(status);
    }
    return lag.isEmpty() && !status.healthy() ? "the cluster is not healthy" : lag;
  }

  private static String lateWindows(Status status) {
    return "windows end " + status.windowDelayMs() / 1000 + " s late";
  }

  private static StatusReply.Node node(Status.Node node) {
    StatusReply.Node.Builder reply =
        StatusReply.Node.newBuilder()
            .setName(node.member().name())
            .setRole(node.member().role().word())
            .setAddress(node.member().address())
            .setRack(node.member().rack())
            .setUp(node.up())
            .setDraining(node.draining())
            .setCopies(node.copies())
            .setServing(node.serving())
            .setFreeBytes(node.freeBytes());
    Arrays.stream(node.swept()).forEach(reply::addSweptPartitions);
    node.counters().forEach(counter -> reply.putCounters(counter.name(), counter.value()));
    return reply
        .setTotalBytes(reply.getCountersOrDefault(Heartbeat.DISK_TOTAL_BYTES, 0))
        .setVersion(new Release(reply.getCountersOrDefault(Heartbeat.RELEASE, 0)).name())
        .setNewestClusterVersion(
            (int) reply.getCountersOrDefault(Heartbeat.NEWEST_CLUSTER_VERSION, 0))
        .build();
  }

  private static void addDetached(Status status, StatusReply.Builder reply) {
    Status.Detached detached = status.detached();
    reply
        .setJudgedTid(Math.min(detached.judged(), status.tid()))
        .setDetachedObjects(detached.summary().objects())
        .setDetachedBytes(detached.summary().bytes());
    for (int i = 0; i < detached.leftMs().length; i++) {
      DetachCalls.Large large = detached.summary().largest().get(i);
      reply
          .addDetachesBuilder()
          .setCommit(large.commit())
          .setTop(large.top())
          .setObjects(large.objects())
          .setReachableBefore(large.reachable())
          .setCounted(large.counted())
          .setFoundByRebuild(large.foundByRebuild())
          .setDueInMs(detached.leftMs()[i])
          .setAwaitsApproval(status.awaitsApproval(large.commit()));
    }
  }

  private static void addResilience(Status.Resilience resilience, StatusReply.Builder reply) {
    reply
        .setSurvives(survives(resilience))
        .addAllNeeded(needed(resilience.needed()))
        .addAllMustNotStop(needed(resilience.busy()))
        .addAllLedgers(resilience.ledgers())
        .addAllWantedLedgers(resilience.wantedLedgers())
        .addAllStoresWithoutRoom(resilience.lackRoom())
        .setRepairAfterMs(resilience.repairAfterMs());
    for (Status.Maintenance rack : resilience.maintenance()) {
      reply.addMaintenanceBuilder().setRack(rack.rack()).setRemainingMs(rack.remainingMs());
    }
    for (Status.Gone node : resilience.gone()) {
      reply
          .addGoneBuilder()
          .setName(node.member().name())
          .setRole(node.member().role().word())
          .setAddress(node.member().address())
          .setRack(node.member().rack())
          .setSilentMs(node.forMs());
    }
  }

  private static StatusReply.Survives survives(Status.Resilience resilience) {
    if (resilience.needed().isEmpty()) {
      return StatusReply.Survives.ANY_RACK;
    }
    return resilience.needed().stream().allMatch(Status.Needed::isRack)
        ? StatusReply.Survives.ANY_NODE
        : StatusReply.Survives.NO_LOSS;
  }

  private static List<StatusReply.Needed> needed(List<Status.Needed> all) {
    return all.stream()
        .map(
            it ->
                StatusReply.Needed.newBuilder()
                    .setName(it.name())
                    .setIsRack(it.isRack())
                    .setLeaves(it.leaves())
                    .build())
        .toList();
  }
}
