package winnow.cli.operator;

import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import winnow.client.WinnowClient;

@Command(
    name = "forget-node",
    description = "Takes a node that has stopped for good out of the status. Wipe its disk first.")
public final class ForgetNodeCommand extends ClusterCommand {
  @Parameters(paramLabel = "NODE", description = "Its name, as 'status' shows it.")
  String node = "";

  @Override
  int run(WinnowClient client, Screen screen) {
    return screen.done(client.operator().forgetNode(node), node + " is forgotten.");
  }
}
