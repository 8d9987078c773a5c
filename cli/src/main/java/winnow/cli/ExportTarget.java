package winnow.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options of a command that writes an export. */
final class ExportTarget {
  @Parameters(index = "0", paramLabel = "FILE", description = "A file that does not exist yet.")
  Path file = Path.of("");

  @Option(
      names = "--jsonl",
      description = "Writes JSON Lines, as does a FILE named *.jsonl. Otherwise it is binary.")
  boolean jsonLines;

  boolean binary() {
    return !jsonLines && !file.toString().endsWith(".jsonl");
  }
}
