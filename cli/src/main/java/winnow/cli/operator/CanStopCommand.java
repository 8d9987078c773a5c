package winnow.cli.operator;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import winnow.client.WinnowClient;
import winnow.ledger.placement.NodeReports;
import winnow.v1.StatusReply;

@Command(
    name = "can-stop",
    description = {
      "Exits with 0 if the node or rack can be stopped now, and otherwise with 1.",
      "It must leave a majority of the ledger, a gateway, and two copies of every partition."
    })
public final class CanStopCommand extends ClusterCommand implements Reading {
  @Parameters(paramLabel = "NAME", description = "As 'status' shows it.")
  String name = "";

  @Option(names = "--rack", description = "The name is a rack's.")
  boolean isRack;

  /** It asks twice, since a node that has just stopped still counts as up for a while. */
  @Override
  int run(WinnowClient client, Screen screen) {
    StatusReply status = client.status();
    if (objection(status).isEmpty()) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(NodeReports.DOWN_MS));
      status = client.status();
    }
    Optional<String> objection = objection(status);
    if (objection.isPresent()) {
      return screen.notNow(objection.get());
    }
    screen.result(status, () -> screen.line(name + " can be stopped."));
    return 0;
  }

  private Optional<String> objection(StatusReply status) {
    if (status.getNodesList().stream()
        .noneMatch(it -> name.equals(isRack ? it.getRack() : it.getName()))) {
      return Optional.of(
          "no %s is named '%s'; status lists them".formatted(isRack ? "rack" : "node", name));
    }
    return status.getMustNotStopList().stream()
        .filter(
            it -> it.getName().isEmpty() || (it.getIsRack() == isRack && it.getName().equals(name)))
        .map(it -> "stopping " + name + " would leave " + it.getLeaves())
        .findFirst();
  }
}
