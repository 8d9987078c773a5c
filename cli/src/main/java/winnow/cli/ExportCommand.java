package winnow.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import winnow.backup.DirectClient;
import winnow.backup.Export;

@Command(
    name = "export",
    description =
        "Writes one snapshot of a running cluster to a file, or to standard output for -.")
final class ExportCommand extends TransferCommand {
  @Mixin ExportTarget target = new ExportTarget();

  @Override
  public void run() {
    boolean piped = target.file.toString().equals("-");
    DirectClient cluster = visitUnlessAStandby("export its primary, or promote it first");
    Export.Result result =
        piped
            ? Export.stream(
                cluster, new FileOutputStream(FileDescriptor.out), target.binary(), progress())
            : Export.write(cluster, target.file, target.binary(), progress());
    PrintWriter notes = target.notes(spec.commandLine());
    notes.printf("Exported %,d objects as of TID %d.%n", result.objects(), result.tid()).flush();
    ExportTarget.failIfBodiesAreLost(result.lost());
  }
}
