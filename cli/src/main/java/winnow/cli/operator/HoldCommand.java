package winnow.cli.operator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import winnow.client.WinnowClient;
import winnow.v1.AddHoldRequest;
import winnow.v1.ListHoldsReply;
import winnow.v1.StatusReply.Hold;

@Command(
    name = "hold",
    description = "Keeps all that can be read now, for a time.",
    subcommands = {HoldCommand.Add.class, HoldCommand.Listing.class, HoldCommand.Release.class})
public final class HoldCommand {
  private HoldCommand() {}

  static void print(List<Hold> holds, Screen screen) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("HOLD", "KEEPS", "EXPIRES IN"));
    for (Hold hold : holds) {
      rows.add(
          List.of(
              hold.getName(),
              hold.getFromTid() ? "from TID " + hold.getFloor() : "everything",
              Figures.time(hold.getRemainingMs())));
    }
    screen.table(rows);
  }

  @Command(name = "add", description = "Adds a hold, or makes one last longer.")
  static final class Add extends ClusterCommand {
    @Parameters(paramLabel = "NAME")
    String name = "";

    @Option(names = "--for", paramLabel = "TIME", description = "When it expires (1h).")
    Duration lifetime = Duration.ofHours(1);

    @Option(
        names = "--from",
        paramLabel = "TID",
        converter = WholeNumber.class,
        description = "Keeps only what is reachable at this TID or later. Older orphans still go.")
    long from;

    @Option(names = "--shorten", description = "Lets a renewal bring the hold's end forward.")
    boolean shorten;

    @Override
    int run(WinnowClient client, Screen screen) {
      long tid =
          client
              .operator()
              .addHold(
                  AddHoldRequest.newBuilder()
                      .setName(name)
                      .setLifetimeMs(lifetime.toMillis())
                      .setFrom(from)
                      .setShorten(shorten)
                      .build());
      long leftMs =
          client.operator().listHolds().getHoldsList().stream()
              .filter(hold -> hold.getName().equals(name))
              .mapToLong(Hold::getRemainingMs)
              .reduce(lifetime.toMillis(), Math::max);
      return screen.done(tid, "The hold '" + name + "' expires in " + Figures.time(leftMs) + ".");
    }
  }

  @Command(name = "list", description = "Lists the holds.")
  static final class Listing extends ClusterCommand implements Reading {
    @Override
    int run(WinnowClient client, Screen screen) {
      ListHoldsReply reply = client.operator().listHolds();
      List<Hold> holds = reply.getHoldsList();
      screen.result(
          reply,
          () -> {
            screen.line(holds.size() == 1 ? "1 hold." : holds.size() + " holds.");
            if (!holds.isEmpty()) {
              print(holds, screen);
            }
          });
      return 0;
    }
  }

  @Command(name = "release", description = "Ends a hold before it expires.")
  static final class Release extends ClusterCommand {
    @Parameters(paramLabel = "NAME")
    String name = "";

    @Override
    int run(WinnowClient client, Screen screen) {
      // The API takes an unknown name, so that a call can be repeated. Here it is a typing mistake.
      if (client.operator().listHolds().getHoldsList().stream()
          .noneMatch(hold -> hold.getName().equals(name))) {
        return screen.refuse("no hold is named '" + name + "'; see 'winnow hold list'");
      }
      long tid = client.operator().releaseHold(name);
      return screen.done(tid, "The hold '" + name + "' is released.");
    }
  }
}
