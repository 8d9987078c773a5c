package winnow.transfer;

import java.util.List;
import java.util.Optional;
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

  /** The answers of all copies, except those that are down or out of reach for the whole time. */
  <R> List<R> askEveryCopy(Request<R> request, long timeoutMs) {
    List<Promise<Optional<R>>> answers =
        copies(request.partition()).stream()
            .map(copy -> loop.fork(() -> insist(copy, request, loop.millis() + timeoutMs)))
            .toList();
    return Promise.awaitAll(answers).stream().flatMap(Optional::stream).toList();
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

  List<Topology.Node> copies(int partition) {
    return cluster.topology().copies(Role.STORE, partition);
  }

  private <R> Optional<R> insist(Topology.Node copy, Request<R> request, long deadline) {
    while (loop.millis() < deadline) {
      long timeoutMs = Math.min(PATIENCE_MS / 3, deadline - loop.millis());
      try {
        return Optional.of(network.call(copy.member().address(), request, timeoutMs).await());
      } catch (Unavailable e) {
        loop.sleep(RETRY_MS);
        if (copies(request.partition()).stream()
            .noneMatch(now -> now.up() && now.member().equals(copy.member()))) {
          break;
        }
      }
    }
    return Optional.empty();
  }
}
