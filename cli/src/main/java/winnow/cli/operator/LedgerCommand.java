package winnow.cli.operator;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import winnow.client.WinnowClient;
import winnow.platform.net.Address;
import winnow.server.local.LocalCluster;
import winnow.v1.StatusReply;

@Command(
    name = "ledger",
    description = "Changes the ledger's members, online and one at a time.",
    subcommands = {LedgerCommand.Add.class, LedgerCommand.Remove.class})
public final class LedgerCommand {
  private static final Duration POLL = Duration.ofMillis(200);

  private LedgerCommand() {}

  /** The change goes on if the command is stopped, and the command can be run again. */
  abstract static class Change extends ClusterCommand {
    @Parameters(paramLabel = "HOST:PORT", description = "The node's --address.")
    String given = "";

    String address() {
      return Address.parse(given).toString();
    }

    /** Waits until no change is under way, and the status is as wanted. */
    StatusReply await(WinnowClient client, Screen screen, Predicate<StatusReply> wanted) {
      for (String shown = ""; ; Uninterruptibles.sleepUninterruptibly(POLL)) {
        StatusReply status = client.status();
        if (status.getWantedLedgersCount() == 0 && wanted.test(status)) {
          return status;
        }
        String obstacle =
            status.getBlockersList().stream()
                .filter(it -> it.startsWith("the ledger's members are changing"))
                .findAny()
                .orElse(shown);
        if (!obstacle.equals(shown)) {
          screen.note("Waiting: " + obstacle + ".");
          shown = obstacle;
        }
      }
    }

    int finish(long tid, StatusReply status, Screen screen, String advice) {
      String members = String.join(",", status.getLedgersList());
      if (dir == null) {
        return screen.done(
            tid,
            "The ledger's members are %s. Give every node that list as --ledgers before it next starts.%s"
                .formatted(members, advice));
      }
      for (Path folder : LocalCluster.open(dir).followMembers(status.getLedgersList())) {
        screen.note("The node is stopped. Delete " + folder + ", whose log still holds bodies.");
      }
      return screen.done(tid, "The ledger's members are " + members + ".");
    }
  }

  @Command(
      name = "add",
      description = {
        "Makes a ledger node a member, and waits until it has caught up.",
        "Start it first with an empty folder, and with every member and itself in --ledgers."
      })
  static final class Add extends Change {
    @Override
    int run(WinnowClient client, Screen screen) {
      long tid = client.operator().addLedgerMember(address());
      StatusReply status =
          screen.whileWaiting(
              "Adding " + address(),
              () -> await(client, screen, it -> !isMember(it) || isCaughtUp(it)));
      return isMember(status)
          ? finish(tid, status, screen, "")
          : screen.refuse("another order has removed " + address() + " meanwhile");
    }

    private boolean isMember(StatusReply status) {
      return status.getLedgersList().contains(address());
    }

    private boolean isCaughtUp(StatusReply status) {
      return status.getNodesList().stream()
          .anyMatch(node -> node.getAddress().equals(address()) && node.getServing() > 0);
    }
  }

  @Command(
      name = "remove",
      description = "Removes a member, running or not, or gives up adding one.")
  static final class Remove extends Change {
    @Override
    int run(WinnowClient client, Screen screen) {
      long tid = hasLeft(client.status()) ? 0 : client.operator().removeLedgerMember(address());
      StatusReply status =
          screen.whileWaiting("Removing " + address(), () -> await(client, screen, _ -> true));
      return status.getLedgersList().contains(address())
          ? screen.refuse("another order has kept " + address() + " meanwhile")
          : finish(
              tid,
              status,
              screen,
              " Stop the removed node, delete its folder, and run 'winnow forget-node'.");
    }

    /**
     * Whether an earlier run has removed it. A mistyped address is left for the ledger to refuse.
     */
    private boolean hasLeft(StatusReply status) {
      boolean isKnown =
          dir == null
              ? status.getNodesList().stream()
                  .anyMatch(
                      it -> it.getRole().equals("ledger") && it.getAddress().equals(address()))
              : LocalCluster.open(dir).file().ledgers().contains(Address.parse(given));
      return isKnown
          && !status.getLedgersList().contains(address())
          && !status.getWantedLedgersList().contains(address());
    }
  }
}
