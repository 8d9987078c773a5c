package winnow.cli;

import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import winnow.server.local.LocalCluster;

@Command(name = "down", description = "Stops the nodes that 'up' started. The data stays.")
final class DownCommand implements Runnable {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The cluster's folder.")
  Path dir = Path.of("");

  @Override
  public void run() {
    System.out.printf(
        "Stopped %d nodes. The data stays in %s%n", LocalCluster.open(dir).down(), dir);
  }
}
