package winnow.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import winnow.backup.continuous.Promotion;

@Command(
    name = "promote",
    description = "Makes a standby take commits, with reclaiming paused. It cannot be undone.")
final class PromoteCommand extends TransferCommand {
  @Option(
      names = "--at-least",
      paramLabel = "TID",
      description = "Waits for this commit of the primary, instead of for all that the backup has.")
  long least;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      description = "How long to wait for the standby to catch up (20s).")
  Duration timeout = Duration.ofSeconds(20);

  @Override
  public void run() {
    List<String> notes = new ArrayList<>();
    Promotion.Result result = new Promotion(visit(), timeout, notes::add).run(Math.max(0, least));
    if (!result.isNew()) {
      say(
          "The standby was promoted already, as of the primary's TID %d. Nothing was changed."
              .formatted(result.tid()));
      say("'winnow status' says whether it reclaims.");
      return;
    }
    say("Promoted, as of the primary's TID %d. The index is being built.".formatted(result.tid()));
    say(RestoreCommand.PAUSED);
    notes.forEach(this::say);
  }
}
