package winnow.simulator;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.gateway.Refusal;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.runtime.DataFile;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;
import winnow.simulator.cluster.Client;
import winnow.simulator.cluster.Fleet;
import winnow.simulator.cluster.Node;
import winnow.simulator.oracle.Life;
import winnow.simulator.oracle.Oracle;
import winnow.simulator.oracle.Violation;
import winnow.world.MemoryDisk;
import winnow.world.World;

/** What must come true once clients and faults have stopped. */
public final class Rest {
  /** The ten minutes that are promised. Five of them pass before a dead node is replaced. */
  private static final long PATIENCE_MS = 600_000;

  private static final long POLL_MS = 200;
  private static final long ERASURE_POLL_MS = 3_000;
  private static final String STANDSTILL = "standstill";

  private final Fleet fleet;
  private final World world;
  private final Oracle oracle;
  private final Client client;
  private @Nullable Status status;

  public Rest(Fleet fleet, Client client) {
    this.fleet = fleet;
    this.client = client;
    world = fleet.world();
    oracle = fleet.oracle();
  }

  /** All garbage goes, the status is clean, every copy is right, and the audit agrees. */
  public void check() {
    await("every orphan to go and the status to be clean", this::isAtRest);
    within("every copy to answer", () -> client.insist(this::checkCopies));
    within("an audit", () -> client.insist(client::audit));
  }

  /**
   * With the floor held still, every orphan whose window is over goes all the same. {@link #check}
   * releases the hold.
   */
  public void checkNothingIsLate() {
    await("a hold at the floor", this::holdAtFloor);
    await(
        "all that is due to be settled under a hold",
        () -> {
          unblock();
          return oracle.isSettledThrough(oracle.window().time().floor());
        });
  }

  /** The stores' files shrink to about what the living objects need. */
  public void checkSpace() {
    await(
        "the space to come back",
        () ->
            fleet.nodes(Role.STORE).stream().allMatch(store -> store.isRetired() || isLean(store)));
  }

  /**
   * Each store counts just the living objects and their bodies, so it has forgotten none that died.
   */
  public void checkTotals() {
    await(
        "the stores to hold only the living",
        () ->
            fleet.nodes(Role.STORE).stream().allMatch(it -> it.isRetired() || hasExactTotals(it)));
  }

  private boolean hasExactTotals(Node store) {
    List<Life> living = livingOn(store).toList();
    return store.counter("store_objects") == living.size()
        && store.counter("store_live_bytes")
            == living.stream().mapToLong(life -> life.newest().body().length).sum();
  }

  private Stream<Life> livingOn(Node store) {
    Topology topology = oracle.topology().orElseThrow();
    return oracle.graph().present().stream()
        .filter(
            life ->
                topology.copies(Role.STORE, topology.partitionOf(life.id())).stream()
                    .anyMatch(copy -> copy.member().name().equals(store.name())));
  }

  /**
   * No file of a store holds the last eight bytes, which are random, of a reclaimed body, and the
   * status shows that this work is done.
   */
  public void checkErasure() {
    long beganMs = client.loop().millis();
    LongSet ends = new LongOpenHashSet();
    oracle.graph().all().stream()
        .filter(Life::isReclaimed)
        .flatMap(life -> life.versions().stream())
        .filter(version -> version.body().length >= 2 * Long.BYTES)
        .forEach(it -> ends.add(ByteBuffer.wrap(it.body()).getLong(it.body().length - Long.BYTES)));
    await(
        "the bodies of the reclaimed to be erased",
        () -> {
          client.loop().sleep(ERASURE_POLL_MS);
          return fleet.nodes(Role.STORE).stream()
              .allMatch(it -> it.isRetired() || !holds(it, ends));
        });
    await(
        "the purge lag to end",
        () -> client.status().purgeLagMs() < client.loop().millis() - beganMs);
  }

  private static boolean holds(Node store, LongSet words) {
    MemoryDisk disk = store.machine().disk();
    for (String path : disk.files("")) {
      long word = 0;
      for (byte next : disk.inspect(path)) {
        word = (word << Byte.SIZE) | Byte.toUnsignedLong(next);
        if (word != 0 && words.contains(word)) {
          return true;
        }
      }
    }
    return false;
  }

