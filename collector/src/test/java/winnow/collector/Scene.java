package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import winnow.collector.analyser.Share;
import winnow.collector.index.CollectorTuning;
import winnow.collector.index.FrozenIndex;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Member;
import winnow.model.ReferenceDiff;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.codec.Codec;
import winnow.model.log.LogRecord;
import winnow.model.log.Notice;
import winnow.model.log.Write;
import winnow.model.message.IndexCalls;
import winnow.model.view.IndexView;
import winnow.replica.Membership;
import winnow.replica.PartitionState;
import winnow.replica.Peers;
import winnow.replica.Replica;
import winnow.replica.ReplicaKind;
import winnow.replica.Replicas;
import winnow.runtime.Counters;
import winnow.runtime.Host;
import winnow.world.World;

/** Real collectors, three copies of each partition, following a {@link SmallLedger}. */
final class Scene {
  static final List<String> NODES = List.of("collector-0", "collector-1", "collector-2");
  static final int PARTITIONS = 4;

  /** One commit in the making. */
  final class Edit {
    private final Map<Long, LongArrayList> refs = new LinkedHashMap<>();

    /** Writes the object, creating it if need be, and adds the references. */
    Edit link(long from, long... to) {
      refsOf(from).addAll(LongArrayList.wrap(to));
      return this;
    }

    Edit unlink(long from, long... to) {
      refsOf(from).removeAll(new LongOpenHashSet(to));
      return this;
    }

    /** Returns false if a seal is in the way. */
    boolean tryCommit() {
      List<Write> writes = new ArrayList<>();
      refs.forEach(
          (id, after) -> {
            byte[] body = new byte[world.random().nextInt(20)];
            writes.add(
                graph.has(id)
                    ? Write.replacing(id, graph.refs(id), after.toLongArray(), body)
                    : Write.creating(id, after.toLongArray(), body));
          });
      return ledger.commit(writes);
    }

    void commit() {
      assertThat(tryCommit()).as("no seal is in the way").isTrue();
    }

    private LongArrayList refsOf(long id) {
      return refs.computeIfAbsent(
          id, _ -> graph.has(id) ? new LongArrayList(graph.refs(id)) : new LongArrayList());
    }
  }

  final World world;
  final SmallLedger ledger;
  final Graph graph;
  private final CollectorTuning limits;
  private final int clusterVersion;
  private final Set<String> down = new TreeSet<>();
  private final List<Counters> counters = new ArrayList<>();
  private final Map<String, Map<Integer, Replica>> replicas = new TreeMap<>();
  private long topologies;
  private long nextId = Ids.FIRST;

  Scene() {
    this(1, CollectorTuning.STANDARD);
  }

  Scene(long seed, CollectorTuning limits) {
    this(seed, limits, Codec.SCHEMA);
  }

  Scene(long seed, CollectorTuning limits, int clusterVersion) {
    this.clusterVersion = clusterVersion;
    this.limits = limits;
    world = new World(seed);
    ledger = new SmallLedger(world, topology());
    graph = ledger.graph;
    NODES.forEach(this::start);
    world.runFor(1_000);
  }

  Edit edit() {
    return new Edit();
  }

  /** The id after the last one, and so nearly always in the same partition. */
  long nearId() {
    return nextId++;
  }

  /** An id in a new block, and so nearly always in another partition. */
  long farId() {
    nextId = (Ids.block(nextId) + 1) << Ids.BLOCK_BITS;
    return nextId++;
  }

  /** Creates a tree under {@code parent}, in runs of ids, and returns its ids, the top first. */
  long[] plant(long parent, int size, int fanOut, boolean parentPointers) {
    long[] ids = new long[size];
    Edit edit = edit();
    for (int i = 0; i < size; i++) {
      ids[i] = i % 500 == 0 ? farId() : nearId();
      long above = i == 0 ? parent : ids[(i - 1) / fanOut];
      edit.link(above, ids[i]).link(ids[i], parentPointers ? new long[] {above} : new long[0]);
    }
    edit.commit();
    return ids;
  }

  void crash(String node) {
    world.machine(node).crash();
    down.add(node);
    world.after(2_000, () -> ledger.setTopology(topology()));
  }

  /** Changes only what the topology says of the node. */
  void announce(String node, boolean up) {
    if (up ? down.remove(node) : down.add(node)) {
      ledger.setTopology(topology());
    }
  }

  void restart(String node) {
    if (down.remove(node)) {
      start(node);
      ledger.setTopology(topology());
    }
  }

  /** Summed over every run of every node. */
  long counter(String name) {
    return counters.stream().mapToLong(each -> each.get(name).sum()).sum();
  }

