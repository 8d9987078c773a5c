package winnow.collector.rebuild;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.collector.index.CollectorTuning;
import winnow.collector.rebuild.GraphSender.Receiver;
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
 * that fails meanwhile drops out, and later copies a peer. If a partition loses all, the work
 * starts again at a new marker. If this node dies, its {@link RebuildScheduler deputy} goes on from
 * its last report.
 *
 * <p>A build is proven twice. Each copy must have taken exactly the sum that the stores sent it,
 * and an audit must then find its rows equal to the stores.
 */
public final class IndexRebuild {
  private static final Logger LOG = LoggerFactory.getLogger(IndexRebuild.class);
  private static final long CHECK_MS = 1_000;
  private static final long CALL_TIMEOUT_MS = 10_000;
  private static final long REPORT_MS = 2_000;
  private static final int CLAIM_ATTEMPTS = 3;
  static final long SLICE_TIMEOUT_MS = 180_000;
  private static final long SEED_PATIENCE_MS = 600_000;

  private final Loop loop;
  private final Network network;
  private final Cluster cluster;
  private final Fanout fanout;
  private final HintFlood hints;
  private final Briefings briefings;
  private final long marker;
  private final int takeovers;
  private final Optional<String> deputy;

  // These are its Progress.
  private final List<Receiver> receivers;
  private final long[] next;
  private final long[] sums;
  private long version;
  private boolean hinted;

  private boolean written;
  private boolean ended;
  private boolean takenOver;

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
      CollectorTuning limits,
      BooleanSupplier seed) {
    RebuildScheduler turn = new RebuildScheduler(loop, network, cluster, self);
    RoomWait room = new RoomWait(loop, network, cluster);
    loop.repeat(
        CHECK_MS,
        () -> {
          Optional<Progress> from = turn.take();
          if (from.isPresent()) {
            var deputy = turn.others().stream().findFirst();
            turn.end(
                new IndexRebuild(loop, network, cluster, limits, from.get(), deputy)
                    .run(seed, room));
          }
        });
  }

  private IndexRebuild(
      Loop loop,
      Network network,
      Cluster cluster,
      CollectorTuning limits,
      Progress from,
      Optional<String> deputy) {
    this.loop = loop;
    this.network = network;
    this.cluster = cluster;
    this.fanout = new Fanout(loop, network, limits.sweeping().buildCalls());
    this.deputy = deputy;
    marker = from.marker();
    takeovers = from.takeovers();
    hints = new HintFlood(fanout, marker, limits);
    receivers = new ArrayList<>(from.receivers());
    briefings = new Briefings(cluster, receivers, fanout.callsAtOnce());
    next = from.next().clone();
    sums = from.sums().clone();
    version = from.version();
    hinted = from.hinted();
  }

  /** Returns whether the deputy has taken the build over. */
  private boolean run(BooleanSupplier seed, RoomWait room) {
    String how = receivers.isEmpty() ? "building" : "going on with building";
    LOG.info("{} the index from the stores, as of TID {}", how, marker);
    try {
      build();
      LOG.info("the new copies are written, and will be audited once they have caught up");
      Promise<Boolean> audited = loop.fork(() -> seedOnceCaughtUp(seed));
      Promise<Boolean> flooded = loop.fork(() -> setHints(audited::isDone));
      if (!audited.await()) {
        throw new Unavailable("its audit found that it differs from the stores");
      }
      flooded.await();
      requireTheBuild();
      cluster.submit(new LedgerRecord.Rebuilt(marker));
      LOG.info("the index is built");
      room.reset();
    } catch (Unavailable e) {
      LOG.warn(
          "building the index {}: {}", takenOver ? "has moved" : "starts again", e.getMessage());
      if (!takenOver) {
        room.after(marker);
      }
    }
    ended = true;
    return takenOver;
  }

  private void build() {
    Topology topology = cluster.topology();
    var checkpoints = new Checkpoints(loop, network, topology, marker, Role.STORE);
    try {
      loop.spawn(this::keepSessions);
      if (receivers.isEmpty()) {
        fanout.forEach(partitions(), partition -> begin(partition, topology));
      }
      requireEveryPartition();
      loop.spawn(this::keepReporting);
      fanout.forAllAtOnce(partitions(), this::sendAll);
      report();
      requireTheBuild();
      LOG.info("the stores have sent their objects, and the new copies are writing their rows");
      fanout.forAllAtOnce(List.copyOf(receivers), this::finish);
      requireEveryPartition();
    } finally {
      written = true;
      report();
      if (takenOver) {
        checkpoints.handOver();
      } else {
        checkpoints.close();
      }
    }
  }

  private void keepReporting() {
    for (; !ended && !takenOver; loop.sleep(CHECK_MS)) {
      report();
    }
  }

  /** In a fiber. Returns whether any collector that could go on from here knows this much. */
  private boolean report() {
    var progress =
        new Progress(
            marker,
            takeovers,
            ++version,
            List.copyOf(receivers),
            next.clone(),
            sums.clone(),
            hinted);
    var answers =
        network.canvass(deputy.stream().toList(), new RebuildScheduler.Report(progress), REPORT_MS);
    takenOver |= answers.values().stream().anyMatch(RebuildScheduler.Heard::takenOver);
    return !takenOver && (deputy.isEmpty() || !answers.isEmpty());
  }

  private boolean setHints(BooleanSupplier caughtUp) {
    if (claimTheHints()) {
      hints.run(cluster.topology(), caughtUp);
    } else {
      LOG.warn(
          "the hints of the new index are left for sweeps to repair, since a collector failed");
    }
    return true;
  }

  /** The flood may run only once for a marker, so the deputy must know of it first. */
  private boolean claimTheHints() {
    if (hinted) {
      return false;
    }
    hinted = true;
    return IntStream.range(0, CLAIM_ATTEMPTS).anyMatch(_ -> report());
  }

  private void requireTheBuild() {
    if (takenOver) {
      throw new Unavailable("another collector has taken it over");
    }
  }

  private void begin(int partition, Topology topology) {
    fanout.forAllAtOnce(
        topology.copies(Role.COLLECTOR, partition).stream().filter(Topology.Node::up).toList(),
        node -> begin(partition, node.member().address()));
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
    while (!written) {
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
    while (next[partition] != Slices.END && !written && !takenOver) {
      GraphSender.Sent sent =
          cluster.askCopy(
              Role.STORE, briefings.request(partition, marker, next[partition]), SLICE_TIMEOUT_MS);
      if (sent.needsBriefing()) {
        briefings.brief(partition);
        continue;
      }
      if (receivers.removeAll(sent.failed())) {
        requireEveryPartition();
      }
      Arrays.setAll(sums, to -> sums[to] + sent.sums()[to]);
      next[partition] = sent.next();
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
