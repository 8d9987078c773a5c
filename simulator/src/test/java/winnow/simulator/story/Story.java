package winnow.simulator.story;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import winnow.collector.index.CollectorTuning;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.codec.Codec;
import winnow.model.log.CollectorRecord;
import winnow.model.log.JudgeRecord;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LogRecord;
import winnow.model.log.Notice;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.model.message.Request;
import winnow.model.message.Status;
import winnow.model.message.StoreCalls;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.simulator.Rest;
import winnow.simulator.Trace;
import winnow.simulator.cluster.Client;
import winnow.simulator.cluster.Fleet;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.oracle.Oracle;
import winnow.simulator.workload.Draft;
import winnow.world.World;

/** A cluster and one client, for scripted histories. The oracle judges all that happens. */
public final class Story {
  public static final long ROOT = Ids.ROOT;
  public static final long GRACE_MS = 2_000;
  public static final int PARTITIONS = 4;

  public final World world;
  public final Fleet fleet;
  public final Client client;
  public final Oracle oracle;
  public final Rest rest;
  private long firstId;
  private final int[] taken;
  private int objects;
  private int requests;

  public Story(long seed, int stores, int collectors) {
    this(seed, layout(stores, collectors));
  }

  public Story() {
    this(1, 3, 3);
  }

  public Story(long seed, Layout layout) {
    this(seed, layout, true);
  }

  private Story(long seed, Layout layout, boolean takesIdsNow) {
    world = new World(seed);
    fleet =
        new Fleet(
            world,
            layout,
            new Trace(world, Boolean.getBoolean("trace") ? System.out::println : null));
    oracle = fleet.oracle();
    client = new Client(fleet);
    rest = new Rest(fleet, client);
    taken = new int[Math.min(16 * layout.partitions(), Api.MAX_IDS >> Ids.BLOCK_BITS)];
    if (takesIdsNow) {
      takeIds();
    }
    rest.awaitPlacement();
  }

  /** It takes ids only when it needs one, since a database that has given any refuses an import. */
  public static Story beforeAnImport() {
    return new Story(1, layout(3, 3), false);
  }

  /** It has the last release's cluster version until {@link #finalizeUpgrade}. */
  public static Story beforeFinalizing() {
    return new Story(1, layout(3, 3).atClusterVersion(Codec.SCHEMA - 1));
  }

  public void finalizeUpgrade() {
    order(new Order.FinalizeUpgrade(Codec.SCHEMA));
  }

  private static Layout layout(int stores, int collectors) {
    return new Layout(3, 0, stores, collectors, 2, PARTITIONS, GRACE_MS, CollectorTuning.STANDARD);
  }

  private void takeIds() {
    firstId = ask(() -> client.allocate((long) taken.length << Ids.BLOCK_BITS));
  }

  /** Each is in another block than the one before, and so usually in another partition. */
  public long newId() {
    if (firstId == 0) {
      takeIds();
    }
    int block = objects++ % taken.length;
    return firstId + ((long) block << Ids.BLOCK_BITS) + taken[block]++;
  }

  /** For a story that uses up its blocks, after which {@link #newId} would repeat its ids. */
  public void takeMoreIdsIfShort(LongUnaryOperator allocate) {
    long all = (long) taken.length << Ids.BLOCK_BITS;
    if (objects > all - taken.length) {
      firstId = allocate.applyAsLong(all);
      objects = 0;
      Arrays.fill(taken, 0);
    }
  }

  public long[] newIds(int count) {
    return LongStream.generate(this::newId).limit(count).toArray();
  }

  /** Commits a new object under a parent. */
  public long child(long parent) {
    long id = newId();
    commit(draft -> draft.create(id).link(parent, id));
    return id;
  }

  /** Commits a new folder of documents under the root. The folder comes first in the result. */
  public long[] folder(int documents, int bodyBytes) {
    long[] ids = newIds(1 + documents);
    commit(
        bodyBytes,
        draft -> {
          draft.create(ids).link(ROOT, ids[0]);
          Arrays.stream(ids).skip(1).forEach(id -> draft.link(ids[0], id));
        });
    return ids;
  }

  /** Commits a new tree under the root. Its top comes first in the result. */
  public long[] treeWithParentPointers(int size, int fanOut) {
    long[] ids = newIds(size);
    commit(
        draft -> {
          draft.create(ids).link(ROOT, ids[0]);
          for (int i = 1; i < size; i++) {
            draft.link(ids[(i - 1) / fanOut], ids[i]).link(ids[i], ids[(i - 1) / fanOut]);
          }
        });
    return ids;
  }

  public long link(long from, long to) {
    return commit(draft -> draft.link(from, to));
  }

  public long unlink(long from, long to) {
    return commit(draft -> draft.unlink(from, to));
  }

  public long commit(Consumer<Draft> edit) {
    return commit(16, edit);
  }

  public long commit(int bodyBytes, Consumer<Draft> edit) {
    Api.Transaction transaction = transaction(bodyBytes, edit);
    return ask(() -> client.commit(transaction));
  }

