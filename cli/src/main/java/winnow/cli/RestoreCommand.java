package winnow.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import winnow.backup.DirectClient;
import winnow.backup.continuous.Restore;
import winnow.model.IdSet;
import winnow.transfer.TransferFailure;

@Command(name = "restore", description = "Restores a backup into a new cluster, paused.")
final class RestoreCommand extends TransferCommand {
  @Option(
      names = "--from",
      required = true,
      paramLabel = "FOLDER",
      description = "The folder that 'backup' writes.")
  Path folder = Path.of("");

  @Option(
      names = "--at",
      paramLabel = "TID",
      description = "The state to restore. Without it, the newest, or that of an interrupted run.")
  @Nullable Long at;

  @Option(
      names = "--check",
      description = "Only checks the files, and says which TIDs they cover. It needs no cluster.")
  boolean checkOnly;

  @Mixin Losses losses = new Losses();

  @Override
  public void run() {
    DirectClient cluster = checkOnly ? null : visit();
    OptionalLong tid = at == null ? OptionalLong.empty() : OptionalLong.of(at);
    Restore restore =
        cluster != null && tid.isEmpty()
            ? Restore.interruptedOrNewest(cluster, folder, progress())
            : new Restore(folder, tid, progress());
    restore.notes().forEach(this::say);
    if (!losses.missingAsLost) {
      restore.requireNoneMissing();
    }
    String state = "%,d objects as of TID %d".formatted(restore.objects(), restore.tid());
    if (cluster == null) {
      say("The backup is sound for %s; %s.".formatted(state, restore.describeCoverage()));
    } else {
      say("Loading " + state + ".");
      List<String> settings = restore.loadWithMissingAsLost(cluster);
      say("Restored " + state + ". The index is being built.");
      say("Reclaiming is paused, as after every restore. Start it with 'winnow resume'.");
      settings.forEach(this::say);
    }
    if (restore.dangling().length > 0) {
      say(Losses.MISSING + " " + TransferFailure.some(IdSet.of(restore.dangling())));
    }
    Losses.failIfAny(restore.lost(), "An earlier TID may have them");
  }
}
