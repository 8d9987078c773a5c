package winnow.collector.bootstrap;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.collector.bootstrap.GraphSender.Receiver;
import winnow.collector.index.Limits;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.LedgerRecord;
import winnow.model.message.LedgerCalls;
import winnow.replica.Checkpoints;
import winnow.replica.Cluster;
import winnow.replica.RefillCalls;
import winnow.replica.Slices;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Builds the whole index from the stores while commits go on: after an import, when every copy of a
 * partition is lost, or on an operator's order. The ledger refuses sweeps until it is done.
 *
 * <p>Each index copy that is up is built from one marker, and then follows the log from there. One
 * that fails meanwhile drops out, and later copies a peer. If a partition loses all, or this node
 * dies, the work starts again at a new marker.
 *
 * <p>A build is proven twice. Each copy must have taken exactly the sum that the stores sent it,
 * and an audit must then find its rows equal to the stores.
 */
public final class Bootstrap {
  private static final Logger LOG = LoggerFactory.getLogger(Bootstrap.class);
  private static final long CHECK_MS = 1_000;
  private static final long CALL_TIMEOUT_MS = 10_000;
  private static final long SLICE_TIMEOUT_MS = 180_000;
  private static final long SEED_PATIENCE_MS = 600_000;

  private final Loop loop;
  private final Network network;
  private final Cluster cluster;
  private final Fanout fanout;
  private final HintFlood hints;
  private final long marker;
  private final List<Receiver> receivers = new ArrayList<>();

  /** For each index partition, the sum over all that the stores have sent it. */
  private final long[] sums;

  private boolean over;

  /**
   * Runs on every collector; the first that is up acts. Call on {@code loop}.
   *
   * @param seed in a fiber, audits the new index and queues the garbage that it holds. It returns
   *     false if the index must be built again, or throws Unavailable
   */
  public static void watch(
      Loop loop,
      Network network,
      Cluster cluster,
      Member self,
      Limits limits,
      BooleanSupplier seed) {
    Turn turn = new Turn(loop, cluster, self);
    loop.repeat(
        CHECK_MS,
        () ->
            turn.take()
                .ifPresent(at -> new Bootstrap(loop, network, cluster, limits, at).run(seed)));
  }

  private Bootstrap(Loop loop, Network network, Cluster cluster, Limits limits, long marker) {
    this.loop = loop;
    this.network = network;
    this.cluster = cluster;
    this.fanout = new Fanout(loop, network, limits.sweeping().buildCalls());
    this.marker = marker;
    hints = new HintFlood(fanout, marker, limits);
    sums = new long[cluster.topology().partitions()];
  }

  private void run(BooleanSupplier seed) {
    LOG.info("building the index from the stores, as of TID {}", marker);
    try {
      build();
      LOG.info("the new copies are written, and will be audited once they have caught up");
      Promise<Boolean> audited = loop.fork(() -> seedOnceCaughtUp(seed));
      hints.run(cluster.topology(), audited::isDone);
      if (!audited.await()) {
        throw new Unavailable("its audit found that it differs from the stores");
      }
      cluster.submit(new LedgerRecord.Rebuilt(marker));
      LOG.info("the index is built");
    } catch (Unavailable e) {
      LOG.warn("building the index starts again: {}", e.getMessage());
    }
  }

  private void build() {
    Topology topology = cluster.topology();
    try (var _ = new Checkpoints(loop, network, topology, marker, Role.STORE)) {
      loop.spawn(this::keepSessions);
      fanout.forEach(
          partitions(),
          partition ->
              fanout.forAllAtOnce(
                  topology.copies(Role.COLLECTOR, partition).stream()
                      .filter(Topology.Node::up)
                      .toList(),
                  node -> begin(partition, node.member().address())));
      requireEveryPartition();
      fanout.forAllAtOnce(partitions(), this::sendAll);
      LOG.info("the stores have sent their objects, and the new copies are writing their rows");
      fanout.forAllAtOnce(List.copyOf(receivers), this::finish);
      requireEveryPartition();
    } finally {
      over = true;
    }
  }

  private void begin(int partition, String address) {
    try {
      long session = fanout.ask(address, new RefillCalls.Begin(partition, marker)).id();
      receivers.add(new Receiver(partition, address, session));
    } catch (Unavailable e) {
      LOG.warn("{} takes no part in building partition {}: {}", address, partition, e.getMessage());
    }
  }

  private void keepSessions() {
    while (!over) {
      for (Receiver receiver : receivers) {
        network.call(
            receiver.address(),
            new RefillCalls.Keep(receiver.partition(), receiver.session()),
            CALL_TIMEOUT_MS);
      }
      loop.sleep(RefillCalls.LEASE_MS / 5);
    }
  }

  private void sendAll(int partition) {
    for (long from = 0; from != Slices.END && !over; ) {
      GraphSender.Sent sent =
          cluster.askCopy(
              Role.STORE,
              new GraphSender.Send(partition, marker, from, List.copyOf(receivers)),
              SLICE_TIMEOUT_MS);
      if (receivers.removeAll(sent.failed())) {
        requireEveryPartition();
      }
      Arrays.setAll(sums, to -> sums[to] + sent.sums()[to]);
      from = sent.next();
    }
  }

  private void finish(Receiver receiver) {
    try {
      fanout.askUntilDone(
          receiver.address(),
          new RefillCalls.Finish(
              receiver.partition(), marker, receiver.session(), sums[receiver.partition()]));
    } catch (Unavailable e) {
      receivers.remove(receiver);
    }
  }

  /** The new copies must first work through the log since the marker. */
  private boolean seedOnceCaughtUp(BooleanSupplier seed) {
    long deadline = loop.millis() + SEED_PATIENCE_MS;
    while (true) {
      try {
        return seed.getAsBoolean();
      } catch (Unavailable e) {
        if (loop.millis() > deadline
            || cluster.askLedger(new LedgerCalls.GetNewest()).rebuildMarker() != marker) {
          throw e;
        }
        LOG.info("the audit of the new index will be tried again: {}", e.getMessage());
        loop.sleep(CHECK_MS);
      }
    }
  }

  private void requireEveryPartition() {
    if (receivers.stream().map(Receiver::partition).distinct().count()
        < cluster.topology().partitions()) {
      throw new Unavailable("some index partition has no collector left to build it on");
    }
  }

  private List<Integer> partitions() {
    return IntStream.range(0, cluster.topology().partitions()).boxed().toList();
  }
}
