package winnow.transfer;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import winnow.model.Topology;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;
import winnow.store.BulkCalls;
import winnow.store.bulk.ImportReceiver;

/** One attempt to give a batch of an import to every copy of its partition. It runs in a fiber. */
final class BatchDelivery {
  private final TransferClient client;
  private final Loop loop;
  private final SlowStores slowStores;
  private final BulkCalls.Load request;
  private final long deadlineMs;
  private final List<Topology.Node> copies;
  private Optional<String> lackOfRoom = Optional.empty();

  BatchDelivery(
      TransferClient client, SlowStores slowStores, BulkCalls.Load request, long deadlineMs) {
    this.client = client;
    this.slowStores = slowStores;
    this.request = request;
    this.deadlineMs = deadlineMs;
    loop = client.loop();
    copies = client.copies(request.partition());
  }

  /**
   * By address, the answers of all copies, except those that are down, full, left out, or silent
   * until the end.
   */
  Map<String, BulkCalls.Loaded> run() {
    List<Promise<Optional<BulkCalls.Loaded>>> calls =
        copies.stream().map(copy -> loop.fork(() -> insist(copy))).toList();
    Map<String, BulkCalls.Loaded> answers = new LinkedHashMap<>();
    for (int i = 0; i < copies.size(); i++) {
      Topology.Node copy = copies.get(i);
      await(copy, calls.get(i)).ifPresent(it -> answers.put(copy.member().address(), it));
    }
    return answers;
  }

  /** What a store said that had no room for the batch. */
  Optional<String> lackOfRoom() {
    return lackOfRoom;
  }

  private Optional<BulkCalls.Loaded> await(
      Topology.Node copy, Promise<Optional<BulkCalls.Loaded>> call) {
    while (!call.doneWithin(TransferClient.RETRY_MS)) {
      if (isLeftOut(copy)) {
        return Optional.empty();
      }
    }
    return call.await();
  }

  private Optional<BulkCalls.Loaded> insist(Topology.Node copy) {
    while (loop.millis() < deadlineMs && !isLeftOut(copy)) {
      try {
        return Optional.of(call(copy));
      } catch (Unavailable e) {
        if (String.valueOf(e.getMessage()).contains(ImportReceiver.NO_ROOM)) {
          lackOfRoom = Optional.of("on " + name(copy) + ", " + e.getMessage());
          break;
        }
        loop.sleep(TransferClient.RETRY_MS);
        if (client.copies(request.partition()).stream()
            .noneMatch(now -> now.up() && now.member().equals(copy.member()))) {
          break;
        }
      }
    }
    slowStores.noteMissed(request.partition(), name(copy));
    return Optional.empty();
  }

  private BulkCalls.Loaded call(Topology.Node copy) {
    long timeoutMs = Math.min(TransferClient.PATIENCE_MS / 3, deadlineMs - loop.millis());
    slowStores.countCall(name(copy), 1, loop.millis());
    try {
      return client.network().call(copy.member().address(), request, timeoutMs).await();
    } finally {
      slowStores.countCall(name(copy), -1, loop.millis());
    }
  }

  private boolean isLeftOut(Topology.Node copy) {
    List<String> names = copies.stream().map(BatchDelivery::name).toList();
    return slowStores.isLeftOut(request.partition(), name(copy), names, loop.millis());
  }

  private static String name(Topology.Node copy) {
    return copy.member().name();
  }
}
