package winnow.simulator.cluster;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.gateway.Database;
import winnow.ledger.Founding;
import winnow.model.Role;
import winnow.model.codec.Codec;
import winnow.model.message.Heartbeat;
import winnow.node.Roles;
import winnow.replica.Peers;
import winnow.replica.Replicas;
import winnow.runtime.Host;
import winnow.runtime.Promise;
import winnow.simulator.oracle.Violation;
import winnow.simulator.quorum.Quorum;
import winnow.simulator.quorum.Seat;
import winnow.world.Machine;
import winnow.world.MemoryDisk;
import winnow.world.World;

/** One machine and the role that it runs. */
public final class Node {
  /** Seeds pretend to have less, to keep buffers full, but one commit must always fit. */
  private static final long LEAST_HEAP_BYTES = 4 << 20;

  private final World world;
  private final Peers peers;
  private final Layout layout;
  private final Machine machine;
  private final @Nullable Seat seat;
  private List<Database> lanes = List.of();
  private @Nullable Replicas replicas;
  private boolean retired;
  private boolean foundedAlone;

  Node(World world, Peers peers, Layout layout, @Nullable Seat seat) {
    this.world = world;
    this.peers = peers;
    this.layout = layout;
    this.seat = seat;
    machine = world.machine(peers.self().address());
  }

  public String name() {
    return peers.self().name();
  }

  public Role role() {
    return peers.self().role();
  }

  public Machine machine() {
    return machine;
  }

  /** Starts the role, unless it is up or retired. */
  public void start() {
    start(false);
  }

  /** The same, for an operator who says that the disk is an older copy. */
  public void startAsRestored() {
    start(true);
  }

  private void start(boolean restored) {
    if (machine.isUp() || retired) {
      return;
    }
    if (foundedAlone) {
      // A real member refuses a folder that was made under another list, and its operator empties
      // it.
      wipe();
    }
    machine.disk().relent();
    Host host = world.host(machine.address());
    host.counters().get(Heartbeat.NEWEST_CLUSTER_VERSION).add(Codec.SCHEMA);
    if (restored && seat != null) {
      seat.markRestored();
    }
    switch (role()) {
      case LEDGER -> startLedger(host, peers, Objects.requireNonNull(seat));
      case RELAY -> Roles.startRelay(host, peers);
      case STORE -> replicas = Roles.startStore(host, peers);
      case COLLECTOR -> Roles.startCollector(host, peers);
      case GATEWAY -> lanes = Roles.startGateway(host, peers);
    }
  }

  /** Lets a store save, as it does when it is asked to stop. */
  public void saveBeforeStopping() {
    Promise<Boolean> saved = new Promise<>();
    Objects.requireNonNull(replicas).saveAll(() -> saved.complete(true));
    world.runUntil(saved::isDone);
  }

  /** Starts a ledger member as the only one of that quorum, as a wrong list of members would. */
  public void startAlone(Quorum quorum) {
    machine.disk().relent();
    Objects.requireNonNull(seat).vacate();
    foundedAlone = true;
    Peers alone = new Peers(peers.self(), List.of(machine.address()));
    startLedger(world.host(machine.address()), alone, quorum.addSeat(machine));
  }

  private void startLedger(Host host, Peers given, Seat own) {
    own.vacate();
    Founding founding =
        new Founding(
            layout.partitions(),
            layout.graceMs(),
            layout.stores(),
            layout.collectors(),
            layout.clusterVersion());
    Roles.startLedger(host, given, founding, (loop, _) -> own.join(loop));
  }

  /** Switches the machine off for good. */
  public void retire() {
    retired = true;
    machine.crash();
  }

  public boolean isRetired() {
    return retired;
  }

  /** Returns an action that crashes the machine and puts its disk back as it is now. */
  public Runnable backUp() {
    MemoryDisk.Backup backup = machine.disk().backUp();
    Runnable restoreLog = seat == null ? () -> {} : seat.backUp();
    boolean wasFoundedAlone = foundedAlone;
    return () -> {
      foundedAlone = wasFoundedAlone;
      machine.disk().rollBack(backup);
      restoreLog.run();
    };
  }

  /** Crashes the machine and empties its disk. */
  public void wipe() {
    machine.disk().wipe();
    foundedAlone = false;
    if (seat != null) {
      seat.wipe();
    }
  }

  /** It crashes, and that partition's folder is gone. */
  public void losePartition(int partition) {
    machine.crash();
    machine.disk().relent(); // A failure that was planned for the node must not strike here.
    machine.disk().delete("partitions/" + partition);
  }

  /** A counter of the node's present life; 0 while it is down. */
  public long counter(String name) {
    return machine.isUp() ? world.host(machine.address()).counters().get(name).sum() : 0;
  }

  /** Fails if the changes that the node has yet to save take over half of its heap. */
  void checkMemory() {
    long unsaved = counter(Heartbeat.UNSAVED_BYTES);
    if (unsaved > Math.max(machine.heapBytes(), LEAST_HEAP_BYTES) / 2) {
      throw new Violation(
          Violation.Kind.OUT_OF_MEMORY,
          "%s has %d bytes unsaved in a heap of %d".formatted(this, unsaved, machine.heapBytes()));
    }
  }

  public List<String> countersAboveZero() {
    return machine.isUp()
        ? world.host(machine.address()).counters().read().stream()
            .filter(counter -> counter.value() > 0)
            .map(Heartbeat.Counter::name)
            .toList()
        : List.of();
  }

  public List<Database> lanes() {
    return lanes;
  }

  @Override
  public String toString() {
    return name();
  }
}
