package winnow.cli.operator;

import picocli.CommandLine.Command;
import winnow.client.WinnowClient;

@Command(name = "resume", description = "Lets deletion go on after a pause.")
public final class ResumeCommand extends ClusterCommand {
  @Override
  int run(WinnowClient client, Screen screen) {
    client.operator().resume();
    return screen.done("Reclaiming goes on. Orphans whose window has ended go now.");
  }
}
