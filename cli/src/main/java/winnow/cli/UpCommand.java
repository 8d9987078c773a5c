package winnow.cli;

import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import winnow.platform.Folders;
import winnow.server.local.ClusterFile;
import winnow.server.local.LocalCluster;

@Command(
    name = "up",
    sortOptions = false,
    description = "Starts a cluster on this machine, or those of its nodes that are not running.")
final class UpCommand implements Runnable {
  private final LocalCluster.Options options = new LocalCluster.Options();
  private boolean setsMemory;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The cluster's folder.")
  Path dir = Path.of("");

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The first of its ports (7400); 0 picks free ones.")
  void port(int first) {
    options.port(first);
  }

  @Option(
      names = "--grace",
      paramLabel = "TIME",
      description = "A new database's grace window (10m).")
  void grace(Duration window) {
    options.grace(window);
  }

  @Option(
      names = "--stores",
      paramLabel = "N",
      description = "Stores (3). More than it has adds some.")
  void stores(int count) {
    options.stores(count);
  }

  @Option(names = "--collectors", paramLabel = "N", description = "Collectors (3), likewise.")
  void collectors(int count) {
    options.collectors(count);
  }

  @Option(names = "--gateways", paramLabel = "N", description = "Gateways (2), likewise.")
  void gateways(int count) {
    options.gateways(count);
  }

  @Option(names = "--relays", paramLabel = "N", description = "Relays (0), likewise.")
  void relays(int count) {
    options.relays(count);
  }

  @Option(
      names = "--ledgers",
      paramLabel = "N",
      description = "Ledger members (3). More than it has starts nodes for 'winnow ledger add'.")
  void ledgers(int count) {
    options.ledgers(count);
  }

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "A new database's partitions (4 to 16, by the machine's cores).")
  void partitions(int count) {
    options.partitions(count);
  }

  @Option(
      names = "--racks",
      paramLabel = "N",
      description = "A new cluster's racks, to try the loss of one (a rack for each node).")
  void racks(int count) {
    options.racks(count);
  }

  @Option(
      names = "--memory-mib",
      paramLabel = "N",
      description = "Memory that each node plans for (its part of the machine's, up to 8192).")
  void memoryMib(int each) {
    options.memoryMib(each);
    setsMemory = true;
  }

  @Option(
      names = "--restored",
      description = "The folders are older copies, so reclaiming is paused before anything can go.")
  void restored(boolean given) {
    options.restored(given);
  }

  @Override
  public void run() {
    boolean existed = Folders.exists(dir.resolve("cluster.json"));
    LocalCluster local = LocalCluster.up(dir, options);
    ClusterFile cluster = local.file();
    System.out.printf(
        "%d nodes are up and take commits at %s%nThe tokens are in %s%n",
        cluster.nodes().size(),
        String.join(" and ", cluster.gateways()),
        dir.resolve("cluster.json"));
    for (String address : local.joiningLedgers()) {
      System.out.printf(
          "The ledger node at %s waits for 'winnow ledger add %s'.%n", address, address);
    }
    if (existed && setsMemory) {
      System.out.println("A node that was already running takes --memory-mib at its next start.");
    }
  }
}
