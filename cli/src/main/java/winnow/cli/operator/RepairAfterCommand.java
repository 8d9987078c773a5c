package winnow.cli.operator;

import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import winnow.client.WinnowClient;

@Command(
    name = "repair-after",
    description = "Sets how long a node may be silent before its copies are made again elsewhere.")
public final class RepairAfterCommand extends ClusterCommand {
  @Parameters(paramLabel = "TIME", description = "From 10s to 7 days. A new cluster has 5m.")
  Duration silence = Duration.ZERO;

  @Override
  int run(WinnowClient client, Screen screen) {
    long tid = client.operator().setRepairAfter(silence);
    return screen.done(
        tid, "A node is replaced after " + Figures.time(silence.toMillis()) + " of silence.");
  }
}
