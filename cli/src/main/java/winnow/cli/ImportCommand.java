package winnow.cli;

import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import winnow.backup.DirectClient;
import winnow.backup.ImportFile;
import winnow.backup.reach.Unreached;
import winnow.cli.operator.Reading;

@Command(name = "import", description = "Loads a file, or restores an export, into a new cluster.")
final class ImportCommand extends TransferCommand implements Reading {
  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description =
          "JSON Lines or the binary form, perhaps compressed; - is standard input. Several count as one.")
  List<Path> files = List.of();

  @Option(names = "--check", description = "Only checks the file. It needs no cluster.")
  boolean checkOnly;

  @Mixin Losses losses = new Losses();

  @Override
  public boolean onlyReads() {
    return checkOnly;
  }

  @Override
  public void run() {
    if (checkOnly) {
      ImportFile checked = ImportFile.check(files, losses.missingAsLost, progress());
      say("The file is sound, and holds %,d objects.".formatted(checked.objects()));
      describe(checked);
      failIfBodiesAreLost(checked);
      return;
    }
    DirectClient cluster = visit();
    ImportFile checked = ImportFile.check(files, losses.missingAsLost, progress());
    List<String> settings = checked.loadInto(cluster);
    say("Imported %,d objects. The index is being built.".formatted(checked.objects()));
    describe(checked);
    say("Reclaiming is paused, as after every import. Start it with 'winnow resume'.");
    settings.forEach(this::say);
    failIfBodiesAreLost(checked);
  }

  private static void failIfBodiesAreLost(ImportFile checked) {
    Losses.failIfAny(checked.lost(), "An earlier export may have them");
  }

  private void describe(ImportFile checked) {
    if (!checked.dangling().isEmpty()) {
      say(Losses.MISSING);
      checked.dangling().forEach(line -> say("  " + line));
    }
    Unreached unreached = checked.unreached();
    say("In this file " + unreached.summary() + ".");
    if (unreached.objects() > 0) {
      say("They go once reclaiming is resumed, unless you link them first. The largest tops:");
      for (Unreached.Top top : unreached.tops()) {
        say("  object %d: %,d objects, %,d bytes".formatted(top.id(), top.objects(), top.bytes()));
      }
    }
  }
}
