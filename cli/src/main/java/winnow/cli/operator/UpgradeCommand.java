package winnow.cli.operator;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.model.Release;
import winnow.model.codec.Codec;
import winnow.model.message.Heartbeat;
import winnow.server.local.LocalCluster;
import winnow.server.local.RollingRestart;
import winnow.v1.Failure;
import winnow.v1.StatusReply;

@Command(
    name = "upgrade",
    description = "Restarts each node in turn on this program, while commits go on.")
public final class UpgradeCommand extends ClusterCommand {
  @Option(
      names = "--finalize",
      description =
          "Lets the nodes write this program's formats. No earlier program can run afterwards.")
  boolean finalizes;

  @Override
  int run(WinnowClient client, Screen screen) {
    if (dir != null) {
      PrintWriter notes = spec.commandLine().getErr();
      Set<String> upToDate = finalizes ? onThisRelease(client.status()) : Set.of();
      LocalCluster cluster = LocalCluster.open(dir);
      // 'serve' is restarted by whoever runs it. Until then, the ledger refuses to finalize.
      if (!(finalizes && cluster.isServed())) {
        new RollingRestart(cluster, notes::println).restart(name -> !upToDate.contains(name));
      }
    } else if (!finalizes) {
      throw new ParameterException(
          spec.commandLine(),
          "only a cluster in --dir can be restarted from here. On separate machines, restart each"
              + " node as docs/maintenance.md says, and then use --finalize");
    }
    if (finalizes) {
      return screen.done(
          raiseVersion(client),
          "The cluster has version " + Codec.SCHEMA + ". Programs that lack it can no longer run.");
    }
    StatusReply status = client.status();
    screen.result(
        status,
        () ->
            screen.line(
                status.getClusterVersion() < Codec.SCHEMA
                    ? "Every node runs this program. The earlier one's 'upgrade' can take them back,"
                        + " until you run 'winnow upgrade --finalize'."
                    : "Every node runs this program. It has no newer formats, so there is nothing"
                        + " to finalize."));
    return 0;
  }

  /** A new leader has yet to hear the nodes, and a backup that was just restarted to report. */
  private long raiseVersion(WinnowClient client) {
    long start = System.nanoTime();
    while (true) {
      try {
        return client.operator().finalizeUpgrade(Codec.SCHEMA);
      } catch (WinnowException e) {
        if (e.failure().getError() != Failure.Error.INVALID
            || System.nanoTime() - start > timeout.toNanos()
            || client.status().getNodesList().stream().anyMatch(UpgradeCommand::isOlder)) {
          throw e;
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(Heartbeat.INTERVAL_MS));
      }
    }
  }

  private static boolean isOlder(StatusReply.Node node) {
    return node.getNewestClusterVersion() != 0 && node.getNewestClusterVersion() < Codec.SCHEMA;
  }

  private static Set<String> onThisRelease(StatusReply status) {
    return status.getNodesList().stream()
        .filter(node -> node.getNewestClusterVersion() == Codec.SCHEMA)
        .filter(node -> node.getVersion().equals(Release.of(UpgradeCommand.class).name()))
        .map(StatusReply.Node::getName)
        .collect(Collectors.toSet());
  }
}