  public void awaitPlacement() {
    await(
        "the partitions to be placed", () -> oracle.topology().filter(Rest::isPlaced).isPresent());
  }

  /** Asks in a fiber of the client until the answer is yes. */
  public void await(String what, BooleanSupplier condition) {
    within(
        what,
        () -> {
          while (!client.insist(condition::getAsBoolean)) {
            client.loop().sleep(POLL_MS);
          }
          return true;
        });
  }

  /** Runs a fiber of the client, which must end in good time. */
  public <T> T within(String what, Supplier<T> body) {
    Promise<T> result = client.loop().fork(body);
    if (!world.runUntil(result::isDone, PATIENCE_MS)) {
      List<Long> orphans = oracle.graph().orphans().stream().map(Life::id).toList();
      throw new Violation(
          orphans.isEmpty() ? Violation.Kind.STUCK : Violation.Kind.LEAK,
          "waited in vain for %s; orphans %s; settled %b; blockers %s"
              .formatted(
                  what,
                  orphans,
                  oracle.isSettled(),
                  status == null ? "unknown" : status.blockers()));
    }
    return result.await();
  }

  /** The floor may move on before the order arrives, which is then refused. */
  private boolean holdAtFloor() {
    long from = Math.max(1, oracle.window().time().floor());
    try {
      client.order(new Order.Hold(STANDSTILL, 2 * PATIENCE_MS, from, false));
      return true;
    } catch (Refusal _) {
      return false;
    }
  }

  /** Ends what an order that was refused, or a story, has left standing. */
  private Status unblock() {
    Status now = client.status();
    status = now;
    now.pauses().forEach(pause -> client.order(new Order.Resume(pause.id())));
    if (now.sweeps().stream().anyMatch(Status.Sweep::awaitsApproval)) {
      client.order(new Order.SetSweepLimit(Long.MAX_VALUE));
    }
    return now;
  }

  private boolean isAtRest() {
    Status now = unblock();
    if (now.holds().stream().anyMatch(hold -> hold.name().equals(STANDSTILL))) {
      client.order(new Order.ReleaseHold(STANDSTILL));
    }
    return oracle.isSettled()
        && now.healthy()
        && now.analysedTid() >= now.tid()
        && now.reclaimLagMs() < 1_000;
  }

  private boolean checkCopies() {
    Topology topology = oracle.topology().orElseThrow();
    for (int partition = 0; partition < topology.partitions(); partition++) {
      long[] ids = share(oracle.graph().all(), partition).mapToLong(Life::id).toArray();
      for (Topology.Node store : topology.copies(Role.STORE, partition)) {
        client.readCopy(store.member().address(), partition, ids);
      }
      for (Topology.Node collector : topology.copies(Role.COLLECTOR, partition)) {
        for (Life life : share(oracle.graph().present(), partition).toList()) {
          long[] referrers =
              client.referrersOnCopy(collector.member().address(), partition, life.id()).ids();
          if (Arrays.stream(referrers).anyMatch(id -> oracle.graph().get(id).isReclaimed())) {
            throw new Unavailable(collector + " still lists a reclaimed referrer of " + life.id());
          }
        }
      }
    }
    return true;
  }

  /** A living body may keep the pages that it touches, and a file its first and last page. */
  private boolean isLean(Node store) {
    MemoryDisk disk = store.machine().disk();
    long allowed =
        2L * DataFile.PAGE_BYTES * disk.files("").size()
            + livingOn(store)
                .mapToLong(life -> life.newest().body().length + 2L * DataFile.PAGE_BYTES)
                .sum();
    return disk.files("").stream().mapToLong(disk::allocatedBytes).sum() <= allowed;
  }

  private Stream<Life> share(List<Life> lives, int partition) {
    return lives.stream()
        .filter(life -> Ids.partition(life.id(), fleet.layout().partitions()) == partition);
  }

  private static boolean isPlaced(Topology topology) {
    return Stream.of(topology.stores(), topology.collectors())
        .allMatch(copies -> !copies.isEmpty() && copies.getFirst().length > 0);
  }
}
