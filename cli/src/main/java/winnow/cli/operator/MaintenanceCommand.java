package winnow.cli.operator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import winnow.client.WinnowClient;
import winnow.v1.StatusReply;

@Command(
    name = "maintenance",
    description = "Holds back repair while a rack is switched off on purpose.",
    subcommands = {MaintenanceCommand.Start.class, MaintenanceCommand.End.class})
public final class MaintenanceCommand {
  private MaintenanceCommand() {}

  static void print(List<StatusReply.Maintenance> racks, Screen screen) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("MAINTENANCE", "ENDS IN"));
    racks.forEach(it -> rows.add(List.of(it.getRack(), Figures.time(it.getRemainingMs()))));
    screen.table(rows);
  }

  @Command(name = "start", description = "Keeps the rack's copies from being made again elsewhere.")
  static final class Start extends ClusterCommand {
    @Option(
        names = "--rack",
        required = true,
        paramLabel = "NAME",
        description = "As 'status' shows it.")
    String rack = "";

    @Option(names = "--for", paramLabel = "TIME", description = "When it ends by itself (2h).")
    Duration length = Duration.ofHours(2);

    @Override
    int run(WinnowClient client, Screen screen) {
      if (length.toMillis() == 0) {
        return screen.refuse("--for must be longer than 0; 'winnow maintenance end' ends it");
      }
      long tid = client.operator().setMaintenance(rack, length);
      return screen.done(
          tid,
          "No node of %s is replaced for %s. Ask 'winnow can-stop --rack' before you stop it."
              .formatted(rack, Figures.time(length.toMillis())));
    }
  }

  @Command(name = "end", description = "Lets repair go on, for nodes that are still silent.")
  static final class End extends ClusterCommand {
    @Option(names = "--rack", paramLabel = "NAME", description = "The rack (all of them).")
    @Nullable String rack;

    @Override
    int run(WinnowClient client, Screen screen) {
      List<String> racks =
          rack != null
              ? List.of(rack)
              : client.status().getMaintenanceList().stream()
                  .map(StatusReply.Maintenance::getRack)
                  .toList();
      long tid = 0;
      for (String each : racks) {
        tid = client.operator().setMaintenance(each, Duration.ZERO);
      }
      return screen.done(
          tid,
          racks.isEmpty()
              ? "No rack is under maintenance."
              : "Maintenance has ended for " + String.join(", ", racks) + ".");
    }
  }
}
