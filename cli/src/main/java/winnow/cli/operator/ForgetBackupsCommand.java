package winnow.cli.operator;

import picocli.CommandLine.Command;
import winnow.client.WinnowClient;

@Command(
    name = "forget-backups",
    description = "Takes backups that were stopped for good out of the status. Their files stay.")
public final class ForgetBackupsCommand extends ClusterCommand {
  @Override
  int run(WinnowClient client, Screen screen) {
    long tid = client.operator().forgetBackups();
    return screen.done(tid, "The backups are forgotten. One that runs will show again.");
  }
}
