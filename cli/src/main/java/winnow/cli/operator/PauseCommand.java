package winnow.cli.operator;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import winnow.client.WinnowClient;

@Command(name = "pause", description = "Stops all deletion, durably. Commits and analysis go on.")
public final class PauseCommand extends ClusterCommand {
  @Option(names = "--reason", paramLabel = "TEXT", description = "Shown in the status.")
  String reason = "";

  @Override
  int run(WinnowClient client, Screen screen) {
    client.operator().pause(reason);
    return screen.done("Reclaiming is paused. Nothing more is reclaimed until 'winnow resume'.");
  }
}
