package winnow.cli.operator;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import winnow.client.WinnowClient;
import winnow.v1.StatusReply;
import winnow.v1.StatusReply.Node;
import winnow.v1.StatusReply.Sweep;

@Command(
    name = "status",
    description = "Says whether orphans go within 10 minutes and, if not, what blocks them.")
public final class StatusCommand extends ClusterCommand implements Reading {
  /** Past this many nodes, the table shows only those that need attention. */
  private static final int MAX_NODES = 40;

  @Override
  int run(WinnowClient client, Screen screen) {
    StatusReply status = client.status();
    screen.result(status, () -> print(status, screen));
    return 0;
  }

  private static void print(StatusReply status, Screen screen) {
    screen.line(status.getSummary());
    status.getBlockersList().forEach(blocker -> screen.line("  - " + blocker));
    screen.table(
        List.of(
            List.of("health", status.getHealthy() ? "healthy" : "NOT healthy"),
            List.of("would survive", survives(status)),
            List.of("grace window", Figures.time(status.getGraceMs())),
            List.of("cluster version", Integer.toString(status.getClusterVersion())),
            List.of("commits", Figures.count(status.getCommits())),
            List.of("newest TID", Long.toString(status.getTid())),
            List.of("analysed TID", Long.toString(status.getAnalysedTid())),
            List.of("analysis lag", Figures.time(status.getAnalysisLagMs())),
            List.of("reclaim lag", Figures.time(status.getReclaimLagMs())),
            List.of("purge lag", Figures.time(status.getPurgeLagMs())),
            List.of("bodies", bodies(status)),
            List.of("space waiting", Figures.bytes(status.getBytesWaiting())),
            List.of("erasure lag", Figures.time(status.getErasureLagMs())),
            status.getStandbyTid() == 0
                ? List.of("backup lag", backupLag(status))
                : List.of("standby lag", standbyLag(status)),
            List.of(
                "reclaimed",
                Figures.objects(status.getObjectsReclaimed())
                    + ", "
                    + Figures.bytes(status.getBytesReclaimed()))));
    if (status.getPausesCount() > 0) {
      ResumeCommand.print(status.getPausesList(), screen);
    }
    if (status.getHoldsCount() > 0) {
      HoldCommand.print(status.getHoldsList(), screen);
    }
    if (status.getDetachesCount() > 0) {
      printDetaches(status.getDetachesList(), screen);
    }
    if (status.getSweepsCount() > 0) {
      printSweeps(status.getSweepsList(), screen);
    }
    if (status.getPreparedCount() > 0) {
      printPrepared(status, screen);
    }
    printNodes(status, screen);
    if (status.getMaintenanceCount() > 0) {
      MaintenanceCommand.print(status.getMaintenanceList(), screen);
    }
    if (status.getGoneCount() > 0) {
      printGone(status.getGoneList(), screen);
    }
  }

  private static String bodies(StatusReply status) {
    StatusReply.Bodies bodies = status.getBodies();
    return status.hasBodies()
        ? "%s live, %s in the trash, %s in old versions"
            .formatted(
                Figures.bytes(bodies.getLive()),
                Figures.bytes(bodies.getTrash()),
                Figures.bytes(bodies.getOldVersions()))
        : "not known";
  }

  private static String survives(StatusReply status) {
    return switch (status.getSurvives()) {
      case ANY_RACK -> "the loss of any one rack";
      case ANY_NODE -> "the loss of any one node, but not of rack " + firstNeeded(status);
      case NO_LOSS ->
          status.getNeeded(0).getName().isEmpty()
              ? "NO loss: it has " + status.getNeeded(0).getLeaves()
              : "NOT the loss of " + firstNeeded(status);
      case SURVIVES_UNSPECIFIED, UNRECOGNIZED -> "not known";
    };
  }

  private static String firstNeeded(StatusReply status) {
    return status.getNeeded(0).getName() + ", which would leave " + status.getNeeded(0).getLeaves();
  }

