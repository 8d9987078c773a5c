package winnow.server.api;

import com.google.common.collect.Lists;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import winnow.model.Role;
import winnow.model.message.Heartbeat;
import winnow.v1.StatusReply;
import winnow.v1.StatusReply.Node;
import winnow.v1.StatusReply.Sweep;

/** The status as Prometheus metrics. Every gateway reports the same. */
final class ClusterMetrics {
  private final List<MetricSnapshot> metrics = new ArrayList<>();

  private ClusterMetrics() {}

  static List<MetricSnapshot> of(@Nullable StatusReply status) {
    ClusterMetrics page = new ClusterMetrics();
    page.flag("ledger_reachable", "The ledger's leader answered this scrape.", status != null);
    if (status != null) {
      page.cluster(status);
      page.nodes(status.getNodesList());
      page.resilience(status);
    }
    return page.metrics;
  }

  private void cluster(StatusReply status) {
    flag("healthy", "Every ledger member and copy is up and caught up.", status.getHealthy());
    flag("promise_kept", "Orphans go within 10 minutes.", status.getPromiseKept());
    flag("paused", "Reclaiming is paused.", !status.getPauseReason().isEmpty());
    flag("audit_findings", "The last audit found a fault.", !status.getAuditFindings().isEmpty());
    flag(
        "index_fault",
        "An alarm or an audit found the index wrong.",
        !status.getIndexFault().isEmpty());
    gauge("grace_seconds", "The grace window.", status.getGraceMs() / 1e3);
    gauge("analysis_lag_seconds", "How far the index is behind.", status.getAnalysisLagMs() / 1e3);
    gauge("reclaim_lag_seconds", "The oldest due work's wait.", status.getReclaimLagMs() / 1e3);
    gauge("purge_lag_seconds", "The oldest unfreed space's wait.", status.getPurgeLagMs() / 1e3);
    gauge(
        "erasure_lag_seconds", "The oldest unerased body's wait.", status.getErasureLagMs() / 1e3);
    gauge("lost_bodies", "Bodies that are damaged in every copy.", (double) status.getLostBodies());
    flag(
        "window_stopped", "The window's clock stands still.", !status.getWindowStopped().isEmpty());
    gauge("window_delay_seconds", "How late windows end.", status.getWindowDelayMs() / 1e3);
    gauge(
        "write_limit",
        "Objects that commits may write a second, or 0 if they are not slowed.",
        (double) status.getWriteLimit());
    gauge(
        "sets_kept_by_use",
        "Detached sets in use for over two windows.",
        status.getSetsKeptByUse());
    flag(
        "backup_restorable",
        "A backup has reported a TID to this leader.",
        status.getBackupTid() != 0);
    gauge(
        "backup_lag_seconds",
        "How long the backup has lacked a commit.",
        status.getBackupLagMs() / 1e3);
    gauge(
        "standby_lag_seconds",
        "How far a standby is behind its primary.",
        status.getStandbyLagMs() / 1e3);
    gauge("holds", "Operators' holds.", status.getHoldsCount());
    gauge("sweeps", "Open sweeps.", status.getSweepsCount());
    gauge(
        "reachable_objects",
        "Objects that the root reaches.",
        (double) status.getReachableObjects());
    gauge(
        "detached_objects",
        "Objects that large commits have detached, and that are not yet reclaimed.",
        (double) status.getDetachedObjects());
    gauge(
        "detached_bytes",
        "The bodies of those objects, one copy.",
        (double) status.getDetachedBytes());
    if (status.hasBodies()) {
      StatusReply.Bodies bodies = status.getBodies();
      gauge("live_bytes", "The bodies of reachable objects, one copy.", (double) bodies.getLive());
      gauge("trash_bytes", "The bodies of all orphans, one copy.", (double) bodies.getTrash());
      gauge(
          "old_version_bytes",
          "The bodies of replaced versions, one copy.",
          (double) bodies.getOldVersions());
    }
    gauge(
        "largest_detach_ratio",
        "The largest share of the reachable objects that one commit has detached, or NaN if none is known.",
        status.getDetachesList().stream()
            .filter(it -> it.getReachableBefore() > 0 || status.getReachableObjects() > 0)
            .mapToDouble(
                it -> share(it.getObjects(), it.getReachableBefore(), status.getReachableObjects()))
            .max()
            .orElse(status.getDetachesCount() == 0 ? 0 : Double.NaN));
    gauge(
        "sweeps_awaiting_approval",
        "Sweeps past the sweep limit.",
        (double) status.getSweepsList().stream().filter(Sweep::getAwaitsApproval).count());
    counter("commits", "Commits over the database's life.", status.getCommits());
    counter("objects_reclaimed", "Over the database's life.", status.getObjectsReclaimed());
    counter("bytes_reclaimed", "Their last bodies, one copy.", status.getBytesReclaimed());
  }

