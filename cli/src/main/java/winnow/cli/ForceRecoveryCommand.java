package winnow.cli;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import winnow.consensus.restart.Condition;
import winnow.consensus.restart.ForcedRecovery;
import winnow.consensus.restart.Losses;
import winnow.consensus.restart.MemberStatus;
import winnow.platform.RealHost;
import winnow.platform.net.Address;
import winnow.runtime.Consensus.Place;
import winnow.runtime.Loop;
import winnow.runtime.Network;

@Command(
    name = "force-recovery",
    description = {
      "DANGER: restarts a ledger that has lost its quorum, and MAY LOSE ACKNOWLEDGED COMMITS.",
      "The newest log among the members that answer becomes the ledger's, for good. Use it only when"
          + " more ledger disks are lost than the cluster survives by itself. A majority of the"
          + " members must be running, with empty folders if need be; the rest must be switched"
          + " off. Without --lose-commits it only shows what would be lost."
    })
final class ForceRecoveryCommand implements Callable<Integer> {
  /** Above the TIDs of copies that did not answer, unless they are a second further still. */
  private static final long MARGIN_MICROS = 1_000_000;

  @ArgGroup(multiplicity = "1")
  Nodes nodes = new Nodes();

  @Option(names = "--lose-commits", description = "Goes ahead. This cannot be undone.")
  boolean loseCommits;

  @Override
  public Integer call() throws InterruptedException {
    List<Address> ledgers = nodes.ledgers();
    CompletableFuture<Integer> exit = new CompletableFuture<>();
    try (RealHost host =
        RealHost.visitor(nodes.secretFile(), ledgers, 1, (_, e) -> exit.completeExceptionally(e))) {
      Loop loop = host.newLoop("recovery");
      List<String> members = ledgers.stream().map(Address::toString).toList();
      loop.spawn(() -> exit.complete(recover(loop, host.network(loop), members)));
      return exit.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException(Objects.requireNonNull(e.getCause()).getMessage(), e);
    }
  }

  private int recover(Loop loop, Network network, List<String> members) {
    ForcedRecovery recovery = ForcedRecovery.prepare(network, members);
    Losses losses = Losses.survey(network, recovery.source());
    members.forEach(member -> describe(member, recovery.standings().get(member)));
    System.out.printf(
        "%nThe log of %s would be kept. It ends at TID %d.%n"
            + "EVERY COMMIT AFTER THAT WOULD BE LOST, even if it was acknowledged.%n"
            + "So would every hold, pause and other order that was given after it.%n",
        recovery.source(), losses.keptTid());
    describe("store", losses.stores());
    describe("index", losses.index());
    if (!losses.stores().stranded().isEmpty()) {
      throw new IllegalStateException(
          "%d partitions have no store that answers and can go on from that log; a store cannot go back. Start every store that is stopped, or bring back a"
                  .formatted(losses.stores().stranded().size())
              + " ledger member with a newer log, or fill a new cluster from 'winnow salvage' or a backup."
              + " Nothing was changed.");
    }
    if (!loseCommits) {
      System.out.printf("%nNothing was changed. To go ahead, add --lose-commits.%n");
      return 1;
    }
    recovery.carryOut(Math.max(loop.wallMicros(), losses.newestTid() + MARGIN_MICROS));
    System.out.printf(
        "%nRECOVERY WAS FORCED. The ledger starts a new epoch, with reclaiming paused. Copies that"
            + " are ahead replace their data from those that are not.%nNext: 'winnow status',"
            + " 'winnow audit', a check of the applications' latest changes and of the holds, 'winnow resume'.%n");
    return 0;
  }

  private static void describe(String member, @Nullable MemberStatus standing) {
    String state;
    if (standing == null) {
      state = "NO ANSWER. It must not be running anywhere; it may hold newer commits";
    } else if (standing.last().equals(Place.START)) {
      state = "has no log";
    } else {
      state =
          "log ends at entry %d of term %d%s"
              .formatted(
                  standing.last().index(),
                  standing.last().term(),
                  standing.condition() == Condition.WHOLE ? "" : ", and is known to be incomplete");
    }
    System.out.printf("%s: %s%n", member, state);
  }

  private static void describe(String role, Losses.Copies copies) {
    System.out.printf(
        "Of the %s copies, %d are past it and %d do not answer; %d partitions have none that can go on.%n",
        role, copies.ahead(), copies.silent(), copies.stranded().size());
  }
}