  private static void printGone(List<StatusReply.Gone> gone, Screen screen) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("GONE", "ROLE", "RACK", "ADDRESS", "NOT ERASED FOR"));
    for (StatusReply.Gone node : gone) {
      rows.add(
          List.of(
              node.getName(),
              node.getRole(),
              node.getRack(),
              node.getAddress(),
              Figures.time(node.getSilentMs())));
    }
    screen.table(rows);
  }

  private static void printPrepared(StatusReply status, Screen screen) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("TRANSACTION", "LOCKS", "AGE", "LEASE LEFT", "STATE"));
    for (StatusReply.Prepared prepared : status.getPreparedList()) {
      rows.add(
          List.of(
              prepared.getRequestId(),
              Figures.count(prepared.getLocks()),
              Figures.time(prepared.getAgeMs()),
              Figures.time(prepared.getRemainingMs()),
              prepared.getResolving() ? "resolving a conflict" : "prepared"));
    }
    screen.table(rows);
    if (status.getPreparedInAll() > status.getPreparedCount()) {
      screen.line("These are the oldest of " + status.getPreparedInAll() + ".");
    }
  }

  private static String standbyLag(StatusReply status) {
    return Figures.time(status.getStandbyLagMs())
        + ", at the primary's TID "
        + status.getStandbyTid();
  }

  private static String backupLag(StatusReply status) {
    String lag = Figures.time(status.getBackupLagMs());
    if (status.getBackupTid() != 0) {
      return lag + ", at TID " + status.getBackupTid();
    }
    return status.getBackupLagMs() == 0
        ? "no backup has reported"
        : lag + ", taking its first base";
  }

  private static void printDetaches(List<StatusReply.Detach> detaches, Screen screen) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("DETACHED BY", "TOP", "OBJECTS", "DUE IN"));
    for (StatusReply.Detach detach : detaches) {
      rows.add(
          List.of(
              detach.getFoundByRebuild() ? "not known" : Long.toString(detach.getCommit()),
              Long.toString(detach.getTop()),
              PreviewCommand.soFar(Figures.count(detach.getObjects()), detach.getCounted()),
              PreviewCommand.due(detach.getAwaitsApproval(), detach.getDueInMs())));
    }
    screen.table(rows);
  }

  private static void printSweeps(List<Sweep> sweeps, Screen screen) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("SWEEP", "OBJECTS", "DUE FOR", "STATE"));
    for (Sweep sweep : sweeps) {
      rows.add(
          List.of(
              Long.toString(sweep.getId()),
              Figures.count(sweep.getObjects()),
              sweep.getAwaitsApproval() || sweep.getDueInMs() > 0
                  ? "-"
                  : Figures.time(sweep.getAgeMs()),
              sweep.getAwaitsApproval()
                  ? "awaits 'winnow sweep approve " + sweep.getId() + "'"
                  : stage(sweep)));
    }
    screen.table(rows);
  }

  private static String stage(Sweep sweep) {
    if (sweep.getDueInMs() > 0) {
      return "prepared; its window ends in "
          + Figures.time(sweep.getDueInMs())
          + ", see 'winnow preview'";
    }
    return sweep.getSealed() ? "sealed" : "condemning";
  }

  private static void printNodes(StatusReply status, Screen screen) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of("NODE", "ROLE", "RACK", "ADDRESS", "STATE", "COPIES", "FREE", "OF", "VERSION"));
    int leftOut = 0;
    for (Node node : status.getNodesList()) {
      String state = state(node, status);
      if (status.getNodesCount() > MAX_NODES && state.equals("up")) {
        leftOut++;
        continue;
      }
      String copies = node.getCopies() == 0 ? "" : node.getServing() + "/" + node.getCopies();
      rows.add(
          List.of(
              node.getName(),
              node.getRole(),
              node.getRack(),
              node.getAddress(),
              state,
              copies,
              node.getUp() ? Figures.bytes(node.getFreeBytes()) : "",
              node.getUp() && node.getTotalBytes() > 0 ? Figures.bytes(node.getTotalBytes()) : "",
              version(node)));
    }
    screen.table(rows);
    if (leftOut > 0) {
      screen.line(leftOut + " more nodes are up and caught up; --json lists them.");
    }
  }

  private static String version(Node node) {
    return node.getNewestClusterVersion() == 0
        ? ""
        : (node.getVersion() + " (up to " + node.getNewestClusterVersion() + ")").strip();
  }

  private static String state(Node node, StatusReply status) {
    if (!node.getUp()) {
      return "DOWN";
    }
    if (node.getRole().equals("ledger")
        && status.getLedgersCount() > 0
        && !status.getLedgersList().contains(node.getAddress())) {
      return "no member";
    }
    if (node.getDraining()) {
      return "draining";
    }
    if (node.getServing() < node.getCopies()) {
      return "catching up";
    }
    return node.getName().equals(status.getLeader()) ? "leader" : "up";
  }
}
