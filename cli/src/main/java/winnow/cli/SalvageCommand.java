package winnow.cli;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import winnow.backup.Salvage;

@Command(
    name = "salvage",
    description = "Writes an export from stopped stores' folders, when the ledger is lost.")
final class SalvageCommand implements Runnable {
  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin ExportTarget target = new ExportTarget();

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "FOLDER",
      description = "Each store's own folder.")
  List<Path> stores = new ArrayList<>();

  @Override
  public void run() {
    PrintWriter err = spec.commandLine().getErr();
    Salvage.Result result =
        Salvage.write(stores, target.file, target.binary(), new ProgressNotes(err), err::println);
    PrintWriter out = target.notes(spec.commandLine());
    out.printf(
        "Salvaged the %,d objects that there were at TID %d, orphans included.%n"
            + "Later commits are NOT in the file; the furthest store had got %,d ms further.%n",
        result.objects(), result.tid(), (result.newestTid() - result.tid()) / 1000);
    out.flush();
    result
        .earlier()
        .ifPresent(
            file ->
                err.println(
                    "Objects whose body is lost, with an earlier body that is whole, are in "
                        + file
                        + ". After the import, write back those that you want."));
    ExportTarget.failIfBodiesAreLost(result.lost());
  }
}
