package winnow.cli.operator;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import winnow.client.WinnowClient;
import winnow.v1.StatusReply;
import winnow.v1.StatusReply.Node;

@Command(name = "drain", description = "Moves a node's partitions elsewhere, so that it can stop.")
public final class DrainCommand extends ClusterCommand {
  private static final Duration POLL = Duration.ofMillis(500);

  @Parameters(paramLabel = "NODE", description = "Its name, as 'status' shows it.")
  String node = "";

  @Option(names = "--no-wait", description = "Returns at once. The drain goes on.")
  boolean noWait;

  @Override
  int run(WinnowClient client, Screen screen) {
    long tid = client.operator().drain(node);
    if (noWait) {
      return screen.done(tid, node + " is draining; 'winnow status' shows how far it is.");
    }
    StatusReply status = screen.whileWaiting("Draining " + node, () -> awaitEmpty(client, screen));
    boolean isDeadStore =
        status.getNodesList().stream()
                .anyMatch(
                    it -> it.getName().equals(node) && it.getRole().equals("store") && !it.getUp())
            || status.getGoneList().stream()
                .anyMatch(it -> it.getName().equals(node) && it.getRole().equals("store"));
    return screen.done(
        tid,
        node
            + " holds nothing that is needed"
            + (isDeadStore
                ? ". It is down, so its bodies are not erased: wipe its disk, and run 'winnow forget-node'."
                : ", and can be stopped."));
  }

  private StatusReply awaitEmpty(WinnowClient client, Screen screen) {
    List<String> full = List.of();
    for (int shown = 0; ; Uninterruptibles.sleepUninterruptibly(POLL)) {
      StatusReply status = client.status();
      Optional<Node> listed =
          status.getNodesList().stream().filter(each -> each.getName().equals(node)).findAny();
      // These are the copies that the placement gives it. It loses each once three others serve.
      if (listed.isEmpty() || listed.get().getCopies() == 0) {
        return status;
      }
      int left = listed.get().getCopies();
      if (left != shown) {
        screen.note("Partitions left on " + node + ": " + left);
        shown = left;
      }
      if (!full.equals(status.getStoresWithoutRoomList())) {
        full = status.getStoresWithoutRoomList();
        if (!full.isEmpty() && listed.get().getRole().equals("store")) {
          screen.note(
              "Another copy would fill these stores past 85%: "
                  + String.join(", ", full)
                  + ". If no other has room, the drain waits until you add a store or free space.");
        }
      }
    }
  }
}