  public Api.Transaction transaction(int bodyBytes, Consumer<Draft> edit) {
    Draft draft = new Draft(oracle.graph());
    edit.accept(draft);
    return draft.finish("request-" + ++requests, () -> body(bodyBytes));
  }

  /** Sends a commit without repeating it. */
  public long tryOnce(Api.Transaction transaction) {
    return rest.within("an answer", () -> client.commit(transaction));
  }

  public void order(Order order) {
    ask(
        () -> {
          client.order(order);
          return true;
        });
  }

  /** Asks the ledger's leader from outside the cluster, unjudged. */
  public <R> R forge(Request<R> request) {
    return forge(fleet.quorum().leader().orElseThrow(), request);
  }

  public <R> R forge(String node, Request<R> request) {
    Host host = world.host("forger");
    Loop loop = host.newLoop("forger");
    return world.call(loop, () -> host.network(loop).call(node, request, 1_000).await());
  }

  /** Like {@link #forge}, without waiting for the answer. */
  public void send(String node, Request<?> request) {
    Host host = world.host("forger");
    Loop loop = host.newLoop("forger");
    loop.execute(() -> host.network(loop).call(node, request, 1_000));
  }

  public Status status() {
    return ask(client::status);
  }

  /** The ids that read as present now. */
  public List<Long> present(long... ids) {
    return ask(() -> client.read(ids, 0)).objects().stream()
        .filter(object -> object.state() == StoreCalls.State.PRESENT)
        .map(StoreCalls.Stored::id)
        .toList();
  }

  /** Runs until the log has a record that matches. */
  public void runUntil(Predicate<LogRecord> wanted) {
    boolean[] seen = {false};
    oracle.watch(entry -> seen[0] |= wanted.test(entry.record()));
    world.runUntil(() -> seen[0]);
  }

  /** The marker of each attempt to build the index from now on. */
  public List<Long> watchBuildAttempts() {
    List<Long> attempts = new ArrayList<>();
    oracle.watch(
        entry -> {
          if (entry.record() instanceof Notice.Rebuild) {
            attempts.add(entry.tid());
          }
        });
    return attempts;
  }

  /** The ranks and supports that verdicts give from now on. */
  public List<CollectorRecord.Lowered> watchVerdictLines() {
    List<CollectorRecord.Lowered> lines = new ArrayList<>();
    oracle.watch(
        entry -> {
          if (entry.record() instanceof JudgeRecord.Verdict verdict) {
            lines.addAll(verdict.lines());
          }
        });
    return lines;
  }

  public void runUntilFloorPasses(long tid) {
    world.runUntil(() -> oracle.window().time().floor() >= tid);
  }

  /** Waits for all garbage to go, then checks every copy and runs an audit. */
  public void settle() {
    rest.check();
  }

  /** Lets the judge see every commit so far while the wires' faults last, and then ends those. */
  public void healOnceJudged() {
    world.runUntil(() -> oracle.verdicts().judged().through() >= oracle.lastCommit());
    world.wires().heal();
  }

  /** The collector that judges. */
  public Node judge() {
    Topology topology = oracle.topology().orElseThrow();
    return topology.copies(Role.COLLECTOR, topology.partitionOf(ROOT)).stream()
        .filter(Topology.Node::up)
        .map(copy -> fleet.node(copy.member().name()))
        .findFirst()
        .orElseThrow();
  }

  /**
   * Once the log so far has been cut, each member in turn loses its disk and copies a peer's state.
   */
  public void replaceEveryLedgerMember() {
    long position = oracle.position();
    runUntil(record -> record instanceof LedgerRecord.Cut cut && cut.stores() > position);
    for (Node member : fleet.nodes(Role.LEDGER)) {
      member.wipe();
      member.start();
      world.runFor(5_000);
      rest.await("health", () -> client.status().healthy());
    }
  }

  /** Builds the index after these commits have left their window unjudged, so it forgets them. */
  public void forgetInARebuild(Runnable commits) {
    List<Node> collectors = fleet.nodes(Role.COLLECTOR);
    collectors.forEach(node -> node.machine().crash());
    commits.run();
    world.runFor(3 * GRACE_MS);
    order(new Order.Rebuild());
    restart(collectors);
    runUntil(LedgerRecord.Rebuilt.class::isInstance);
    world.runFor(2_000);
  }

  public void restart(List<Node> nodes) {
    nodes.forEach(node -> node.machine().crash());
    nodes.forEach(Node::start);
  }

  /** Summed over the nodes that are up. */
  public long counted(String counter) {
    return fleet.nodes().stream().mapToLong(node -> node.counter(counter)).sum();
  }

  public long diskBytes(Role role) {
    return fleet.nodes(role).stream()
        .mapToLong(node -> node.machine().disk().allocatedBytes(""))
        .sum();
  }

  public <T> T ask(Supplier<T> question) {
    return rest.within("an answer", () -> client.insist(question));
  }

  private byte[] body(int length) {
    byte[] body = new byte[length];
    world.random().nextBytes(body);
    return body;
  }
}
