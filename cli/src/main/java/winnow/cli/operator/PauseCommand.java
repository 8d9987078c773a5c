package winnow.cli.operator;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import winnow.client.WinnowClient;
import winnow.v1.Done;

@Command(name = "pause", description = "Stops all deletion, durably. Commits and analysis go on.")
public final class PauseCommand extends ClusterCommand {
  @Option(names = "--reason", paramLabel = "TEXT", description = "Shown in the status.")
  String reason = "";

  @Override
  int run(WinnowClient client, Screen screen) {
    long id = client.operator().pause(reason);
    screen.result(
        Done.newBuilder().setTid(id).build(),
        () ->
            screen.line(
                "Reclaiming is paused. Nothing more is reclaimed until 'winnow resume "
                    + id
                    + "'."));
    return 0;
  }
}
