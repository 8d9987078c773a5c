package winnow.transfer;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import winnow.model.PositionsSeen;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Request;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/** One loop's patient way to the ledger and the stores. Only its fibers may call. */
public record TransferClient(Loop loop, Network network, Cluster cluster) {
  static final long PATIENCE_MS = 60_000;
  static final long RETRY_MS = 200;

  public <R> R askLedger(Request<R> request) {
    return cluster.askLedger(request, PATIENCE_MS);
  }

  /** Whether answers that were given at these positions are all of the database as it is now. */
  public LedgerCalls.Continuity verify(PositionsSeen seen) {
    return askLedger(new LedgerCalls.Verify(seen.bounds()));
  }

  public <R> R askAnyCopy(Request<R> request) {
    return cluster.askCopy(Role.STORE, request, PATIENCE_MS);
  }

  /** Runs the work for all partitions at once. */
  <R> List<R> forEachPartition(IntFunction<R> work) {
    return Promise.awaitAll(
        IntStream.range(0, partitions()).mapToObj(p -> loop.fork(() -> work.apply(p))).toList());
  }

  /** Waits until the stores have been given their partitions. */
  public int partitions() {
    long deadline = loop.millis() + PATIENCE_MS;
    while (cluster.topology().stores().stream().allMatch(copies -> copies.length == 0)) {
      if (loop.millis() > deadline) {
        throw new Unavailable("too few stores have joined the cluster");
      }
      loop.sleep(RETRY_MS);
    }
    return cluster.topology().partitions();
  }

  /** How many stores hold a partition. */
  public int stores() {
    return (int)
        IntStream.range(0, partitions())
            .mapToObj(this::copies)
            .flatMap(List::stream)
            .map(Topology.Node::member)
            .distinct()
            .count();
  }

  List<Topology.Node> copies(int partition) {
    return cluster.topology().copies(Role.STORE, partition);
  }
}
