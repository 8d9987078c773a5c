package winnow.cli;

import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import winnow.server.backup.Export;
import winnow.server.backup.Visit;

@Command(name = "export", description = "Writes one snapshot of a running cluster to a file.")
final class ExportCommand extends TransferCommand {
  @Parameters(paramLabel = "FILE", description = "A file that does not exist yet.")
  Path file = Path.of("");

  @Option(
      names = "--jsonl",
      description = "Writes JSON Lines, as does a FILE named *.jsonl. Otherwise it is binary.")
  boolean jsonLines;

  @Override
  public void run() {
    Visit cluster = visit();
    boolean binary = !jsonLines && !file.toString().endsWith(".jsonl");
    Export.Result result = Export.write(cluster, file, binary, this);
    say("Exported %,d objects as of TID %d.".formatted(result.objects(), result.tid()));
  }
}
