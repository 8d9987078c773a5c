package winnow.cli.operator;

import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import winnow.client.WinnowClient;

@Command(
    name = "sweep",
    description = "Sets how many objects one commit may orphan without approval, or approves more.",
    subcommands = {SweepCommand.Limit.class, SweepCommand.Approve.class})
public final class SweepCommand {
  private SweepCommand() {}

  @Command(
      name = "limit",
      description = "If one commit orphans more objects, they wait for approval.")
  static final class Limit extends ClusterCommand {
    @Parameters(paramLabel = "OBJECTS")
    long objects;

    @Override
    int run(WinnowClient client, Screen screen) {
      long tid = client.operator().setSweepLimit(objects);
      return screen.done(
          tid,
          "Orphaning more than " + Figures.objects(objects) + " in one commit needs approval.");
    }
  }

  @Command(name = "approve", description = "Lets one commit's orphans go past the limit.")
  static final class Approve extends ClusterCommand {
    @Parameters(paramLabel = "SWEEP", description = "As 'status' shows it: the commit's TID.")
    long sweep;

    @Override
    int run(WinnowClient client, Screen screen) {
      long tid = client.operator().approveSweep(sweep);
      return screen.done(tid, "Sweep " + sweep + " is approved.");
    }
  }
}
