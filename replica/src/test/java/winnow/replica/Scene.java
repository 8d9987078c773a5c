package winnow.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Lineage;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.Commit;
import winnow.model.log.Notice;
import winnow.model.log.RequestKey;
import winnow.model.log.SweepRecord;
import winnow.model.log.Write;
import winnow.replica.stream.Relay;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Unavailable;
import winnow.world.World;

/**
 * A scripted ledger, nodes that keep {@link Notebook}s, a client, and a model of their contents.
 */
final class Scene {
  final World world;
  final ScriptedLedger ledger;
  final List<String> stores;
  final int partitions;
  final Loop client;
  final Cluster cluster;

  private final List<String> relays;
  private final Network network;
  private final Map<String, Notebook.Kind> kinds = new TreeMap<>();
  private final IdSet live = new IdSet();
  private final IdSet reclaimed = new IdSet();
  private Topology topology;
  private long nextId = Ids.FIRST;
  private long sweeps;

  /** Three stores, each with all of four partitions. */
  Scene(long seed) {
    this(seed, 3, 4, 0);
  }

  Scene(long seed, int storeCount, int partitions, int relayCount) {
    this.world = new World(seed);
    this.partitions = partitions;
    this.stores = IntStream.range(0, storeCount).mapToObj(i -> "store-" + i).toList();
    this.relays = IntStream.range(0, relayCount).mapToObj(i -> "relay-" + i).toList();
    this.topology =
        topology(1, at -> IntStream.range(at, at + 3).map(i -> i % storeCount).toArray());
    this.ledger = new ScriptedLedger(world, topology);
    for (String relay : relays) {
      Relay.start(world.host(relay), join(relay, Role.RELAY), List.of(new Notebook.Kind()));
    }
    stores.forEach(this::start);
    this.client = world.host("client").newLoop("client");
    this.network = world.host("client").network(client);
    this.cluster = Membership.visitor(world.host("client"), ScriptedLedger.MEMBERS).cluster(client);
    world.runFor(1_000);
  }

  void start(String store) {
    kinds.put(store, new Notebook.Kind());
    Replicas.start(world.host(store), join(store, Role.STORE), kinds.get(store));
  }

  /** Gives each partition to the stores with these numbers. */
  Topology place(IntFunction<int[]> holders) {
    topology = topology(topology.version() + 1, holders);
    ledger.setTopology(topology);
    return topology;
  }

  /** Restarts the ledger as if all its disks had been emptied. */
  void foundAgain() {
    long tid = topology.version() + 1;
    ledger.foundAgain(
        new Topology(tid, tid, partitions, topology.nodes(), topology.stores(), List.of()));
  }

  /** Tells the nodes that an operator gave up the log after this TID. */
  void announceForcedRecovery(long keptTid) {
    long first = ledger.append(new Notice.NewLeader(Lineage.Term.NONE));
    topology = topology.withGap(new Topology.Gap(keptTid, first, true)).withVersion(first);
    ledger.setTopology(topology);
  }

  Topology topology() {
    return topology;
  }

  /** Creates objects in one commit, spread over the partitions. */
  IdSet write(int count) {
    IdSet ids = new IdSet();
    List<Write> writes = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      nextId += world.random().nextInt(1, 3_000);
      ids.add(nextId);
      writes.add(Write.creating(nextId, new long[0], Notebook.bodyOf(nextId)));
    }
    ledger.append(new Commit(new RequestKey(0, nextId, 0), writes));
    live.addAll(ids);
    return ids;
  }

  long condemn(IdSet ids) {
    ledger.append(new SweepRecord.Condemn(--sweeps, ids));
    return sweeps;
  }

  /** Executes the sweep, which the test expects to reclaim these ids. */
  void execute(long sweep, IdSet expected) {
    ledger.append(new SweepRecord.Execute(sweep, 0, 0, IntStream.range(0, partitions).toArray()));
    live.removeAll(expected);
    reclaimed.addAll(expected);
  }

  void reclaim(IdSet ids) {
    execute(condemn(ids), ids);
  }

  /** Takes the ids out of the model, because the log has lost the commit that made them. */
  void forget(IdSet ids) {
    live.removeAll(ids);
  }

  /** Writes and reclaims for so long. */
  void work(long millis) {
    for (long end = world.millis() + millis; world.millis() < end; ) {
      IdSet written = write(3);
      world.runFor(world.random().nextInt(1, 60));
      long sweep = condemn(written.copy().take(2));
      world.runFor(world.random().nextInt(1, 60));
      execute(sweep, written.take(2));
    }
  }

  Replica replica(String store, int partition) {
    return kinds.get(store).opened.get(partition);
  }

  long counter(String node, String name) {
    return world.host(node).counters().get(name).sum();
  }

  /** The newest contents of one copy. Throws Unavailable if it does not answer. */
  Notebook.Contents read(String store, int partition) {
    Notebook.Read read = new Notebook.Read(partition, ledger.position(), 0);
    return world.call(client, () -> network.call(store, read, 3_000).await());
  }

  Notebook.Contents expected(int partition) {
    IdSet ownLive = live.byPartition(partitions).getOrDefault(partition, new IdSet());
    IdSet ownReclaimed = reclaimed.byPartition(partitions).getOrDefault(partition, new IdSet());
    return new Notebook.Contents(ownLive.size() + ownReclaimed.size(), ownLive, ownReclaimed);
  }

  /** Waits for every copy in the topology to answer, and compares it with the model. */
  void assertAllCopiesRight() {
    for (int partition = 0; partition < partitions; partition++) {
      for (Topology.Node holder : topology.copies(Role.STORE, partition)) {
        assertThat(readPatiently(holder.member().name(), partition))
            .as("partition %d on %s", partition, holder.member().name())
            .isEqualTo(expected(partition));
      }
    }
  }

  private Notebook.Contents readPatiently(String store, int partition) {
    for (int tries = 1; ; tries++) {
      try {
        return read(store, partition);
      } catch (Unavailable e) {
        if (tries == 120) {
          throw new AssertionError("partition " + partition + " on " + store + " never served", e);
        }
        world.runFor(500);
      }
    }
  }

  private Membership join(String name, Role role) {
    Member self = new Member(name, role, name, "");
    return new Membership(world.host(name), new Peers(self, ScriptedLedger.MEMBERS));
  }

  private Topology topology(long version, IntFunction<int[]> holders) {
    List<Topology.Node> nodes = new ArrayList<>();
    stores.forEach(name -> nodes.add(node(name, Role.STORE)));
    relays.forEach(name -> nodes.add(node(name, Role.RELAY)));
    List<int[]> placement = IntStream.range(0, partitions).mapToObj(holders).toList();
    return new Topology(1, version, partitions, nodes, placement, List.of());
  }

  private static Topology.Node node(String name, Role role) {
    return new Topology.Node(new Member(name, role, name, ""), true, false);
  }
}
