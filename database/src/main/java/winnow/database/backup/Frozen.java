package winnow.database.backup;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import winnow.database.store.BulkCalls;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.log.Notice;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Outcome;

/**
 * The database at one marker, to be read while commits and reclaiming go on. Every copy keeps it,
 * so one may fail meanwhile. The stores give no space back until {@link #keep} is no longer called.
 *
 * @param tid the marker's
 * @param nextId no id at the marker is this high
 */
public record Frozen(long tid, long nextId) {
  /** How often to call {@link #keep}. */
  public static final long KEEP_EVERY_MS = BulkCalls.PIN_MS / 5;

  public static Frozen take(Courier courier) {
    pin(courier, 0);
    Outcome marked = courier.askLedger(new LedgerCalls.Submit(new Notice.Marker()));
    if (!(marked instanceof Outcome.Accepted(long tid))) {
      throw new TransferFailure("the ledger refused to mark a snapshot: " + marked);
    }
    return new Frozen(tid, courier.askLedger(new LedgerCalls.GetNewest()).nextId());
  }

  public void keep(Courier courier) {
    pin(courier, tid);
  }

  /**
   * Hands over a partition's objects in ascending batches. The receiver may wait. Returns those
   * whose body is lost, which it hands over empty.
   */
  public IdSet readObjects(
      Courier courier, int partition, Consumer<List<BulkCalls.Item>> receiver) {
    IdSet lost = new IdSet();
    for (long from = 0; from >= 0; ) {
      BulkCalls.Items page = courier.askAnyCopy(new BulkCalls.GetItems(partition, tid, from));
      receiver.accept(page.items());
      lost.addAll(page.lost());
      from = page.next();
    }
    return lost;
  }

  /** Likewise for its reclaimed ids. */
  public void readReclaimed(Courier courier, int partition, Consumer<IdSet> receiver) {
    inBatches(
        from -> courier.askAnyCopy(new BulkCalls.GetReclaimed(partition, tid, from)).ids(),
        receiver);
  }

  /** Pages through a source that gives whole blocks from an id on, and none at the end. */
  static void inBatches(LongFunction<IdSet> source, Consumer<IdSet> receiver) {
    long[] from = {0};
    while (true) {
      IdSet ids = source.apply(from[0]);
      if (ids.isEmpty()) {
        return;
      }
      ids.forEachBlock(id -> from[0] = Ids.nextBlock(id));
      receiver.accept(ids);
    }
  }

  /** A copy that misses its pin says so when it is read, and another is asked. */
  private static void pin(Courier courier, long marker) {
    courier.forEachPartition(
        p -> courier.askEveryCopy(new BulkCalls.Pin(p, marker), KEEP_EVERY_MS));
  }
}
