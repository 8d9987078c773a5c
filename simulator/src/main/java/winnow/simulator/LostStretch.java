package winnow.simulator;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import winnow.gateway.Database;
import winnow.gateway.Refusal;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Api;
import winnow.simulator.cluster.Client;
import winnow.simulator.cluster.Fleet;
import winnow.simulator.cluster.Node;
import winnow.simulator.oracle.Violation;

/**
 * A forced recovery that loses commits. The oracle looks away while clients work and sweeps run,
 * and then the ledger goes back to just what the oracle has seen. So whatever a store, an index or
 * a gateway still shows of that stretch is a wrong answer.
 */
final class LostStretch {
  private static final Api.Lease LEASE = new Api.Lease(60_000, false);
  private static final long[] ROOT = {Ids.ROOT};
  private static final long[] NONE = {};
  private static final int IDS = 1_000;

  /**
   * Starting members and forcing a recovery takes longer than this, which fetches and relays rely
   * on.
   */
  private static final long RESTART_MS = 2_100;

  private final Fleet fleet;
  private final Client client;
  private final Rest rest;
  private final List<Database.Named<Long>> lostCommits = new ArrayList<>();
  private boolean begun;

  LostStretch(Fleet fleet, Client client, Rest rest) {
    this.fleet = fleet;
    this.client = client;
    this.rest = rest;
  }

  boolean hasBegun() {
    return begun;
  }

  /** In a cluster at rest. Returns false if it has no store that could be left behind. */
  boolean play() {
    Optional<String> survivor = storeOfEveryPartition();
    if (survivor.isEmpty()) {
      return false;
    }
    begun = true;
    rest.await("the clients' last locks to end", () -> client.status().prepared().count() == 0);
    Api.Transaction prepared =
        creating(
            "after/" + fleet.oracle().lastCommit() + "/before-the-loss",
            ask(() -> client.allocate(1)));
    ask(() -> client.prepare(prepared, LEASE));

    Runnable goBack = branchOff(survivor.get());
    unjudged(gateway -> gateway.abort(prepared.requestId()));
    long lostIds = unjudged(gateway -> gateway.allocate(IDS));
    for (int i = fleet.dice().below(6); i >= 0; i--) {
      replaceTheRootsChildren(lostIds + i);
      fleet.world().runFor(fleet.dice().spread(4_000));
    }
    goBack.run();
    long aboveTid = lostCommits.getLast().answer() + 5_000_000;
    fleet.quorum().force(aboveTid);
    fleet.world().runFor(RESTART_MS);
    fleet.world().wires().heal();
    fleet.nodes().forEach(Node::start);

    if (ask(() -> client.allocate(1)) < lostIds + IDS) {
      throw new Violation(Violation.Kind.WRONG_ANSWER, "ids go back after a recovery");
    }
    requireRefused(
        "a finish whose abort was lost",
        Refusal.Code.FORGOTTEN,
        gateway -> gateway.finish(prepared.requestId()));
    ask(() -> client.abort(prepared.requestId()));
    for (Database.Named<Long> lost : lostCommits) {
      var fetch = new Api.Fetch(ROOT, lost.answer(), lost.history(), Api.Referents.NONE);
      requireRefused(
          "a fetch at a lost TID",
          Refusal.Code.SNAPSHOT_TOO_OLD,
          gateway -> gateway.fetchWithin(fetch, Api.MAX_READ_BYTES));
    }
    return true;
  }

  private Optional<String> storeOfEveryPartition() {
    Topology topology = fleet.oracle().topology().orElseThrow();
    List<Topology.Node> stores = new ArrayList<>(topology.nodes(Role.STORE));
    for (int partition = 0; partition < topology.partitions(); partition++) {
      List<Topology.Node> copies = topology.copies(Role.STORE, partition);
      stores.retainAll(copies.size() < 3 ? List.of() : copies);
    }
    return stores.stream().findFirst().map(store -> store.member().name());
  }

  /** Cuts the store off, and returns what takes the ledger back to this moment, and stops it. */
  private Runnable branchOff(String survivor) {
    fleet.trace().note(() -> "all from here on will be lost, and " + survivor + " is cut off");
    List<String> others =
        fleet.nodes().stream().map(Node::name).filter(name -> !name.equals(survivor)).toList();
    fleet.world().wires().partition(List.of(survivor), others);
    List<Runnable> disks = fleet.nodes(Role.LEDGER).stream().map(Node::backUp).toList();
    Runnable log = fleet.quorum().backUp();
    fleet.dismissOracle();
    return () -> {
      fleet.trace().note(() -> "the ledger goes back");
      disks.forEach(Runnable::run);
      log.run();
      fleet.quorum().loseWhatNoMemberHolds();
      fleet.recallOracle();
    };
  }

  private void replaceTheRootsChildren(long id) {
    Api.Snapshot seen = unjudged(gateway -> gateway.read(ROOT, 0));
    long[] dropped =
        Arrays.stream(seen.objects().getFirst().refs())
            .filter(_ -> fleet.dice().chance(0.6))
            .toArray();
    var commit =
        new Api.Transaction(
            "lost-" + id,
            creating("", id).writes(),
            List.of(new Api.Edit(Ids.ROOT, new long[] {id}, dropped)),
            List.of(),
            new byte[0],
            seen.tid());
    lostCommits.add(
        unjudged(gateway -> gateway.named(() -> gateway.commit(commit), Long::longValue)));
  }

  private static Api.Transaction creating(String requestId, long id) {
    return new Api.Transaction(
        requestId, List.of(new Api.Put(id, 0, NONE, Longs.toByteArray(id))), List.of());
  }

  private void requireRefused(String what, Refusal.Code code, Function<Database, ?> call) {
    try {
      unjudged(call);
    } catch (Refusal refusal) {
      if (refusal.code() == code) {
        return;
      }
    }
    throw new Violation(Violation.Kind.WRONG_ANSWER, what + " is not told " + code);
  }

  private <T> T unjudged(Function<Database, T> call) {
    return ask(() -> client.unjudged(call));
  }

  private <T> T ask(Supplier<T> question) {
    return rest.within("an answer around a loss of commits", () -> client.insist(question));
  }
}
