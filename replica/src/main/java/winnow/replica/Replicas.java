package winnow.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.replica.pacing.IndexRoom;
import winnow.replica.partition.Lane;
import winnow.replica.partition.NodeMemory;
import winnow.replica.partition.RewriteTurns;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/**
 * The partitions of a store or collector: whichever the topology gives it, spread over its lanes.
 */
public final class Replicas {
  private final Membership membership;
  private final Role role;
  private final List<Consumer<Consumer<Lane<?>>>> lanes = new ArrayList<>();
  private final int[] partitionsByLane;

  /** A partition keeps its lane until the node stops, so only one loop ever touches its folder. */
  private final Map<Integer, Integer> laneOf = new TreeMap<>();

  private final List<Integer> foundOnDisk;

  private Replicas(Host host, Membership membership, ReplicaKind<?> kind) {
    this.membership = membership;
    this.role = kind.role();
    this.partitionsByLane = new int[host.lanes()];
    this.foundOnDisk = Lane.partitionsOn(host.disk());
    NodeMemory memory = new NodeMemory(host);
    IndexRoom room = new IndexRoom(host.disk());
    RewriteTurns rewrites = new RewriteTurns();
    for (int i = 0; i < host.lanes(); i++) {
      Loop loop = host.newLoop(role.word() + "-" + i);
      Promise<Lane<?>> lane = new Promise<>();
      loop.execute(
          () -> lane.complete(new Lane<>(host, loop, membership, kind, memory, room, rewrites)));
      lanes.add(work -> loop.execute(() -> work.accept(lane.await())));
    }
  }

  public static Replicas start(Host host, Membership membership, ReplicaKind<?> kind) {
    Replicas replicas = new Replicas(host, membership, kind);
    Loop loop = host.newLoop("placement");
    if (kind.role() == Role.STORE) {
      ErasureNote.keep(host.disk(), loop, membership, replicas.foundOnDisk);
    }
    membership.watch(loop, replicas::review);
    return replicas;
  }

  /**
   * Before an orderly stop, from any thread: makes what has been committed durable, so that the
   * folders hold it without the ledger. {@code onSaved} never runs if a disk is stalled.
   */
  public void saveAll(Runnable onSaved) {
    AtomicInteger left = new AtomicInteger(lanes.size());
    for (Consumer<Consumer<Lane<?>>> onLane : lanes) {
      onLane.accept(
          lane ->
              lane.saveAll(
                  () -> {
                    if (left.decrementAndGet() == 0) {
                      onSaved.run();
                    }
                  }));
    }
  }

  private void review() {
    Topology topology = membership.topology();
    if (topology == null) {
      return;
    }
    placedHere(topology).forEach(this::assignLane);
    foundOnDisk.forEach(this::assignLane);
    laneOf.forEach((partition, lane) -> lanes.get(lane).accept(it -> it.review(partition)));
  }

  private Set<Integer> placedHere(Topology topology) {
    String self = membership.peers().self().name();
    Set<Integer> partitions = new TreeSet<>();
    for (int partition = 0; partition < topology.partitions(); partition++) {
      for (int holder : topology.placement(role).get(partition)) {
        if (topology.nodes().get(holder).member().name().equals(self)) {
          partitions.add(partition);
        }
      }
    }
    return partitions;
  }

  private void assignLane(int partition) {
    if (laneOf.containsKey(partition)) {
      return;
    }
    int emptiest = 0;
    for (int lane = 1; lane < partitionsByLane.length; lane++) {
      if (partitionsByLane[lane] < partitionsByLane[emptiest]) {
        emptiest = lane;
      }
    }
    partitionsByLane[emptiest]++;
    laneOf.put(partition, emptiest);
  }
}
