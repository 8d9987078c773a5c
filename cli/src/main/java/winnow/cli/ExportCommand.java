package winnow.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import winnow.server.backup.Export;

@Command(name = "export", description = "Writes one snapshot of a running cluster to a file.")
final class ExportCommand extends TransferCommand {
  @Mixin ExportTarget target = new ExportTarget();

  @Override
  public void run() {
    Export.Result result = Export.write(visit(), target.file, target.binary(), progress());
    say("Exported %,d objects as of TID %d.".formatted(result.objects(), result.tid()));
  }
}
