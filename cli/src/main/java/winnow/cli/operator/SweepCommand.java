package winnow.cli.operator;

import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import winnow.client.WinnowClient;

@Command(
    name = "sweep",
    description = "Sets how large a sweep may be without approval, or approves one.",
    subcommands = {SweepCommand.Limit.class, SweepCommand.Approve.class})
public final class SweepCommand {
  private SweepCommand() {}

  @Command(name = "limit", description = "A sweep of more objects waits for approval.")
  static final class Limit extends ClusterCommand {
    @Parameters(paramLabel = "OBJECTS")
    long objects;

    @Override
    int run(WinnowClient client, Screen screen) {
      client.operator().setSweepLimit(objects);
      return screen.done("A sweep of more than " + Figures.objects(objects) + " needs approval.");
    }
  }

  @Command(name = "approve", description = "Lets one sweep go past the limit.")
  static final class Approve extends ClusterCommand {
    @Parameters(paramLabel = "SWEEP", description = "As 'status' shows it.")
    long sweep;

    @Override
    int run(WinnowClient client, Screen screen) {
      client.operator().approveSweep(sweep);
      return screen.done("Sweep " + sweep + " is approved.");
    }
  }
}
