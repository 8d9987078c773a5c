package winnow.replica;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.runtime.Loop;
import winnow.runtime.Network;

/**
 * Keeps every copy's checkpoint at one marker until it is closed, and then releases them. If this
 * node dies or a release is lost, their leases run out instead.
 */
public final class Checkpoints implements AutoCloseable {
  private static final long KEEP_EVERY_MS = 10_000;
  private static final long LEASE_MS = 6 * KEEP_EVERY_MS;

  /** Waits for the checkpoint and renews its lease. */
  @RequestId(value = 0xd36ba062033ef30bL, cost = Cost.PROMPT)
  public record Keep(int partition, long marker) implements Request<Request.Done> {}

  @RequestId(value = 0x8774689c1e517356L, cost = Cost.PROMPT)
  record Release(int partition, long marker) implements Request<Request.Done> {}

  private final Loop loop;
  private final Network network;
  private final Topology topology;
  private final long marker;
  private final List<Role> roles;
  private boolean closed;

  public Checkpoints(Loop loop, Network network, Topology topology, long marker, Role... roles) {
    this.loop = loop;
    this.network = network;
    this.topology = topology;
    this.marker = marker;
    this.roles = List.of(roles);
    loop.after(KEEP_EVERY_MS, this::keep);
  }

  /**
   * A copy's side of this.
   *
   * @param onEnd hears the marker of a checkpoint that is released, or no longer kept
   */
  public static void serve(Replica replica, LongConsumer onEnd) {
    Map<Long, Loop.Timer> lapses = new HashMap<>();
    LongConsumer end =
        marker -> {
          cancel(lapses.remove(marker));
          onEnd.accept(marker);
        };
    replica
        .network()
        .serve(
            Keep.class,
            replica.partition(),
            keep -> {
              replica.checkpoint(keep.marker());
              Loop.Timer lapse = replica.loop().after(LEASE_MS, () -> end.accept(keep.marker()));
              cancel(lapses.put(keep.marker(), lapse));
              return new Request.Done();
            });
    replica
        .network()
        .serve(
            Release.class,
            replica.partition(),
            release -> {
              replica.releaseCheckpoint(release.marker());
              end.accept(release.marker());
              return new Request.Done();
            });
  }

  /** Stops keeping them, and leaves their release to another node that keeps them too. */
  public void handOver() {
    closed = true;
  }

  @Override
  public void close() {
    closed = true;
    tellAll(partition -> new Release(partition, marker));
  }

  private static void cancel(Loop.@Nullable Timer timer) {
    if (timer != null) {
      timer.cancel();
    }
  }

  private void keep() {
    if (!closed) {
      tellAll(partition -> new Keep(partition, marker));
      loop.after(KEEP_EVERY_MS, this::keep);
    }
  }

  private void tellAll(IntFunction<Request<Request.Done>> request) {
    for (Role role : roles) {
      for (int partition = 0; partition < topology.partitions(); partition++) {
        for (Topology.Node node : topology.copies(role, partition)) {
          network.call(node.member().address(), request.apply(partition), KEEP_EVERY_MS);
        }
      }
    }
  }
}