  private void resilience(StatusReply status) {
    StatusReply.Survives survives = status.getSurvives();

    flag(
        "survives_node_loss",
        "Any one node could be lost.",
        survives != StatusReply.Survives.NO_LOSS);
    flag(
        "survives_rack_loss",
        "Any one rack could be lost.",
        survives == StatusReply.Survives.ANY_RACK);
    gauge("racks_in_maintenance", "Racks whose repair is held back.", status.getMaintenanceCount());
    flag(
        "only_planned_work",
        "A rack is under maintenance, and every node outside it is sound.",
        hasOnlyPlannedWork(status));
    GaugeSnapshot.Builder gone =
        gauge("node_gone_seconds", "The silence of a node that was given up.");
    for (StatusReply.Gone node : status.getGoneList()) {
      gone.dataPoint(
          point(
              Labels.of("node", node.getName(), "role", node.getRole()), node.getSilentMs() / 1e3));
    }
    metrics.add(gone.build());
    GaugeSnapshot.Builder racks = gauge("node_rack", "Always 1. Its label is the node's rack.");
    status
        .getNodesList()
        .forEach(node -> racks.dataPoint(point(labels(node).add("rack", node.getRack()), 1)));
    metrics.add(racks.build());
  }

  private static boolean hasOnlyPlannedWork(StatusReply status) {
    List<String> racks = Lists.transform(status.getMaintenanceList(), it -> it.getRack());
    return !racks.isEmpty()
        && status.getWindowStopped().isEmpty()
        && status.getGoneList().stream().noneMatch(it -> it.getRole().equals(Role.LEDGER.word()))
        && status.getNodesList().stream().noneMatch(ClusterMetrics::refusesCommits)
        && status.getNodesList().stream()
            .allMatch(
                it ->
                    racks.contains(it.getRack())
                        || (it.getUp() && it.getServing() >= it.getCopies()));
  }

  private static boolean refusesCommits(Node node) {
    return node.getUp()
        && node.getFreeBytes() < node.getCountersOrDefault(Heartbeat.DISK_RESERVE_BYTES, 0);
  }

  private void nodes(List<Node> nodes) {
    eachNode(nodes, "node_up", "The node sends heartbeats.", node -> node.getUp() ? 1 : 0);
    eachNode(nodes, "node_copies", "Partitions that the node should hold.", Node::getCopies);
    eachNode(nodes, "node_serving", "Those that are caught up.", Node::getServing);
    eachNode(nodes, "node_free_bytes", "Free space on the node's disk.", Node::getFreeBytes);
    eachNode(nodes, "node_total_bytes", "The size of that disk.", Node::getTotalBytes);
    GaugeSnapshot.Builder figures = gauge("node_figure", "What a node has counted since it began.");
    for (Node node : nodes) {
      node.getCountersMap()
          .forEach(
              (name, value) ->
                  figures.dataPoint(point(labels(node).add("name", name), value.doubleValue())));
    }
    metrics.add(figures.build());
  }

  private void eachNode(List<Node> nodes, String name, String help, ToLongFunction<Node> value) {
    GaugeSnapshot.Builder gauge = gauge(name, help);
    nodes.forEach(node -> gauge.dataPoint(point(labels(node), (double) value.applyAsLong(node))));
    metrics.add(gauge.build());
  }

  private void flag(String name, String help, boolean value) {
    gauge(name, help, value ? 1 : 0);
  }

  private void gauge(String name, String help, double value) {
    metrics.add(gauge(name, help).dataPoint(point(Labels.EMPTY, value)).build());
  }

  private static GaugeSnapshot.Builder gauge(String name, String help) {
    return GaugeSnapshot.builder().name("winnow_" + name).help(help);
  }

  private void counter(String name, String help, long value) {
    CounterDataPointSnapshot point =
        CounterDataPointSnapshot.builder().value((double) value).build();
    metrics.add(
        CounterSnapshot.builder().name("winnow_" + name).help(help).dataPoint(point).build());
  }

  private static GaugeDataPointSnapshot point(Labels labels, double value) {
    return GaugeDataPointSnapshot.builder().labels(labels).value(value).build();
  }

  private static Labels labels(Node node) {
    return Labels.of("node", node.getName(), "role", node.getRole());
  }

  /** Where it is not known how many were reachable before, the present number stands in. */
  private static double share(long detached, long before, long reachable) {
    return (double) detached / (before == 0 ? detached + reachable : Math.max(detached, before));
  }
}
