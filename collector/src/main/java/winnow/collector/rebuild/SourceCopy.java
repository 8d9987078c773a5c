package winnow.collector.rebuild;

import java.util.List;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Request;
import winnow.replica.Cluster;
import winnow.replica.routing.RoutingCalls;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * The store copy that a build asks for one partition's slices. A slice is long work for the whole
 * cluster, and each copy must first be briefed. So another is asked only once this one has failed.
 */
final class SourceCopy {
  private static final long PROBE_EVERY_MS = 2_000;
  private static final long SILENCE_MS = 20_000;
  private static final long PAUSE_MS = 100;

  private final Fanout fanout;
  private final Cluster cluster;
  private final BuildOwnership ownership;
  private final int partition;
  private int failures;

  SourceCopy(Fanout fanout, Cluster cluster, BuildOwnership ownership, int partition) {
    this.ownership = ownership;
    this.fanout = fanout;
    this.cluster = cluster;
    this.partition = partition;
  }

  int partition() {
    return partition;
  }

  /** In a fiber. */
  <R> R ask(Request<R> request) {
    long deadline = Long.MAX_VALUE;
    while (true) {
      ownership.require();
      List<Topology.Node> copies = cluster.topology().copies(Role.STORE, partition);
      try {
        return ask(copies.get(failures % copies.size()), request);
      } catch (Unavailable e) {
        deadline = Math.min(deadline, fanout.loop().millis() + IndexRebuild.SLICE_TIMEOUT_MS);
        if (fanout.loop().millis() >= deadline) {
          throw e;
        }
        failures++;
        fanout.loop().sleep(PAUSE_MS);
      }
    }
  }

  private <R> R ask(Topology.Node copy, Request<R> request) {
    String address = copy.member().address();
    if (!copy.up()) {
      throw new Unavailable(address + " is down");
    }
    Promise<R> reply = fanout.network().call(address, request, IndexRebuild.SLICE_TIMEOUT_MS);
    while (!reply.doneWithin(PROBE_EVERY_MS)) {
      fanout.network().call(address, new RoutingCalls.Probe(partition), SILENCE_MS).await();
    }
    return reply.await();
  }
}
