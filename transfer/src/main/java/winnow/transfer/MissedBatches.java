package winnow.transfer;

import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import winnow.model.IdSet;
import winnow.model.message.Request;
import winnow.runtime.Retries;
import winnow.store.BulkCalls;

/**
 * Gives the copies of an import's partition what they lack, from each other. Each sender may have
 * gone on without another copy. But every batch reached two of the three, so any two have all the
 * objects between them.
 */
record MissedBatches(TransferClient client, Loading loading, int partition) {
  private static final int OBJECTS_A_CALL = 4_096;
  private static final Retries RETRIES =
      new Retries(3, _ -> TransferClient.PATIENCE_MS / 3, _ -> TransferClient.RETRY_MS);

  /** In a fiber: sends again each object that only some of the copies at these addresses have. */
  void sendAgain(Collection<String> addresses) {
    Map<String, IdSet> held = new LinkedHashMap<>();
    addresses.forEach(address -> held.put(address, idsAt(address)));
    IdSet done = held.values().stream().reduce(IdSet::and).orElseThrow().copy();
    held.forEach(
        (address, ids) -> {
          sendFrom(address, ids.without(done));
          done.addAll(ids);
        });
  }

  private IdSet idsAt(String address) {
    long tid = loading.tid();
    IdSet ids = new IdSet();
    for (long from = 0; from >= 0; ) {
      var page = ask(address, new BulkCalls.GetChanged(partition, tid, tid - 1, from));
      ids.addAll(page.ids());
      from = page.next();
    }
    return ids;
  }

  private void sendFrom(String address, IdSet left) {
    while (!left.isEmpty()) {
      long[] ids = left.take(OBJECTS_A_CALL).toArray();
      long[] tids = new long[ids.length];
      Arrays.fill(tids, loading.tid());
      var page = ask(address, new BulkCalls.GetWritten(partition, ids, tids));
      var items = page.versions().stream().map(BulkCalls.Version::item).toList();
      loading.send(client, partition, items, page.lost());
      Arrays.stream(ids, page.answered(), ids.length).forEach(left::add);
    }
  }

  private <R> R ask(String address, Request<R> request) {
    return RETRIES.ask(client.network(), address, request);
  }
}