  /** Lets the window pass, and waits until all garbage is gone and no work is left. */
  void settle() {
    long deadline = world.millis() + 300_000;
    for (long busyAt = world.millis(); world.millis() - busyAt < SmallLedger.GRACE_MS + 2_000; ) {
      int seen = ledger.log.size();
      world.runFor(1_000);
      boolean worked =
          ledger.log.stream().skip(seen).anyMatch(entry -> !(entry.record() instanceof Notice));
      if (worked
          || (down.isEmpty() && (ledger.lagMs() > 0 || isPurging()))
          || !graph.garbage().isEmpty()) {
        busyAt = world.millis();
      }
      assertThat(world.millis()).as("still at work on %s", graph.garbage()).isLessThan(deadline);
    }
    assertThat(counter("safety_alarms") + counter("index_rows_missing")).isZero();
  }

  private boolean isPurging() {
    return replicas.values().stream()
        .flatMap(copies -> copies.values().stream())
        .map(Replica::counters)
        .anyMatch(
            own -> own.get("index_dead_rows").sum() + own.get("index_parked_releases").sum() > 0);
  }

  /** Compares every copy of the settled index with the true graph. */
  void assertIndexIsTheGraph() {
    long marker = ledger.append(new Notice.Marker());
    Map<Long, IdSet> referrers = graph.referrers();
    for (String node : NODES) {
      IdSet rows = new IdSet();
      for (Replica replica : replicas.get(node).values()) {
        IndexView view = view(replica, marker);
        view.forEachParked(release -> fail("%s is still parked", release));
        assertThat(view.queued()).isEqualTo(IdSet.of());
        for (IndexView.Row row : view.scan(0, Integer.MAX_VALUE)) {
          assertThat(graph.has(row.id())).as("%d is purged", row.id()).isTrue();
          assertThat(row.referents())
              .isEqualTo(ReferenceDiff.referents(row.id(), graph.refs(row.id())));
          IdSet listed = new IdSet();
          row.forEachReferrer(listed::add);
          assertThat(listed).as("referrers of %d", row.id()).isEqualTo(referrers.get(row.id()));
          rows.add(row.id());
        }
      }
      assertThat(rows).as("the rows on %s", node).isEqualTo(graph.living());
    }
  }

  /** With no garbage left, each object's support must refer to it, and rank lower. */
  void assertEachObjectIsSupported() {
    long marker = ledger.append(new Notice.Marker());
    Map<Long, IndexView.Row> rows = new TreeMap<>();
    for (Replica replica : replicas.get(NODES.getFirst()).values()) {
      view(replica, marker).scan(0, Integer.MAX_VALUE).forEach(row -> rows.put(row.id(), row));
    }
    assertThat(rows.values())
        .filteredOn(row -> row.id() != Ids.ROOT)
        .isNotEmpty()
        .allMatch(row -> rows.containsKey(row.support()), "has a support")
        .allMatch(
            row -> LongArrayList.wrap(graph.refs(row.support())).contains(row.id()), "is held")
        .allMatch(row -> rows.get(row.support()).rank().maySupport(row.rank()), "ranks above it");
  }

  private IndexView view(Replica replica, long marker) {
    return world.call(replica.loop(), () -> new FrozenIndex(replica.checkpoint(marker), limits));
  }

  /** The first node's copy. */
  Replica replica(int partition) {
    return replicas.get(NODES.getFirst()).get(partition);
  }

  long[] referrers(long id, long from, int limit) {
    int partition = Ids.partition(id, PARTITIONS);
    Replica replica = replica(partition);
    var request = new IndexCalls.GetReferrers(partition, ledger.position(), id, from, limit);
    return world
        .call(replica.loop(), () -> replica.cluster().askCopy(Role.COLLECTOR, request))
        .ids();
  }

  private void start(String node) {
    Host host = world.host(node);
    counters.add(host.counters());
    replicas.put(node, new TreeMap<>());
    IndexKind real = new IndexKind(limits, host.heap());
    ReplicaKind<Share> watched =
        new ReplicaKind<>() {
          @Override
          public Role role() {
            return real.role();
          }

          @Override
          public Class<Share> shareType() {
            return real.shareType();
          }

          @Override
          public void split(LogRecord record, int partitions, Shares<Share> shares) {
            real.split(record, partitions, shares);
          }

          @Override
          public PartitionState<Share> open(Replica replica) {
            replicas.get(node).put(replica.partition(), replica);
            return real.open(replica);
          }
        };
    Peers peers = new Peers(member(node), List.of(SmallLedger.ADDRESS));
    Replicas.start(host, new Membership(host, peers), watched);
  }

  private Topology topology() {
    List<Topology.Node> nodes =
        NODES.stream()
            .map(node -> new Topology.Node(member(node), !down.contains(node), false))
            .toList();
    List<int[]> placement =
        IntStream.range(0, PARTITIONS)
            .mapToObj(at -> new int[] {at % 3, (at + 1) % 3, (at + 2) % 3})
            .toList();
    return new Topology(1, ++topologies, PARTITIONS, nodes, List.of(), placement)
        .withClusterVersion(clusterVersion);
  }

  private static Member member(String node) {
    return new Member(node, Role.COLLECTOR, node, "");
  }
}
