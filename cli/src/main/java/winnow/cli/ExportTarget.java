package winnow.cli;

import java.io.PrintWriter;
import java.nio.file.Path;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import winnow.backup.Compression;
import winnow.model.IdSet;
import winnow.platform.Folders;

/** The options of a command that writes an export. */
final class ExportTarget {
  @Parameters(
      index = "0",
      paramLabel = "FILE",
      description = "A new file, or a pipe. One named *.gz, *.zst, *.xz or *.bz2 is compressed.")
  Path file = Path.of("");

  @Option(
      names = "--jsonl",
      description = "Writes JSON Lines, as does a FILE named *.jsonl. Otherwise it is binary.")
  boolean jsonLines;

  boolean binary() {
    return !jsonLines && !Compression.plainName(file).endsWith(".jsonl");
  }

  /**
   * Where to report the result. A pipe may be standard output, which must hold the export alone.
   */
  PrintWriter notes(CommandLine command) {
    return !file.toString().equals("-") && Folders.isFile(file)
        ? command.getOut()
        : command.getErr();
  }

  static void failIfBodiesAreLost(IdSet lost) {
    Losses.failIfAny(lost, "Keep your earlier export, which may have them");
  }
}
