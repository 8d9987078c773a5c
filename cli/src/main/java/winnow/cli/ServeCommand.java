package winnow.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import winnow.server.local.LocalCluster;
import winnow.server.local.OneProcess;

@Command(
    name = "serve",
    sortOptions = false,
    description = "Runs a whole database in one process, in the foreground, with one copy.")
final class ServeCommand implements Callable<Integer> {
  private final LocalCluster.Options options = new LocalCluster.Options();

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The database's folder. It is made if there is none.")
  Path dir = Path.of("");

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The first of a new database's six ports (7400); 0 picks free ones.")
  void port(int first) {
    options.port(first);
  }

  @Option(
      names = "--grace",
      paramLabel = "TIME",
      description =
          "The grace window (10m). An existing database takes it if it is new and longer.")
  void grace(Duration window) {
    options.grace(window);
  }

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "A new database's partitions (1). More let it outgrow one disk later.")
  void partitions(int count) {
    options.partitions(count);
  }

  @Option(
      names = "--memory-mib",
      paramLabel = "N",
      description = "Memory that it may use under load (half the machine's, from 1024 to 4096).")
  Optional<Integer> memoryMib = Optional.empty();

  @Option(
      names = "--restored",
      description = "The folder is an older copy, so reclaiming is paused before anything can go.")
  void restored(boolean given) {
    options.restored(given);
  }

  @Override
  public Integer call() throws IOException {
    OneProcess.become(dir, options, memoryMib);
    return 1;
  }
}
