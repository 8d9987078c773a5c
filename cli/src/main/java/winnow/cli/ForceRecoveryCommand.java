package winnow.cli;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import winnow.cli.operator.Reading;
import winnow.consensus.restart.Condition;
import winnow.consensus.restart.ForcedRecovery;
import winnow.consensus.restart.Losses;
import winnow.consensus.restart.MemberStatus;
import winnow.platform.RealHost;
import winnow.platform.net.Address;
import winnow.runtime.Consensus.Place;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.transfer.CopyReadBack;

@Command(
    name = "force-recovery",
    description = {
      "DANGER: restarts a ledger that has lost its quorum, and MAY LOSE ACKNOWLEDGED COMMITS.",
      "The newest log among the members that answer becomes the ledger's, for good. Use it only when"
          + " more ledger disks are lost than the cluster survives by itself. A majority of the"
          + " members must be running, with empty folders if need be; the rest must be switched"
          + " off. Without --lose-commits it only shows what would be lost."
    })
final class ForceRecoveryCommand implements Callable<Integer>, Reading {
  /** Above the TIDs of copies that did not answer, unless they are a second further still. */
  private static final long MARGIN_MICROS = 1_000_000;

  private static final int PARTITIONS_AT_ONCE = 8;

  @ArgGroup(multiplicity = "1")
  Nodes nodes = new Nodes();

  @Option(names = "--lose-commits", description = "Goes ahead. This cannot be undone.")
  boolean loseCommits;

  @Override
  public boolean onlyReads() {
    return !loseCommits;
  }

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
    recovery.members().forEach(member -> describe(member, recovery.standings().get(member)));
    System.out.printf(
        "%nThe log of %s would be kept. It ends at TID %d.%n"
            + "EVERY COMMIT AFTER THAT WOULD BE LOST, even if it was acknowledged.%n"
            + "So would every hold, pause and other order that was given after it.%n",
        recovery.source(), losses.keptTid());
    describe("store", losses.stores());
    describe("index", losses.index());
    if (!losses.stores().stranded().isEmpty()) {
      throw refusal(
          "%d partitions have no store that answers and can go on from that log; a store cannot go back"
              .formatted(losses.stores().stranded().size()));
    }
    System.out.printf(
        "Before it goes ahead, it reads back the %d partitions that would depend on fewer stores.%n",
        losses.stores().narrowed().size());
    if (!loseCommits) {
      System.out.printf("%nNothing was changed. To go ahead, add --lose-commits.%n");
      return 1;
    }
    readBack(loop, network, losses.stores().narrowed());
    // That may have taken hours, in which a member or a store may have come or gone.
    ForcedRecovery confirmed = ForcedRecovery.prepare(network, members);
    Losses now = Losses.survey(network, confirmed.source());
    if (!now.reliesOnTheSameAs(losses)) {
      throw new IllegalStateException(
          "the ledger or the stores changed during the check; run the command again."
              + " Nothing was changed.");
    }
    long newestTid = Math.max(losses.newestTid(), now.newestTid());
    confirmed.carryOut(Math.max(loop.wallMicros(), newestTid + MARGIN_MICROS));
    System.out.printf(
        "%nRECOVERY WAS FORCED. The ledger starts a new epoch, with reclaiming paused. Copies that"
            + " are ahead replace their data from those that are not.%nNamed tokens are suspended."
            + " Check 'winnow token list', revoke again what you had revoked, and run 'winnow token"
            + " reinstate'.%nNext: 'winnow status',"
            + " 'winnow audit', a check of the applications' latest changes and of the holds, 'winnow resume'.%n");
    return 0;
  }

  private static void readBack(Loop loop, Network network, List<Losses.Survivors> partitions) {
    for (List<Losses.Survivors> some : Lists.partition(partitions, PARTITIONS_AT_ONCE)) {
      Promise.awaitAll(
          some.stream().map(it -> loop.fork(() -> requireOneWhole(loop, network, it))).toList());
    }
  }

  private static boolean requireOneWhole(Loop loop, Network network, Losses.Survivors survivors) {
    List<String> faults = new ArrayList<>();
    for (var copy : survivors.tids().entrySet()) {
      Optional<String> fault =
          new CopyReadBack(loop, network, survivors.partition(), copy.getKey(), survivors.holders())
              .findFault(copy.getValue());
      if (fault.isEmpty()) {
        return true;
      }
      faults.add(fault.get());
    }
    throw refusal(
        "the only copies that could go on from that log are not known to be whole: "
            + String.join("; ", faults));
  }

  private static IllegalStateException refusal(String problem) {
    return new IllegalStateException(
        problem
            + ". Start every store, on this release, or bring back a ledger member with a newer log,"
            + " or fill a new cluster from 'winnow salvage' or a backup. Nothing was changed.");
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
