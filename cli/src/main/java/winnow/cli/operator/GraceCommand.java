package winnow.cli.operator;

import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import winnow.client.WinnowClient;

@Command(name = "grace", description = "Changes the grace window, online.")
public final class GraceCommand extends ClusterCommand {
  @Parameters(paramLabel = "TIME", description = "Such as 30s or 10m.")
  Duration grace = Duration.ZERO;

  @Override
  int run(WinnowClient client, Screen screen) {
    client.operator().setGrace(grace);
    return screen.done("The grace window is " + Figures.time(grace.toMillis()) + ".");
  }
}
