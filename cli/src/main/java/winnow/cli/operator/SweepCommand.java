package winnow.cli.operator;

import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;
import winnow.client.WinnowClient;
import winnow.model.SweepLimit;
import winnow.v1.ApprovalPlan;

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
    @Parameters(
        paramLabel = "LIMIT",
        converter = Text.class,
        description =
            "A number of objects, a share of the reachable ones such as 25%%, or 'default'.")
    SweepLimit limit = SweepLimit.DEFAULT;

    @Override
    int run(WinnowClient client, Screen screen) {
      long tid = client.operator().setSweepLimit(limit.toString());
      String most =
          switch (limit.kind()) {
            case DEFAULT -> "500,000,000 objects, or both 1,000,000 and 90% of all,";
            case OBJECTS -> Figures.objects(limit.amount());
            case SHARE -> limit + " of the reachable objects";
          };
      return screen.done(tid, "Orphaning more than " + most + " in one commit needs approval.");
    }
  }

  static final class Text implements ITypeConverter<SweepLimit> {
    @Override
    public SweepLimit convert(String text) {
      return SweepLimit.parse(text.strip())
          .orElseThrow(() -> new TypeConversionException(SweepLimit.FORMS));
    }
  }

  @Command(name = "approve", description = "Lets one commit's orphans go past the limit.")
  static final class Approve extends ClusterCommand {
    @Parameters(paramLabel = "SWEEP", description = "As 'status' shows it: the commit's TID.")
    long sweep;

    @Option(
        names = "--dry-run",
        description =
            "Approves nothing. Says how many objects would go, and what other sweeps lose.")
    boolean dryRun;

    @Override
    int run(WinnowClient client, Screen screen) {
      if (dryRun) {
        ApprovalPlan plan =
            screen.whileWaiting("Counting", () -> client.operator().planApproval(sweep));
        screen.result(plan, () -> print(plan, screen));
        return 0;
      }
      long tid = client.operator().approveSweep(sweep);
      return screen.done(tid, "Sweep " + sweep + " is approved.");
    }

    private static void print(ApprovalPlan plan, Screen screen) {
      String range =
          plan.getLeastObjects() == plan.getMostObjects()
              ? ""
              : "between " + Figures.count(plan.getLeastObjects()) + " and ";
      screen.line(
          "The approval would let " + range + Figures.objects(plan.getMostObjects()) + " go.");
      for (long other : plan.getKeptByList()) {
        screen.line("What it shares with sweep " + other + " stays until that is approved too.");
      }
      for (long other : plan.getStrandedList()) {
        screen.line(
            "Sweep %d was cut from an object that would go. It could then be linked elsewhere, but NOT UNDONE."
                .formatted(other));
      }
    }
  }
}
