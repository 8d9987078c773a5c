package winnow.cli;

import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import winnow.server.backup.ImportFile;
import winnow.server.backup.Visit;

@Command(name = "import", description = "Loads a file, or restores an export, into a new cluster.")
final class ImportCommand extends TransferCommand {
  @Parameters(paramLabel = "FILE", description = "JSON Lines, or the binary form.")
  Path file = Path.of("");

  @Option(names = "--check", description = "Only checks the file. It needs no cluster.")
  boolean checkOnly;

  @Override
  public void run() {
    if (checkOnly) {
      say(
          "The file is sound, and holds %,d objects."
              .formatted(ImportFile.check(file, progress()).objects()));
      return;
    }
    Visit cluster = visit();
    ImportFile checked = ImportFile.check(file, progress());
    checked.loadInto(cluster);
    say("Imported %,d objects. The index is being built.".formatted(checked.objects()));
    say(
        checked.restores()
            ? "Reclaiming is paused, as after every restore. Start it with 'winnow resume'."
            : "Objects that the root does not reach will be reclaimed after one grace window.");
  }
}
